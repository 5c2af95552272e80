package cache

import (
	"cmp"
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Publication is what the edge has of one sender's session.
type Publication struct {
	tracks  [media.Tracks]Track
	ladders atomic.Pointer[ladders] // replaced, never changed
	told    atomic.Int32            // how many layers the sender offered in all; zero if its origin does not say
	alone   atomic.Bool             // it is sound without a picture
	over    atomic.Bool
	began   atomic.Int64 // when its first picture came

	newest atomic.Int64 // the highest position on any track
	liveAt atomic.Int64 // when the origin had the latest frame
	sureAt atomic.Int64 // and at the least, whatever the error in its age
	lag    atomic.Int64 // as the latest frame gave it
	offset atomic.Int64 // a position, less the time at which it would arrive undelayed

	rivalAt atomic.Int64 // when another sender may last have been on air elsewhere

	pictured media.Position // the highest on any layer; the writer's
	history  history

	// These are set before the first frame can be read.
	name       media.PublicationName
	concurrent bool
	resumed    bool
	lead       media.Position
}

func newPublication(h history) *Publication {
	p := &Publication{history: h}
	for i := range p.tracks {
		p.tracks[i].slot = media.TrackID(i)
	}
	p.ladders.Store(new(ladders))
	return p
}

// Layers returns the layers that have had a keyframe, lowest first, of the codec that takes the most bits.
// It stands for the stream where no viewer is known. The caller must not change it.
func (p *Publication) Layers() []*Track { return p.ladders.Load().dearest }

// LayersFor is Layers for a new viewer.
func (p *Publication) LayersFor(d Decoder) []*Track {
	return p.ladders.Load().choose(&chooser{decoder: d})
}

// Codecs returns those in which the sender has layers. It is empty until a keyframe has come.
func (p *Publication) Codecs() media.Codecs { return p.ladders.Load().codecs }

// allLayers returns those of every codec, lowest first.
func (p *Publication) allLayers() []*Track { return p.ladders.Load().all }

// Audio returns the sound track, which may be empty.
func (p *Publication) Audio() *Track { return &p.tracks[media.Audio] }

// SoundOnly reports whether the sender has sound, and no picture so far.
func (p *Publication) SoundOnly() bool { return p.alone.Load() }

// AwaitsPicture reports whether the sender of sound alone has offered a picture too.
func (p *Publication) AwaitsPicture() bool { return p.SoundOnly() && p.told.Load() > 0 }

// Startable reports whether a new viewer can have a picture from some layers in time: a keyframe is at hand, or the sender makes one when asked.
func Startable(layers []*Track) bool {
	return slices.ContainsFunc(layers, func(layer *Track) bool {
		return layer.key.Load() != nil && !layer.cramped.Load() || !layer.newest.Load().Deaf
	})
}

// LiveAt returns when the origin had the latest frame.
func (p *Publication) LiveAt() mono.Time { return mono.Time(p.liveAt.Load()) }

// positionAt returns the position that is live at a given time. Unlike the
// newest frame's, it does not jitter, so sender reports are made from it.
func (p *Publication) positionAt(now mono.Time) media.Position {
	return media.Position(p.offset.Load()) + media.Ticks(now.Sub(0))
}

func (p *Publication) newestPosition() media.Position { return media.Position(p.newest.Load()) }

// offered returns how many layers the publication may come to have.
func (p *Publication) offered() int { return cmp.Or(int(p.told.Load()), media.MaxLayers) }

func (p *Publication) add(now mono.Time, f *media.Frame, lender *lender) {
	liveAt := p.liveAt.Load()
	if liveAt == 0 {
		p.name, p.concurrent, p.resumed, p.lead = f.Publication.Name, f.Publication.Concurrent, f.Publication.Resumed, f.Publication.Lead
	}
	if liveAt == 0 || f.Position > p.positionAt(now) {
		p.offset.Store(int64(f.Position - media.Ticks(now.Sub(0))))
	}
	if f.Publication.Split || liveAt == 0 && p.concurrent {
		p.rivalAt.Store(int64(now))
	}
	p.newest.Store(int64(max(f.Position, p.newestPosition())))
	p.lag.Store(int64(f.Publication.Lag))
	p.liveAt.Store(max(liveAt, int64(now.Add(-f.Age))))
	p.sureAt.Store(max(p.sureAt.Load(), int64(now.Add(-f.Age-f.Doubt))))
	if f.Track != media.Audio {
		p.history.stamps.add(f.Position)
		p.pictured = max(p.pictured, f.Position)
		p.tracks[f.Track].trail(now, p.pictured-f.Position)
	}
	p.tracks[f.Track].add(now, f, lender)
	if f.Track == media.Audio {
		if f.Alone {
			p.told.Store(int32(f.Layers))
			p.alone.Store(true)
		}
		return
	}
	if f.Key {
		p.began.CompareAndSwap(0, int64(now))
		ladders := newLadders(p, f)
		p.told.Store(int32(ladders.offered(f)))
		p.ladders.Store(ladders)
		p.alone.Store(false)
	}
	for _, layer := range p.allLayers() {
		layer.compare(now, f.Position)
	}
}
