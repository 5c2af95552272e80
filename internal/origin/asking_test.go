package origin

import (
	"testing"
	"time"
)

func TestASenderThatCannotBeAskedIsWarnedOfAndKept(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"no permit":  func(r *rig) { r.shared = true },
		"no receipt": func(r *rig) { r.answersChecks, r.layers[0].repairs = false, false },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 360)
			r.keyEvery, r.wanted = 1<<20, 1
			change(r)
			if r.run(20 * time.Second); r.closed != nil || len(r.requests) > 1 {
				t.Errorf("it got %d requests, and was closed with %v", len(r.requests), r.closed)
			}
			r.wantProblems(CannotAsk)
		})
	}
}

func TestADrainWaitsForTheReceiptOfASharedEncoder(t *testing.T) {
	r := newRig(t, 360)
	r.keyEvery, r.wanted, r.answersChecks, r.layers[0].repairs = 1<<20, 1, false, false
	r.run(2300 * time.Millisecond)
	r.shared, r.sender.leaveBy = true, r.now.Add(receiptWait)
	if r.run(receiptWait / 4); len(r.requests) != 1 || r.sender.mayLeave(r.now) || !r.sender.mayLeave(r.now.Add(receiptWait)) {
		t.Errorf("with one of %d requests open, it does not wait for just %v", len(r.requests), receiptWait)
	}
	r.answersChecks = true
	if r.run(receiptWait / 4); !r.sender.mayLeave(r.now) {
		t.Error("it waits after the receipt")
	}
}
