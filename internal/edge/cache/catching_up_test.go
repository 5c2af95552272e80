package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// deafSender feeds two edges a keyframe every 8 s.
type deafSender struct {
	edges    [2]Store
	now      mono.Time
	step     media.Position
	frame    int
	lateBy   func() time.Duration
	arriveAt mono.Time
}

func (s *deafSender) position(frame int) media.Position {
	return firstPosition + media.Position(frame)*s.step&^1
}

func (s *deafSender) group() int { return int(8 * media.Second / s.step) }

func (s *deafSender) run(d time.Duration) {
	for s.now = s.now.Add(d); s.arriveAt <= s.now; s.frame++ {
		for i := range s.edges {
			s.edges[i].Frame(s.now, game, &media.Frame{Key: s.frame%s.group() == 0, Layers: 1, Deaf: true, Publication: media.Publication{Name: 1}, Position: s.position(s.frame)})
		}
		s.arriveAt = mono.Start.Add((s.position(s.frame+1) - firstPosition).Duration() + s.lateBy())
	}
}

// moveWhileCatchingUp has a viewer join late in a group and lose its edge just before the next keyframe.
// It returns the first frame that the other edge has for it, when it asks there with its last stamp and a name.
func moveWhileCatchingUp(t *testing.T, seed uint64, name media.PublicationName) *media.Frame {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 7))
	s := &deafSender{now: mono.Start, step: []media.Position{1500, 1501, 3000, 3003, 3600, 6000}[seed%6]}
	s.lateBy = func() time.Duration { return time.Duration(random.IntN(4)) * time.Millisecond }
	s.edges[0].Begin(game)
	s.edges[1].Begin(game)
	s.run(time.Duration(6000+random.IntN(1700)) * time.Millisecond)
	old, tick := NewCursor(s.now, &s.edges[0], game, nil), time.Duration(10+random.IntN(56))*time.Millisecond
	old.Follow()
	var first, stamp, shown, opening media.Position
	for ; s.frame < s.group()-1; s.run(tick) {
		for f, next := old.Next(s.now); f != nil; f, next = old.Next(s.now) {
			if first == 0 {
				first, opening = next, f.Position
			}
			if next <= stamp || next < f.Position || next >= s.position(s.frame) || f.Position < min(next, opening+catchUp*(next-first)-media.SameInstant) {
				t.Fatalf("seed %d: the frame at %d was stamped %d, after %d", seed, f.Position, next, stamp)
			}
			stamp, shown = next, f.Position
		}
	}
	if stamp == shown || s.position(s.frame)-stamp > 2*s.step+media.Ticks(2*tick+burst) {
		t.Fatalf("seed %d: the frame at %d was its last, and stamped %d before the next to come", seed, shown, s.position(s.frame)-stamp)
	}
	s.run(600 * time.Millisecond)
	next := NewCursor(s.now, &s.edges[1], game, new(uint32(stamp)))
	next.Recall(media.Sighting{Name: name, Timestamp: uint32(stamp)}, media.Sighting{})
	s.run(100 * time.Millisecond)
	next.Follow()
	f, _ := next.Next(s.now)
	return f
}

func TestAMoverThatWasCatchingUpOnADeafSenderGetsTheKeyframeThatCameMeanwhile(t *testing.T) {
	for seed := range uint64(600) {
		if f := moveWhileCatchingUp(t, seed, 1); f == nil || !f.Key {
			t.Errorf("seed %d: it has to wait for the next keyframe", seed)
		}
	}
}

func TestAStampWithoutAKnownNameIsNotBelieved(t *testing.T) {
	for seed := range uint64(60) {
		for _, name := range []media.PublicationName{0, 3} {
			if moveWhileCatchingUp(t, seed, name) != nil {
				t.Errorf("seed %d: a stamp with the name %d was believed", seed, name)
			}
		}
	}
}
