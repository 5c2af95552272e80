package transport

import (
	"math/rand/v2"
	"slices"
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

func TestTimersComeOutInOrder(t *testing.T) {
	var heap timers
	var booked []mono.Time
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		if due := mono.Time(random.IntN(100)); len(booked) == 0 || random.IntN(2) == 0 {
			heap.push(timer{due: due})
			booked = append(booked, due)
			continue
		}
		slices.Sort(booked)
		if got := heap.pop().due; got != booked[0] {
			t.Fatalf("%d came before %d", got, booked[0])
		}
		booked = booked[1:]
	}
}
