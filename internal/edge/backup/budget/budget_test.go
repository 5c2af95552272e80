package budget

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/edge/lease"
)

func TestTheTimesAreInOrder(t *testing.T) {
	farTerm, farPatience := Extension(FarRoundTrip)
	for why, rising := range map[string][]time.Duration{
		"a renewal is granted before the owner claims, within its term": {lease.RenewInterval + MaxRoundTrip, OwnerPatience, lease.Term},
		"an owner that is alive claims before its backup":               {OwnerPatience, BackupPatience, PausePatience, StallPatience, AbandonAfter},
		"a renewal from the furthest zone is granted in time too":       {2 * FarRoundTrip, OwnerPatience + farPatience, lease.Term + farTerm},
		"a backup in another zone has its turn before an appeal":        {StallPatience + SecondPatience, AppealAfter - NominationTime, TestimonyWithin, AbandonAfter},
		"a backup knows of a pause before it claims":                    {StallGap, ConnectAfter, BackupPatience - MaxRoundTrip},
		"a seat is kept for longer than its verdict holds":              {ProposalGap, ProposalTime + MaxRoundTrip, PromiseTime},
		"a session's other edges stay connected between two sweeps":     {ReviewInterval, SweepInterval, UnneededLimit},
		"what is more urgent is sent sooner":                            {LeastCallGap, ReceiptCallGap, lease.RenewInterval, PingInterval},
		"an heir is asked for less the longer it takes":                 {NextHeirAfter, UnheardWait, CatchUpWait},
	} {
		for i := 1; i < len(rising); i++ {
			if rising[i-1] >= rising[i] {
				t.Errorf("%s only if %v rise", why, rising)
			}
		}
	}
}
