// Package packager serves the streams that reach a leaf of the tree as low-latency HLS, and records them.
//
// One goroutine takes the frames, and waits for neither the disk nor an encoder. Requests only read, and wait for it to say that something has changed.
package packager

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/recording"
)

// Config describes a packager.
type Config struct {
	Name   string
	Ring   *secret.Ring
	Public bool           // viewers need no token
	FFmpeg ffmpeg.Program // empty to offer no AAC
	Record string         // the recordings' directory; empty to keep none
	// Store, unless it is nil, gets the recordings from that directory, and Announce is told of each that is whole.
	Store    recording.Store
	Announce func(context.Context, recording.Whole) error
	// HasStopped, if set, reports whether the origins have ended a stream at its goodbye. Its recording is then whole, even if the tree is in doubt.
	HasStopped func(media.StreamID) bool
	// OtherSpools are the directories that earlier runs have used for other stores.
	OtherSpools []string
	// RecordOnly has patterns, as for path.Match, of the broadcasts to record. Without any, all are.
	RecordOnly []string
	RecordFor  time.Duration // after which a segment is deleted; zero for never
	// AwaitOrders keeps the recorder waiting until CaughtUp is called.
	AwaitOrders bool
	Log         *slog.Logger

	Alias     string                // the node's own in the fleet
	Packagers func() []fleet.Member // the fleet's, alive or absent
	Missed    func() []fleet.Member // as in fleet.View
	Calls     *rpc.Endpoint
}

// Tree is the packager's place in the cascade.
type Tree interface {
	// Ready reports whether frames reach the packager.
	Ready() bool
	// Doubt returns a refusal if a stream may be live although the packager has nothing of it.
	Doubt(media.StreamID) error
	RequestKeyframe(media.StreamID, media.TrackID)
	// Listed and Fetch are as in cascade.Node.
	Listed() []wire.Listing
	Fetch(streams []media.StreamID, arrived func(media.StreamID) bool)
}

// Packager is a sink of the tree, and the handler of a front door's /hls/ addresses.
type Packager struct {
	config   Config
	tree     Tree
	recorder *recording.Recorder // nil without a directory
	archive  *archive
	demand   demand
	endings  *endings
	others   *otherRecorders
	keys     keys

	dropped   otherCodecs
	absences  absences
	held      heldWork
	orders    atomic.Pointer[map[string][]Order]
	stranded  atomic.Pointer[[]recording.Stranded] // those of the other spools that have segments
	started   atomic.Bool                          // it has its tree
	accounted atomic.Bool                          // it has been told of what was on air before it started
	drawing   chan struct{}                        // full while a picture is being made

	inbox    mailbox.Box[func()]
	room     inboxLimit
	wake     chan struct{}
	stop     context.CancelFunc
	running  sync.WaitGroup
	encoders map[media.StreamID]*encoder
	peers    map[string]*peer

	mu      sync.RWMutex // only the packager's goroutine changes the map
	streams map[media.StreamID]*stream

	playlistsServed, filesServed, bytesServed atomic.Uint64
}

// New returns a packager that queues frames until Start is called.
func New(config Config) (p *Packager, err error) {
	p = &Packager{
		config: config, absences: absences{startedAt: time.Now()}, wake: make(chan struct{}, 1), drawing: make(chan struct{}, 1), stop: func() {},
		encoders: map[media.StreamID]*encoder{}, streams: map[media.StreamID]*stream{}, peers: map[string]*peer{},
		held:    heldWork{holding: config.AwaitOrders && config.Record != "", begun: make(chan struct{})},
		endings: newEndings(), others: newOtherRecorders(), keys: keys{ring: config.Ring, public: config.Public},
	}
	if config.Record != "" {
		if p.recorder, err = recording.OpenSpool(config.Record, config.Store, config.Log); err != nil {
			return nil, fmt.Errorf("--record: %w", err)
		}
		p.archive = newArchive(config.Log)
		p.recorder.Follow(p.wanted)
	}
	p.stranded.Store(new(recording.FindStranded(config.OtherSpools)))
	for _, s := range p.strandedSpools() {
		if config.Log.Error(p.strandedWarning()); p.recorder != nil {
			p.recorder.Succeed(s)
		}
	}
	compare.Handle(config.Calls, p.answerComparison)
	shareDemand.Handle(config.Calls, p.takeDemand)
	measureRecordings.Handle(config.Calls, p.ownRecordings)
	takeInventory.Handle(config.Calls, p.ownInventory)
	return p, nil
}

// Start begins to package what the tree delivers.
func (p *Packager) Start(tree Tree) {
	ctx, stop := context.WithCancel(context.Background())
	p.tree, p.stop = tree, stop
	p.started.Store(true)
	p.running.Go(func() { p.run(ctx) })
	go p.watchStranded(ctx)
	if p.recorder != nil {
		go p.recorder.DoubtUnended(ctx, hls.EndAfter, p.receives)
	}
	if p.config.Store != nil {
		go p.recorder.KeepCopying(ctx, recording.Ending{MayGoOn: p.mayGrow, IsLive: p.isLive, FedAt: p.fedAt, Announce: p.config.Announce})
	}
	if p.config.RecordFor > 0 {
		go p.recorder.Retain(ctx, p.config.RecordFor)
	}
}

func (p *Packager) run(ctx context.Context) {
	for ticks := time.Tick(compareEvery); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-p.wake:
		case <-ticks:
			p.forgetExpired()
			p.endings.review(p.tree)
			p.account()
			p.followFleet(ctx)
			for _, s := range p.streams {
				s.announce(func(state *hls.Stream) bool { return state.Tick(mono.Now()) || !state.Live() }) // its playlists may have ended by now
			}
			p.callPeers()
		}
		for _, work := range p.inbox.Take() {
			work()
		}
	}
	p.held.release()
	for id := range p.streams {
		p.end(id, false)
	}
}

func (p *Packager) post(work func()) {
	if p.inbox.Put(work) {
		notify(p.wake)
	}
}

// notify signals on a channel with room for one, unless a signal is waiting there already.
func notify(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// Begin implements cascade.Sink. Each frame names its publication, so there is nothing to do.
func (*Packager) Begin(media.StreamID) {}

// Frame implements cascade.Sink.
func (p *Packager) Frame(_ mono.Time, id media.StreamID, frame *media.Frame) {
	if !frame.InFirstLadder() {
		p.dropped.note(id, frame)
		return
	}
	admitted := p.room.admit(id, frame)
	if admitted == nil {
		p.lose(id, lostFrame(frame, 0), errInboxFull)
		return
	}
	atOrigin := time.Now().Add(-frame.Age)
	p.post(func() {
		p.room.release(admitted)
		p.add(id, admitted, atOrigin)
	})
}

func (p *Packager) noteMissed(id media.StreamID) {
	if s := p.streams[id]; s != nil {
		s.update((*hls.Stream).NoteMissed)
	}
}

// End implements cascade.Sink.
func (p *Packager) End(id media.StreamID) {
	p.dropped.forget(id)
	p.post(func() {
		if p.endings.note(p.tree, id); p.isUnwanted(id) {
			p.noteMissed(id)
		}
		p.end(id, true)
	})
}

func (p *Packager) add(id media.StreamID, frame *media.Frame, atOrigin time.Time) {
	s, known := p.streams[id]
	if !known {
		s = newStream()
		s.state.Lost = func(why error) { p.lose(id, lostFrame(s.frame, s.state.Ahead()), why) }
	}
	s.frame = frame
	s.take.fedAt.Store(time.Now().UnixNano())
	before := s.state.Changes()
	s.update(func(state *hls.Stream) {
		if state.Add(frame); frame.Key && frame.Track != media.Audio {
			s.keyframes[frame.Track] = frame
		}
		state.NoteTime(frame.Position, atOrigin)
		state.NoteOtherSizes(p.dropped.of(id, frame))
	})
	if !known {
		p.mu.Lock()
		p.streams[id] = s
		p.mu.Unlock()
	}
	if s.state.Changes() != before {
		p.callPeers()
	}
	if frame.Track != media.Audio && s.state.NeedsKeyframe(frame.Track) {
		p.tree.RequestKeyframe(id, frame.Track)
	}
	p.encode(id, s, frame)
	p.record(id, s)
	p.held.do(func() { p.settleAbsences(id, frame) })
}

// end closes a stream. The tree has ended it, unless the packager is stopping.
func (p *Packager) end(id media.StreamID, byTree bool) {
	p.stopEncoder(id)
	if s := p.streams[id]; s != nil && s.state.Live() {
		s.update(func(state *hls.Stream) { state.End(mono.Now()) })
		p.record(id, s)
		p.held.do(func() {
			if lostEnd := p.settleAbsences(id, nil); p.records(id) {
				p.recorder.End(id, byTree && !lostEnd)
			}
			s.take.open.Store(false)
		})
	}
}

// record passes on the segments that a stream has closed, if it is recorded.
func (p *Packager) record(id media.StreamID, s *stream) {
	closed, frame := s.closed, s.frame
	if s.closed = nil; p.held.holds() || p.records(id) {
		s.update(func(state *hls.Stream) { closed = state.Settle(closed, p.encoders[id].awaited()) })
	}
	p.held.do(func() {
		for _, segment := range p.followOrder(id, s, closed, frame) {
			p.recorder.Add(id, segment)
		}
	})
}

func (p *Packager) forgetExpired() {
	for id, s := range p.streams {
		// One that is asked for again begins as it would at a new packager.
		if s.state.Expired(mono.Now()) || !s.state.Live() && p.isUnwanted(id) {
			p.mu.Lock()
			delete(p.streams, id)
			p.mu.Unlock()
		}
	}
}

// isUnwanted reports whether the tree may have ended a stream only here, because nobody asks for it.
func (p *Packager) isUnwanted(id media.StreamID) bool {
	return p.tree.Listed() != nil && p.demand.since(id) == 0 && !p.records(id)
}

func (p *Packager) stream(id media.StreamID) *stream {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.streams[id]
}

// Live lists the streams that have a sender, those with video first, and says which have none.
func (p *Packager) Live() (streams, audioOnly []media.StreamID) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, id := range slices.SortedFunc(maps.Keys(p.streams), byName) {
		p.streams[id].read(func(state *hls.Stream) {
			if state.Live() && state.Unsupported() == nil && state.AudioOnly() {
				audioOnly = append(audioOnly, id)
			} else if state.Live() {
				streams = append(streams, id)
			}
		})
	}
	return append(streams, audioOnly...), audioOnly
}

// RecordingFails reports whether segments do not reach the disk.
func (p *Packager) RecordingFails() bool {
	return p.recorder != nil && p.recorder.Stats().Problem != "" || len(p.strandedSpools()) > 0
}

// RecordingWarnings says why the recordings do not get all that they should.
func (p *Packager) RecordingWarnings() []string {
	isEmpty := func(warning string) bool { return warning == "" }
	if p.recorder == nil {
		return slices.DeleteFunc([]string{p.strandedWarning()}, isEmpty)
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	var unrecorded string // one is enough, so that the node's report stays small
	for _, id := range slices.SortedFunc(maps.Keys(p.streams), byName) {
		p.streams[id].read(func(state *hls.Stream) {
			if err := state.Unsupported(); err != nil && state.Live() && p.order(id.Broadcast).Record {
				unrecorded = fmt.Sprintf("%v is not being recorded: %v", id, err)
			}
		})
	}
	stats := p.recorder.Stats()
	return slices.DeleteFunc([]string{stats.Problem, stats.Loss, stats.Unannounced, unrecorded, p.strandedWarning()}, isEmpty)
}

// Stats is what an operator sees of a packager.
type Stats struct {
	Streams                 int
	Playlists, Files, Bytes uint64           // that it has served
	Recording               *recording.Stats // nil if it keeps none
}

// Stats returns the packager's counters.
func (p *Packager) Stats() Stats {
	live, _ := p.Live()
	stats := Stats{Streams: len(live), Playlists: p.playlistsServed.Load(), Files: p.filesServed.Load(), Bytes: p.bytesServed.Load()}
	if p.recorder != nil {
		stats.Recording = new(p.recorder.Stats())
		for _, s := range p.strandedSpools() {
			stats.Recording.Problem, stats.Recording.UnsentBytes = p.strandedWarning(), stats.Recording.UnsentBytes+s.Bytes
		}
	}
	return stats
}

// Close records the open segments and ends the encoders. Close the tree first.
func (p *Packager) Close() {
	p.stop()
	p.running.Wait()
	if p.recorder != nil {
		p.recorder.Close()
	}
}
