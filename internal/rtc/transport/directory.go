package transport

import (
	"slices"
	"sync"
	"sync/atomic"
)

// directory finds open sessions. It has no lock that a shard could wait on behind a crowd of offers.
type directory struct {
	byID, byUfrag sync.Map // of *Session
	count         atomic.Int64

	sources   atomic.Pointer[[]usedSSRC] // replaced whole, since senders are few
	sourcesMu sync.Mutex                 // for writers
}

func (d *directory) add(s *Session) {
	d.count.Add(1)
	d.byID.Store(s.id, s)
	d.byUfrag.Store(s.local.Load().Ufrag, s)
}

func (d *directory) remove(s *Session) {
	if d.byID.CompareAndDelete(s.id, s) { // a standby is not there
		d.count.Add(-1)
	}
	d.byUfrag.CompareAndDelete(s.local.Load().Ufrag, s) // a new standby may have taken its place
}

// rename gives a session new credentials.
func (d *directory) rename(s *Session, local Credentials) {
	d.byUfrag.Delete(s.local.Swap(&local).Ufrag)
	d.byUfrag.Store(local.Ufrag, s)
	if d.withID(s.id) == nil || s.local.Load() != &local { // it ended meanwhile, or was renamed again
		d.byUfrag.Delete(local.Ufrag)
	}
}

func (d *directory) withID(id string) *Session { return sessionIn(&d.byID, id) }

func (d *directory) withUfrag(ufrag []byte) *Session { return sessionIn(&d.byUfrag, string(ufrag)) }

// usedSSRC is an SSRC that a sender has used.
type usedSSRC struct {
	ssrc   uint32
	sender *Session
}

func (d *directory) allSources() []usedSSRC {
	if sources := d.sources.Load(); sources != nil {
		return *sources
	}
	return nil
}

func (d *directory) addSource(s *Session, ssrc uint32) {
	d.sourcesMu.Lock()
	defer d.sourcesMu.Unlock()
	d.sources.Store(new(append(slices.Clone(d.allSources()), usedSSRC{ssrc, s})))
}

func (d *directory) removeSources(s *Session) {
	d.sourcesMu.Lock()
	defer d.sourcesMu.Unlock()
	d.sources.Store(new(slices.DeleteFunc(slices.Clone(d.allSources()), func(used usedSSRC) bool { return used.sender == s })))
}

func sessionIn(index *sync.Map, key string) *Session {
	found, _ := index.Load(key)
	s, _ := found.(*Session)
	return s
}

func (d *directory) closeAll() {
	for _, s := range d.byID.Range {
		s.(*Session).Close()
	}
}
