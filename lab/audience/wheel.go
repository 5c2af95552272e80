package audience

import (
	"iter"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	wheelStep = time.Millisecond
	// wheelSlots cover half a second. An entry that is due later stays in its slot for more turns.
	wheelSlots = 512
)

// wheel hands things back once their time has passed: to the step, and within a step in the order added.
type wheel[T any] struct {
	next  mono.Time // the next step to fire
	slots [wheelSlots][]entry[T]
}

type entry[T any] struct {
	step  mono.Time
	thing T
}

// stepAfter returns the first step that is later than t.
func stepAfter(t mono.Time) mono.Time { return t - t%mono.Time(wheelStep) + mono.Time(wheelStep) }

// stepFor returns the step at which a thing for the given time would fire.
func (w *wheel[T]) stepFor(at mono.Time) mono.Time { return max(stepAfter(at), w.next) }

func (w *wheel[T]) add(step mono.Time, thing T) {
	slot := w.slot(step)
	*slot = append(*slot, entry[T]{step, thing})
}

// due yields what the next few steps up to now would fire, and changes nothing.
func (w *wheel[T]) due(now mono.Time) iter.Seq[*T] {
	const mostSteps = 8
	return func(yield func(*T) bool) {
		for step := w.next; step <= min(now, w.next.Add(mostSteps*wheelStep)); step = step.Add(wheelStep) {
			for slot, i := *w.slot(step), 0; i < len(slot); i++ {
				if slot[i].step == step && !yield(&slot[i].thing) {
					return
				}
			}
		}
	}
}

// turn fires all that is due by now. The function may add more.
func (w *wheel[T]) turn(now mono.Time, fire func(step mono.Time, thing T)) {
	for w.next <= now {
		step, slot, kept := w.next, w.slot(w.next), 0
		w.next = step.Add(wheelStep)
		for i := 0; i < len(*slot); i++ { //nolint:intrange // fire may lengthen the slot
			if e := (*slot)[i]; e.step == step {
				fire(step, e.thing)
			} else {
				(*slot)[kept] = e
				kept++
			}
		}
		clear((*slot)[kept:])
		*slot = (*slot)[:kept]
	}
}

func (w *wheel[T]) slot(step mono.Time) *[]entry[T] {
	return &w.slots[step/mono.Time(wheelStep)%wheelSlots]
}
