package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/arbiter"
	"spillway.example/spillway/internal/edge/lease"
)

func TestAnArbiterForgetsItsVotesOnlyWhenTheyAreManyAndAsAnotherProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mono.Restart()
		const owner, backup = 1, 3
		s, pact := New(Config{Self: member("origin", 9)}), lease.Pact{Owner: owner, Backup: backup, Serial: 1}
		claim := func(side lease.Process, pacts ...lease.Pact) Reply {
			return s.Exchange(t.Context(), Request{From: side, Claims: pacts})
		}
		first := claim(backup, pact).Process
		time.Sleep(24 * time.Hour)
		for i := range lease.Process(arbiter.MostVotes) {
			claim(backup, lease.Pact{Owner: 5 + i, Backup: backup, Serial: 1})
		}
		if reply := claim(owner, pact); reply.Process != first || reply.Votes[0] != backup {
			t.Errorf("amid claims, it answers %+v", reply)
		}
		time.Sleep(time.Hour)
		if reply := claim(owner, pact); reply.Process == first || reply.Votes[0] != owner {
			t.Errorf("an hour later, it answers %+v", reply)
		}
	})
}
