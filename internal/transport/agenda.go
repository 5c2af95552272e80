package transport

import (
	"container/heap"

	"spillway.example/spillway/internal/mono"
)

const unscheduled = -1

// agenda orders a shard's connected sessions by their next tick.
type agenda struct{ entries entries }

func (a *agenda) len() int              { return len(a.entries) }
func (a *agenda) first() *Conn          { return a.entries[0].conn }
func (a *agenda) due(c *Conn) mono.Time { return a.entries[c.slot].due }

func (a *agenda) next() mono.Time {
	if len(a.entries) == 0 {
		return mono.Never
	}
	return a.entries[0].due
}

func (a *agenda) set(c *Conn, due mono.Time) {
	if c.slot == unscheduled {
		heap.Push(&a.entries, entry{due, c})
		return
	}
	a.entries[c.slot].due = due
	heap.Fix(&a.entries, c.slot)
}

func (a *agenda) remove(c *Conn) {
	if c.slot != unscheduled {
		heap.Remove(&a.entries, c.slot)
		c.slot = unscheduled
	}
}

type entry struct {
	due  mono.Time
	conn *Conn
}

// entries is a heap.Interface.
type entries []entry

func (e entries) Len() int           { return len(e) }
func (e entries) Less(i, j int) bool { return e[i].due < e[j].due }

func (e entries) Swap(i, j int) {
	e[i], e[j] = e[j], e[i]
	e[i].conn.slot, e[j].conn.slot = i, j
}

func (e *entries) Push(x any) {
	x.(entry).conn.slot = len(*e)
	*e = append(*e, x.(entry))
}

func (e *entries) Pop() any {
	last := len(*e) - 1
	(*e)[last] = entry{}
	*e = (*e)[:last]
	return nil
}
