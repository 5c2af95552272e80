package owner

import (
	"testing"

	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

func TestTheLoadOnABackupIsItsOwnSessionsAndThoseBehindOneOtherEdge(t *testing.T) {
	o := new(Owner)
	for i := range 3 {
		o.Add(&peer.Peer{Index: i})
	}
	p, a, b := o.backups[0], o.backups[1], o.backups[2]
	backupPair{p}.count(10)
	backupPair{a, p}.count(7)
	backupPair{b, p}.count(5)
	if load := o.AfterTwoFailures(p.Peer); load != 17 || o.InPact(p.Peer) != 0 {
		t.Errorf("after two failures it would have %d sessions, and %d are in a pact", load, o.InPact(p.Peer))
	}
	p.pact = new(pact)
	p.pact.sessions[lease.First].Store(4)
	p.pact.sessions[lease.Second].Store(2)
	if load := o.InPact(p.Peer); load != 4 {
		t.Errorf("it is the first backup of %d sessions of the pact", load)
	}
}
