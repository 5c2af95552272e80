package transport

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
)

func TestUrgentTicksGoFirstButStarveNobody(t *testing.T) {
	var a timerHeap
	book := func(overdue time.Duration, urgency Urgency) *Conn {
		c := new(Conn)
		a.push(c, mono.Start.Add(-overdue), urgency)
		return c
	}
	want := []*Conn{book(3*urgencyStep, Routine), book(0, Prompt), book(urgencyStep/2, Soon), book(urgencyStep, Routine)}
	book(-time.Nanosecond, Prompt) // not due
	for i, c := range want {
		if a.pop(mono.Start).conn != c {
			t.Fatalf("turn %d went to another session", i)
		}
	}
	if a.len() != 1 || a.next() <= mono.Start {
		t.Error("a tick that is due is left")
	}
}

func TestATickThatIsVeryLateIsPassedOverNoMore(t *testing.T) {
	var a timerHeap
	routine, prompt := new(Conn), new(Conn)
	a.push(routine, mono.Start.Add(-pressure.OverdueLag), Routine)
	a.push(prompt, mono.Start.Add(-pressure.OverdueLag+time.Millisecond), Prompt)
	if a.pop(mono.Start).conn != routine {
		t.Error("a later tick went first")
	}
}
