package edge

import (
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/transport"
)

type feed struct {
	id    media.StreamID
	track media.Track
}

// alerts are a shard's viewers, by the tracks that they are being sent.
type alerts map[feed]map[*transport.Conn]bool

// Frame stores a frame, and has every viewer of its track visited at once.
func (e *Edge) Frame(now mono.Time, id media.StreamID, f *media.Frame) {
	e.Store.Frame(now, id, f)
	for i := range e.shards {
		e.endpoint.Post(i, func(now mono.Time) {
			for conn := range e.shards[i].alerts[feed{id, f.Track}] {
				conn.TickBy(now)
			}
		})
	}
}

// subscribe replaces the viewer's alerts with those for its present layers and sound.
func (v *viewer) subscribe(conn *transport.Conn) {
	if v.shard.alerts == nil {
		v.shard.alerts = alerts{}
	}
	for i := range v.streams {
		s := &v.streams[i]
		if layer := s.frames.Layer(); layer != nil && layer != s.alerted {
			if s.alerted != nil {
				delete(v.shard.alerts[feed{s.id, s.alerted.Slot()}], conn)
			}
			s.alerted, v.conn = layer, conn
			v.shard.alerts.add(feed{s.id, layer.Slot()}, conn)
			if s.sound != nil {
				v.shard.alerts.add(feed{s.id, media.Audio}, conn)
			}
		}
	}
}

func (v *viewer) unsubscribe() {
	if v.conn != nil {
		for _, conns := range v.shard.alerts {
			delete(conns, v.conn)
		}
	}
}

func (a alerts) add(f feed, conn *transport.Conn) {
	if a[f] == nil {
		a[f] = map[*transport.Conn]bool{}
	}
	a[f][conn] = true
}
