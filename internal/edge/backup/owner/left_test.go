package owner

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
)

// inPact returns the Cover of a session that is in one pact.
func inPact(t *pact) (*Cover, *bond) {
	b := &bond{pact: t, hold: message.HoldID{Session: "one", Number: 1}}
	l := &leases{owner: New(Config{}, loop.New(), nil), bonds: [lease.MaxBackups]*bond{b}}
	l.packets.Enrol(lease.First, lease.Pact{Serial: 1}, 0)
	return &Cover{leases: l}, b
}

func TestASessionWaitsUntilItsBackupKnowsThatItHasLeftAPublication(t *testing.T) {
	open := &pact{left: left{heeded: true}}
	first, _ := inPact(open)
	second, _ := inPact(open)
	first.Leave(mono.Start, 7)
	second.Leave(mono.Start, 7)
	renewal := open.renewal(lease.Renewal{}, "")
	second.Leave(mono.Start, 9) // while that is on its way
	if !slices.Equal(renewal.Left, []media.PublicationName{7}) || !first.leases.awaitsLeft() {
		t.Fatalf("the renewal names %v, and the session does not wait for it", renewal.Left)
	}
	(&backupPeer{pact: open}).renewalAnswered(0, &Call{left: len(renewal.Left)}, &message.Reply{Answer: lease.Granted})
	if first.leases.awaitsLeft() || !second.leases.awaitsLeft() {
		t.Error("only the session that has left another publication should wait")
	}

	old, _ := inPact(new(pact))
	if old.Leave(mono.Start, 7); old.leases.awaited != old.leases.packets.Next() {
		t.Error("with a backup of release 0.8.0, the session does not wait for its next lease")
	}
}

func TestOnlyASessionWhoseHoldIsSpentOutlastsALostPact(t *testing.T) {
	for name, c := range map[string]struct {
		granted, withdrawn bool
		spent              bool // as the backup replies
		waits, goesOn      bool
	}{
		"its lease had been granted":       {granted: true},
		"the backup never had its lease":   {spent: true, waits: true, goesOn: true},
		"only the grant was lost":          {waits: true},
		"the backup had its withdrawal":    {granted: true, withdrawn: true, spent: true, waits: true, goesOn: true},
		"its withdrawal came after it won": {granted: true, withdrawn: true, waits: true},
	} {
		cover, b := inPact(new(pact))
		if b.withdrawn.Store(c.withdrawn); c.granted {
			b.granted.Store(new(lease.Terms))
		}
		p, reply := new(backupPeer), new(message.Reply)
		if p.doubt(&pact{bonds: map[message.HoldID]*bond{b.hold: b}}); c.spent {
			reply.Spent = []message.HoldID{b.hold}
		}
		waits := cover.leases.mayBeSpared(mono.Start)
		p.settleDoubts(p.doubted, reply)
		if goesOn := cover.leases.mayBeSpared(mono.Start); waits != c.waits || goesOn != c.goesOn || b.spent.Load() != c.goesOn {
			t.Errorf("if %s, waiting is %v and going on %v", name, waits, goesOn)
		}
	}
}
