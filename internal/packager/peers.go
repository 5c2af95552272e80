package packager

import (
	"context"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// compare tells another packager the caller's histories of some streams, and returns its own.
	compare rpc.Method[comparison, comparison] = "hls-histories"

	// compareEvery is short enough for all packagers to hold a new stream's lineages before it can be played.
	compareEvery   = 500 * time.Millisecond
	compareTimeout = 2 * time.Second
	streamsPerCall = 16
)

// comparison is one packager's side of a call.
type comparison struct {
	From      string // its alias in the fleet
	Streams   []streamHistories
	RecordFor time.Duration // as in its Config
}

type streamHistories struct {
	Stream    media.StreamID
	Histories hls.Histories
	Recorded  bool // the packager records the stream
}

// peer is the goroutine that calls one other packager.
type peer struct {
	due  chan struct{}
	stop context.CancelFunc
}

// followFleet keeps a peer for each other packager that is in service, and releases those that are drained.
func (p *Packager) followFleet(ctx context.Context) {
	gone := maps.Clone(p.peers)
	for _, member := range p.config.Packagers() {
		switch name := member.Alias(); {
		case name == p.config.Alias:
		case member.Drained:
			for _, s := range p.streams {
				s.update(func(state *hls.Stream) { state.Release(name) })
			}
		case p.peers[name] == nil:
			p.peers[name] = p.startPeer(ctx, name)
		default:
			delete(gone, name)
		}
	}
	for name, peer := range gone {
		peer.stop()
		delete(p.peers, name)
	}
}

func (p *Packager) startPeer(ctx context.Context, name string) *peer {
	ctx, stop := context.WithCancel(ctx)
	due := make(chan struct{}, 1)
	p.running.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-due:
				if p.shareDemandWith(ctx, name) == nil {
					p.compareWith(ctx, name)
				}
			}
		}
	})
	p.running.Go(func() { p.followInventory(ctx, name) })
	return &peer{due, stop}
}

// callPeers has every peer make a call as soon as it can.
func (p *Packager) callPeers() {
	for _, peer := range p.peers {
		notify(peer.due)
	}
}

func (p *Packager) compareWith(ctx context.Context, name string) {
	p.mu.RLock()
	all := slices.SortedFunc(maps.Keys(p.streams), byName)
	p.mu.RUnlock()
	for streams := range slices.Chunk(all, streamsPerCall) {
		ctx, cancel := context.WithTimeout(ctx, compareTimeout)
		theirs, err := compare.Call(ctx, p.config.Calls, name, p.describe(streams))
		if cancel(); err != nil {
			return
		}
		p.hear(theirs)
	}
}

func (p *Packager) answerComparison(_ context.Context, theirs comparison) (comparison, error) {
	p.hear(theirs)
	var streams []media.StreamID
	for _, told := range theirs.Streams {
		streams = append(streams, told.Stream)
	}
	return p.describe(streams), nil
}

func (p *Packager) describe(streams []media.StreamID) comparison {
	ours := comparison{From: p.config.Alias, RecordFor: p.config.RecordFor}
	for _, id := range streams {
		if s := p.stream(id); s != nil {
			s.read(func(state *hls.Stream) {
				ours.Streams = append(ours.Streams, streamHistories{id, state.Histories(), p.order(id.Broadcast).Record})
			})
		}
	}
	return ours
}

// hear ignores a packager that gossip does not have in service. One that has just been restarted could otherwise become a holder, and be released as drained.
func (p *Packager) hear(theirs comparison) {
	if !slices.ContainsFunc(p.config.Packagers(), func(m fleet.Member) bool { return m.Alias() == theirs.From && !m.Drained }) {
		return
	}
	for _, told := range theirs.Streams {
		if told.Recorded {
			p.others.noteRecording(told.Stream.Broadcast, fleet.GivenName(theirs.From), theirs.RecordFor)
		}
		if s := p.stream(told.Stream); s != nil {
			s.announce(func(state *hls.Stream) bool {
				return state.Hear(mono.Now(), p.config.Alias, theirs.From, told.Histories)
			})
		}
	}
}
