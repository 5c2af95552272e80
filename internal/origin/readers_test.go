package origin

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/codec/h264"
)

func TestASenderWithABacklogToReadDelaysOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, backlog = 2 * readQuantum, 100
		units, _ := newCamera(t, 1, 100).shoot()
		turns, busy := newReadTurns(1), new(atomic.Int64)
		submit := func(count int) (r *senderReader, proofs []*h264.Proof) {
			r = &senderReader{turns: turns, busy: busy}
			r.onRead(func() { time.Sleep(each) }) // within the turn, so it stands for the reading's time
			for i := range count {
				proofs = append(proofs, h264.NewRecutter(nil).NewProof())
				r.read(0, proofs[i].Extend(cut(units...)), 0)
			}
			return r, proofs
		}
		pending := func(p *h264.Proof) bool { return p.Verdict() != h264.Whole }

		greedy, many := submit(backlog)
		time.Sleep(10*each + each/2)
		_, one := submit(1)
		if time.Sleep(each); pending(one[0]) || slices.IndexFunc(many, pending) != 11 || greedy.delay(mono.Now()) != 11*each+each/2 {
			t.Errorf("the other's verdict is %d, after %d pictures of the backlog", one[0].Verdict(), slices.IndexFunc(many, pending))
		}
		if time.Sleep(backlog * each); slices.ContainsFunc(many, pending) || busy.Load() != int64((backlog+1)*each) || greedy.delay(mono.Now()) != 0 {
			t.Errorf("the backlog is not done, or took %v", time.Duration(busy.Load()))
		}
	})
}

func TestACrowdOfNewSendersTakesOnlyOneOlderSendersShareOfTheReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pictures, crowd = 10, 12
		units, _ := newCamera(t, 1, 100).shoot()
		turns := newReadTurns(1)
		submit := func(newUntil mono.Time) *senderReader {
			r := &senderReader{turns: turns, newUntil: newUntil, busy: new(atomic.Int64)}
			r.onRead(func() { time.Sleep(readQuantum) })
			for range pictures {
				r.read(0, h264.NewRecutter(nil).NewProof().Extend(cut(units...)), 0)
			}
			return r
		}
		for range crowd {
			submit(mono.Never)
		}
		older := submit(mono.Now())
		if time.Sleep((2*pictures + 1) * readQuantum); older.delay(mono.Now()) != 0 {
			t.Error("the older sender has had less than every second turn")
		}
		time.Sleep(crowd * pictures * readQuantum)
	})
}

func TestAClosedSendersBacklogIsNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		units, _ := newCamera(t, 1, 100).shoot()
		r := &senderReader{turns: newReadTurns(1), busy: new(atomic.Int64)}
		r.onRead(func() { time.Sleep(readQuantum) })
		for range 10 {
			r.read(0, h264.NewRecutter(nil).NewProof().Extend(cut(units...)), 100)
		}
		time.Sleep(5 * readQuantum / 2)
		r.stop()
		if time.Sleep(time.Second); r.usage() != (readUsage{queued: 1000, done: 300, busy: 3 * readQuantum}) {
			t.Errorf("got %+v", r.usage())
		}
	})
}
