package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/packager"
	"spillway.example/spillway/internal/packager/bucket"
	"spillway.example/spillway/internal/packager/recording"
)

// spoolPrefix begins the names of the spools in a state directory.
const spoolPrefix = "spool-"

func (p *plan) checkPackager() (err error) {
	switch packages := p.has(fleet.Packager); {
	case !packages && (p.Record != "" || p.HLSURL != ""):
		return errors.New("--record and --hls-url need --role packager")
	case bucket.Named(p.Record) && p.RecordFor != 0:
		return errors.New("--record-for does not apply to a bucket: give that a lifecycle rule")
	case !bucket.Named(p.Record) && recording.CheckDirectory(p.Record) != nil:
		return recording.CheckDirectory(p.Record)
	case p.RecordFor != 0 && (p.Record == "" || p.RecordFor < time.Minute):
		return errors.New("--record-for needs --record, and must be at least 1m")
	case len(p.RecordOnly) > 0 && p.Record == "":
		return errors.New("--record-only needs --record")
	case packages && p.NoDoor:
		return errors.New("--no-door cannot go with --role packager, which serves HLS on --http")
	}
	for _, pattern := range p.RecordOnly {
		if err := signal.CheckName("broadcast", strings.ReplaceAll(pattern, "*", "a")); err != nil {
			return fmt.Errorf("--record-only %q: %w", pattern, err)
		}
	}
	p.HLSURL, err = baseURL("--hls-url", p.HLSURL)
	return err
}

// recorded returns the patterns of the broadcasts that the node records.
func (p *plan) recorded() []string {
	if p.Record != "" && len(p.RecordOnly) == 0 {
		return []string{"*"}
	}
	return p.RecordOnly
}

// newPackager makes the node's packager, which waits for its place in the tree.
func (n *Node) newPackager() (err error) {
	config := packager.Config{
		Name: n.plan.Name, Ring: n.ring, Public: n.plan.Public, Record: n.plan.Record, RecordOnly: n.plan.RecordOnly, RecordFor: n.plan.RecordFor, AwaitOrders: true, Log: n.log,
		Alias: n.self.Alias(), Calls: n.calls, Packagers: func() []fleet.Member { return n.fleet.View().WithRole(fleet.Packager) },
		Missed: func() []fleet.Member { return n.fleet.View().Missed },
	}
	if bucket.Named(config.Record) {
		if err := n.recordToBucket(&config); err != nil {
			return fmt.Errorf("--record: %w", err)
		}
	}
	if state := n.plan.statePath("."); state != "" {
		entries, _ := os.ReadDir(state) // the node reports a state directory that fails
		for _, entry := range entries {
			if path := filepath.Join(state, entry.Name()); strings.HasPrefix(entry.Name(), spoolPrefix) && path != config.Record {
				config.OtherSpools = append(config.OtherSpools, path)
			}
		}
	}
	if n.plan.FFmpeg != "" {
		if config.FFmpeg, err = ffmpeg.Find(context.Background(), n.plan.FFmpeg, "aac"); err != nil {
			n.log.Warn("HLS will have no AAC audio, which older devices need", "error", err)
		}
	}
	if n.packager, err = packager.New(config); err != nil {
		return err
	}
	n.onClose(n.packager.Close)
	n.obey()
	return nil
}

// recordToBucket gives each bucket a spool of its own, since a spool lacks what its bucket has.
func (n *Node) recordToBucket(config *packager.Config) error {
	store, err := bucket.Open(config.Record)
	if err != nil {
		return err
	}
	config.Store, config.Record = store, n.plan.statePath(fmt.Sprintf("%s%.4x", spoolPrefix, sha256.Sum256([]byte(store.String()))))
	if config.Record == "" {
		return errors.New("a bucket needs --state-dir for its spool")
	}
	config.HasStopped = func(id media.StreamID) bool { return webhook.HasStopped(context.Background(), n.peers(), id) }
	config.Announce = func(ctx context.Context, whole recording.Whole) error {
		return webhook.Announce(ctx, n.peers(), webhook.Ready{
			Stream: whole.Stream, End: whole.End.UnixMilli(),
			Recording: webhook.Recording{Location: whole.Location, Seconds: whole.Length.Round(time.Millisecond).Seconds(), Holes: whole.Holes},
		})
	}
	return nil
}

// feedPackager has a leaf of the tree deliver to the packager. If the node is an edge too, the two share the leaf.
func (n *Node) feedPackager(leaf *cascade.Config) {
	leaf.Watched = func() (streams []media.StreamID, audiences []affinity.Audience) {
		if n.edge != nil {
			streams, audiences = n.edge.Watched()
		}
		return append(streams, n.packager.Watched()...), audiences
	}
	leaf.Missed = n.packager.Missed
	if leaf.Records = n.plan.recorded(); leaf.Sink != nil {
		leaf.Sink = sinks{leaf.Sink, n.packager}
		return
	}
	leaf.Sink, leaf.Seatless, leaf.Load = n.packager, true, func() signal.Load { return signal.Load{Closed: true} }
}

// sinks delivers to several sinks in turn.
type sinks []cascade.Sink

func (all sinks) Begin(id media.StreamID) {
	for _, sink := range all {
		sink.Begin(id)
	}
}

func (all sinks) Frame(now mono.Time, id media.StreamID, frame *media.Frame) {
	for _, sink := range all {
		sink.Frame(now, id, frame)
	}
}

func (all sinks) End(id media.StreamID) {
	for _, sink := range all {
		sink.End(id)
	}
}

// hlsHandler returns the packager for the front door, or a nil interface.
func (n *Node) hlsHandler() frontdoor.Packager {
	if n.packager == nil {
		return nil
	}
	return n.packager
}

func (n *Node) recordingWarnings() []string {
	if n.packager != nil {
		return n.packager.RecordingWarnings()
	}
	return nil
}

func (s series) packager(stats packager.Stats) {
	const requestsHelp = "HLS requests that the packager has served."
	s.gauge("hls_streams", "Live streams that reach the packager.", float64(stats.Streams))
	s.with("kind", "playlist").counter("hls_requests_total", requestsHelp, stats.Playlists)
	s.with("kind", "media").counter("hls_requests_total", requestsHelp, stats.Files)
	s.counter("hls_bytes_total", "Bytes of the playlists and media that the packager has served.", stats.Bytes)
	if r := stats.Recording; r != nil {
		s.gauge("recording_failing", "1 while the recording's disk or bucket is full, failing or too slow.", oneIf(r.Problem != ""))
		s.gauge("recording_queued_bytes", "Bytes of segments that wait for the disk.", float64(r.QueuedBytes))
		s.gauge("recording_spooled_bytes", "Bytes of segments that the bucket has failed to take, and that wait in the spool.", float64(r.UnsentBytes))
		s.counter("recording_segments_total", "Segments that the recorder has dealt with.", r.Stored)
		s.counter("recording_dropped_segments_total", "Segments that the recording lacks, because the disk did not take or keep them, or those that they depend on.", r.Dropped)
		s.counter("recording_holes_total", "Holes that have been stored in recordings, each with its cause. spillway export lists them.", r.Holes)
		s.counter("recording_lost_frames_total", "Frames that the recording lacks, because they became part of no segment. A run that never arrived counts as one.", r.LostFrames)
	}
}
