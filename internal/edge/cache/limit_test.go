package cache

import (
	"math/rand/v2"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

func TestNoPictureExceedsALimitWhileAnAllowedLayerRuns(t *testing.T) {
	for seed := range uint64(testkit.Seeds(400)) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := twoLadders(t, []string{"d3 d1 d2", "d1 d2 d3 c3", "c3 c2 c1 d1 d2 d3", "d1 c2 c3"}[random.IntN(4)])
		if s.told = 0; len(s.layers) == 3 && s.layers[1].codec == dear {
			s.codecs, s.told = 0, 3
		}
		for _, l := range s.layers {
			l.at = random.IntN(l.period)
		}
		limit := 1 + random.IntN(2)
		decoder := Decoder{Codecs: bothCodecs, Switches: random.IntN(2) == 0, Layers: uint8(limit)}
		s.run(60)
		if stopped := s.layers[random.IntN(len(s.layers))]; limit == 2 && stopped.codec == dear && s.layers[1].codec == dear {
			stopped.stopped = true
			s.run(60)
		}
		var after *uint32
		for range 4 { // each is another edge's session
			w := s.join(after)
			w.SetDecoder(decoder)
			w.follow(100+random.IntN(50), 2)
			if len(w.frames) == 0 {
				t.Fatalf("seed %d: it has no picture", seed)
			}
			for _, f := range w.frames {
				if size := int(nameOf(f)[1] - '0'); size > limit {
					t.Fatalf("seed %d: with a limit of %d it gets %s", seed, limit, nameOf(f))
				}
			}
			after = new(uint32(w.stamp))
			s.run(random.IntN(20))
		}
	}
}

func TestALimitedViewerGetsTheLowestThatRunsOnlyUntilItsOwnIsBack(t *testing.T) {
	s := twoLadders(t, "d1 d2 d3")
	s.codecs, s.told = 0, 3
	s.run(10)
	w := s.joinWith(Decoder{Codecs: bothCodecs, Layers: 1})
	for _, step := range []struct {
		stopped bool
		want    string
	}{{false, "d1"}, {true, "d2"}, {false, "d1"}} {
		s.layers[0].stopped, s.layers[0].previousSent = step.stopped, nil
		w.follow(150, 2)
		w.requireOn(step.want)
	}
}

func TestOfferingOnlyTheTopLayersCodecDoesNotPassALimit(t *testing.T) {
	for _, names := range []string{"d1 d2 d3 c3", "d1 d2 c3"} {
		s := twoLadders(t, names)
		for range 10 {
			s.now = s.now.Add(frameTime)
			for rank, l := range s.layers {
				s.told = map[media.Codec]uint8{dear: 3, cheap: 1}[l.codec]
				s.emit(rank, l)
			}
			s.frame++
		}
		decoder := Decoder{Codecs: media.CodecsOf(cheap), Layers: 1}
		w := s.joinWith(decoder)
		if w.follow(30, 2); len(w.frames) > 0 || !w.LacksCodec() || !w.Publication().Bars(decoder) {
			t.Errorf("of %s it has %d frames, and lacks a codec: %v", names, len(w.frames), w.LacksCodec())
		}
	}
}
