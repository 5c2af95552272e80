package ingest

import (
	"cmp"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/clock"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
)

// warningInterval is the least time between two lines of the log about the same lasting trouble.
const warningInterval = 30 * time.Second

var errTrackGone = errors.New("the feed no longer has its track")

// pipeline publishes a feed. The video and the first audio track make the stream. Each further audio track is a commentary,
// a stream of its own. When the tracks change, those that keep their places go on undisturbed.
type pipeline struct {
	main   destination
	tools  tools
	log    *slog.Logger
	counts *feedCounts
	notes  *notes
	clock  clock.Clock

	mu        sync.Mutex // guards all that follows, since a timer can end a probation
	probation *probation // nil unless the feed is being held back
	begun     bool       // a packet has been held or sent on

	tracks  []feed.Track
	routes  map[int]*route     // by track
	outlets map[string]*outlet // by stream
	closing sync.WaitGroup
}

// place is where a track is published.
type place struct {
	track  feed.Track
	stream string
	layer  int // of video
}

func newPipeline(e *encoder, doors doors, tools tools, log *slog.Logger) *pipeline {
	p := &pipeline{tools: tools, log: log, counts: &e.counts, notes: &e.notes, routes: map[int]*route{}, outlets: map[string]*outlet{}}
	p.main = destination{address: e.address, doors: doors, twins: rand.Text(), log: log.With("stream", e.stream.String()), fail: e.end, open: &e.counts.sessions}
	warnings := rate.Sometimes{First: feed.MaxTracks, Interval: warningInterval}
	p.clock.Dropped = func() { p.counts.late.Add(1) }
	p.clock.Corrected = func(track feed.Track, by time.Duration) {
		warnings.Do(func() {
			p.main.log.Warn("a track's timestamps have jumped or stood still, and are corrected", "codec", track.Codec, "by", by.Round(time.Millisecond))
		})
	}
	return p
}

// setTracks gives each track a route, and begins to connect to the origins.
func (p *pipeline) setTracks(tracks []feed.Track) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.begun && needsProbation(tracks, p.tools) {
		p.probation = newProbation(tracks)
		p.releaseAfter(longestProbation)
	} else if !needsProbation(tracks, p.tools) {
		p.release()
	}
	event := "a feed's tracks have changed"
	if p.tracks == nil {
		p.main.epoch, event = time.Now(), "a feed has begun"
	}
	p.tracks = tracks
	p.clock.SetTracks(tracks)
	places, layers, err := p.placesOf(tracks)
	if err != nil {
		return err
	}
	if len(layers) > 0 && layers[0].Newer() && !slices.Contains(layers, media.H264) && !slices.Equal(layers, []media.Codec{media.H265}) {
		p.main.log.Warn("viewers who lack the feed's codec will be refused; send H.264 beside it, or start the gateway with --ladder", "codecs", media.CodecsOf(layers...).String())
	}
	maps.DeleteFunc(p.routes, func(_ int, r *route) bool {
		gone := !slices.Contains(places, r.place)
		if gone {
			r.close()
		}
		return gone
	})
	main := p.outletOf(p.main.stream.Stream)
	for _, at := range places {
		if p.routes[at.track.ID] != nil {
			continue
		}
		out := p.outletOf(at.stream)
		switch r, err := newRoute(at, out, p.tools, p.notes); {
		case err == nil:
			p.routes[at.track.ID] = r
		case out == main:
			return err
		default:
			out.fail(err)
		}
	}
	routes := slices.Collect(maps.Values(p.routes))
	for stream, out := range p.outlets {
		switch {
		case out == main:
			for _, r := range routes {
				if r.makeRoom != nil && len(layers) > 1 {
					r.makeRoom()
				}
				if r.sentAs != 0 {
					layers[r.layer] = r.sentAs
				}
			}
			out.setLayers(layers)
		case slices.ContainsFunc(routes, func(r *route) bool { return r.out == out }):
			out.setLayers(nil)
		default:
			delete(p.outlets, stream)
			p.closing.Go(func() { out.close(errTrackGone) })
		}
	}
	var codecs []feed.Codec
	for _, track := range tracks {
		codecs = append(codecs, track.Codec)
	}
	p.main.log.Info(event, "tracks", codecs, "priority", p.main.priority)
	return nil
}

// placesOf returns the place of each track that is published, and the codec of each of the stream's layers.
func (p *pipeline) placesOf(tracks []feed.Track) (places []place, layers []media.Codec, _ error) {
	stream := p.main.stream.Stream
	var audio []feed.Track
	for _, track := range tracks {
		switch {
		case !track.Video:
			audio = append(audio, track)
		case p.tools.ladder == nil:
			places, layers = append(places, place{track, stream, len(layers)}), append(layers, cmp.Or(carried[track.Codec], media.H264))
		case layers == nil:
			places = append(places, place{track, stream, 0})
			for _, rung := range p.tools.ladder {
				layers = append(layers, carried[rung.Codec])
			}
		}
	}
	if !media.FitsStream(layers) {
		return nil, nil, signal.Refuse(signal.TooLarge, "the feed has %d video tracks, and a stream has at most %d layers in each codec and %d in all", len(layers), media.MaxLayers, media.VideoTracks)
	}
	languages := make([]string, len(audio))
	copy(languages, p.main.languages)
	for i, track := range audio {
		languages[i] = cmp.Or(languages[i], track.Language)
	}
	streams := append([]string{stream}, commentaryNames(stream, languages)...)
	for i, track := range audio {
		places = append(places, place{track: track, stream: streams[i]})
	}
	return places, layers, nil
}

// outletOf returns a stream's outlet, which may be new. The feed goes on without a commentary that cannot be published.
func (p *pipeline) outletOf(stream string) *outlet {
	if p.outlets[stream] == nil {
		to := p.main
		if stream != to.stream.Stream {
			to.stream.Stream, to.open = stream, new(atomic.Int64)
			to.log = p.log.With("stream", to.stream.String())
			to.fail = func(err error) { to.log.Error("a commentary is not published", "error", err) }
		}
		p.outlets[stream] = &outlet{destination: to}
	}
	return p.outlets[stream]
}

// write sends a packet on its way, unless it is too late.
func (p *pipeline) write(packet feed.Packet) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.routes[packet.Track] == nil {
		return nil
	}
	if p.counts.bytes.Add(int64(len(packet.Data))); packet.AfterLoss {
		p.counts.losses.Add(1)
	}
	ready, err := p.clock.Add(time.Since(p.main.epoch), packet)
	for _, packet := range ready {
		if p.begun = true; p.probation == nil {
			p.route(packet)
		} else if p.probation.hold(packet) {
			p.conclude()
		}
	}
	return err
}

func (p *pipeline) route(packet feed.Packet) {
	if r := p.routes[packet.Track]; r != nil {
		r.write(packet)
	}
}

// conclude acts on what a probation has shown.
func (p *pipeline) conclude() {
	first := p.probation.takeFirstGroup()
	if first == nil {
		p.release()
		return
	}
	for _, packet := range first {
		p.route(packet)
	}
	p.releaseAfter(headStart)
}

func (p *pipeline) releaseAfter(wait time.Duration) {
	time.AfterFunc(wait, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if err := survive(p.log, func() error { p.release(); return nil }); err != nil {
			p.main.fail(err)
		}
	})
}

// release ends a probation, if there is one. It is called with mu held.
func (p *pipeline) release() {
	over := p.probation
	if p.probation = nil; over == nil {
		return
	}
	for _, track := range over.rare() {
		if r := p.routes[track]; r != nil {
			r.rareKeyframes = true
		}
	}
	for _, packet := range over.held {
		p.route(packet)
	}
}

// close ends the children and the sessions.
func (p *pipeline) close(cause error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.release()
	for _, r := range p.routes {
		p.closing.Go(r.close)
	}
	for _, out := range p.outlets {
		p.closing.Go(func() { out.close(cause) })
	}
	p.closing.Wait()
}
