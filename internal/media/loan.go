package media

import "sync/atomic"

// Loan is the memory of one frame's payloads, which an edge's cache has lent and wants to use again. A nil Loan is never recalled.
//
// A reader may use the payloads if Recalled is false, but only until it next rests, which the lender waits for.
// One that needs them for longer calls Hold before it rests. The lender then leaves the memory to the garbage collector,
// unless Release comes before the recall. So a forgotten Release costs an allocation, and never a wrong byte.
type Loan struct {
	Memory *[]byte

	holds          atomic.Int32
	recalled, kept atomic.Bool
}

// Recalled reports whether the payloads may have been overwritten, unless the caller holds them.
func (l *Loan) Recalled() bool { return l != nil && l.recalled.Load() }

// Hold keeps the payloads readable until the caller's first rest after Release.
func (l *Loan) Hold() {
	if l == nil {
		return
	}
	if l.holds.Add(1); l.recalled.Load() {
		l.kept.Store(true)
	}
}

// Release ends one Hold.
func (l *Loan) Release() {
	if l != nil {
		l.holds.Add(-1)
	}
}

// Recall turns new readers away.
func (l *Loan) Recall() {
	if l.recalled.Store(true); l.holds.Load() > 0 {
		l.kept.Store(true)
	}
}

// Kept reports whether the memory must not be used again. That is known once every reader has rested since the recall.
func (l *Loan) Kept() bool { return l.kept.Load() }
