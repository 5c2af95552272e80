package bulletin

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
)

// web/test/bulletin.test.js reads the same numbers.
func TestTheFormat(t *testing.T) {
	list := List{Streams: []Stream{{Name: "game"}, {"game.es", "es", "game"}}, Partial: true}
	if got := Parse(list.String()); !reflect.DeepEqual(got, list) {
		t.Errorf("%q was read as %+v", list, got)
	}
	want := []Part{0xc000001560f9d9f6, 0xc13f67616d652c67, 0xc2616d652e65733a, 0xc365733a67616d65}
	if got := New(0, list.String()).parts; !reflect.DeepEqual(got, want) {
		t.Errorf("%q has the parts %#x", list, got)
	}
	if _, isNews := Counts(3e9, 0); isNews {
		t.Error("a true count was taken for a part")
	}
}

func TestAReaderGetsOnlyTextsThatWereSent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var reader Reader
	var latest string
	for range 2000 {
		text := strings.Repeat("cam,", random.IntN(MaxText/4+1))
		b, tracks, before := New(0, text), 1+random.IntN(4), latest
		for step := 0; latest != text; step++ {
			if step > 20*len(b.parts) {
				t.Fatalf("%q was never read", text)
			}
			part := b.Part(step/tracks, step%tracks, tracks)
			if random.IntN(3) == 0 {
				part = Blank // or it is lost
			}
			if got, complete := reader.Read(part); complete {
				if latest = got; got != text && got != before {
					t.Fatalf("read %q between %q and %q", got, before, text)
				}
			}
		}
	}
}

func TestALongTextSendsOnlyItsHash(t *testing.T) {
	b := New(0, strings.Repeat("a", MaxText+1))
	if _, complete := new(Reader).Read(b.Part(0, 0, 1)); complete || len(b.parts) != 1 {
		t.Errorf("it has %d parts", len(b.parts))
	}
}

func TestAChangeCostsAboutFourRounds(t *testing.T) {
	b, steps := New(0, strings.Repeat("a", 70)), 0
	for now := b.since; b.Interval(now, 1) < 4*time.Second; now = now.Add(b.Interval(now, 1)) {
		steps++
	}
	if rounds := float64(steps) / float64(len(b.parts)); rounds < 3 || rounds > 5 {
		t.Errorf("it is repeated %.1f times", rounds)
	}
}
