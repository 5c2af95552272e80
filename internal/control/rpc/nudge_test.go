package rpc

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestOnlyAnUnusuallyLateCallIsNudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int32
		n := newNudger(func() { sent.Add(1) })
		nudgesIn := func(took time.Duration) int32 {
			answered := n.await()
			time.Sleep(took)
			answered()
			time.Sleep(time.Second)
			return sent.Swap(0)
		}
		if quick, late, lost := nudgesIn(0), nudgesIn(nudgeSlack*3/2), nudgesIn(time.Minute); quick != 0 || late != 1 || lost != mostNudges {
			t.Errorf("a quick call had %d nudges, a late one %d, and a lost one %d", quick, late, lost)
		}
		for range 40 {
			nudgesIn(150 * time.Millisecond)
		}
		if usual := nudgesIn(160 * time.Millisecond); usual != 0 {
			t.Errorf("a call over a long path had %d nudges", usual)
		}
	})
}

func TestANudgeIsEchoedAndIsNoCall(t *testing.T) {
	nodes := addresses{}
	caller, callee := nodes.start(t, "a", ours), nodes.start(t, "b", ours)
	upper.Handle(callee, func(_ context.Context, text string) string { return text + "!" })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	p := testkit.Must(caller.upgrade(ctx, "b", upper.path("b"), upper.layout()))
	if p.nudger == nil {
		t.Fatal("the caller would not nudge")
	}
	p.nudge()
	if echo := testkit.Must(io.ReadAll(io.LimitReader(p.reader, lengthSize))); string(echo) != "\x00\x00\x00\x00" {
		t.Fatalf("the echo is %q", echo)
	}
	var reply string
	p.nudge()
	if err := p.send("a"); err != nil || p.receive(&reply) != nil || reply != "a!" {
		t.Errorf("after a nudge, the reply is %q (%v)", reply, err)
	}
}
