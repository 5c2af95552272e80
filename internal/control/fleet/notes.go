package fleet

import "github.com/hashicorp/memberlist"

// SendNote sends a member one encrypted datagram, which may be lost. Unlike a call, it can arrive from a node that hears nothing.
func (f *Fleet) SendNote(name string, note []byte) {
	_ = f.list.SendToAddress(memberlist.Address{Addr: f.roster.find(name).gossip}, note) // an error is as good as a loss
}

// OnNote sets the function that takes other members' notes. It must not block, or keep the bytes.
func (f *Fleet) OnNote(take func(note []byte)) { f.takeNote.Store(&take) }

func (d delegate) NotifyMsg(note []byte) {
	if take := d.fleet.takeNote.Load(); take != nil {
		(*take)(note)
	}
}
