package cache

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	frameTime = 20 * time.Millisecond
	// The timeline starts 5 s before RTP timestamps wrap.
	firstPosition = media.Position(7<<32) - 5*media.Second
)

var game = media.StreamID{Broadcast: "cup", Stream: "game"}

// layerPlan says how a simulated sender treats one layer.
type layerPlan struct {
	slot         media.TrackID
	period, at   int         // a keyframe on every frame n with n%period == at
	late         int         // frames by which it trails
	every        int         // it has only one frame in so many
	references   int         // only one frame in so many is a reference, and the others are disposable
	codec        media.Codec // if not H.264
	size         int         // its picture's is that of this rank, less one, if not of its place in the show
	levels       *levelPlan
	stopped      bool
	slip         media.Position
	skew         media.Position
	says         media.Position // of its own skew
	keySkew      media.Position // what its keyframes say beyond the others
	previousSent *media.Frame
	reference    *media.Frame
}

// show is a sender, an edge's store and a clock.
type show struct {
	Store
	t          *testing.T
	now        mono.Time
	frame      int
	layers     []*layerPlan // lowest first
	codecs     media.Codecs
	told       uint8                 // what the origin says of their number
	skew       media.Position        // and of their alignment
	name       media.PublicationName // of the current publication
	references map[*media.Frame]*media.Frame
}

func newShow(t *testing.T, layers ...*layerPlan) *show {
	s := &show{t: t, now: mono.Start, layers: layers, told: uint8(len(layers)), references: map[*media.Frame]*media.Frame{}}
	s.Begin(game)
	return s
}

func (s *show) Begin(id media.StreamID) {
	s.name = (s.name + 2) | 1
	s.Store.Begin(id)
}

func (s *show) Frame(now mono.Time, id media.StreamID, f *media.Frame) {
	f.Publication.Name = s.name
	s.Store.Frame(now, id, f)
}

func aligned(period int) []*layerPlan {
	return []*layerPlan{{slot: 2, period: period}, {slot: 0, period: period}, {slot: 1, period: period}}
}

// instant returns the number of the picture, whatever position its publication gave it.
func instant(f *media.Frame) int {
	if f.Track == media.Audio {
		return int((f.Position - firstPosition) / media.Ticks(frameTime))
	}
	return int(binary.BigEndian.Uint32(f.Payloads[0]))
}

// run plays frames, and lets the watchers look between the arrival of one layer and the next.
func (s *show) run(frames int, watchers ...*watcher) {
	for range frames {
		s.now = s.now.Add(frameTime)
		position := firstPosition + media.Position(s.frame)*media.Ticks(frameTime)
		s.Frame(s.now, game, &media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Position: position})
		for rank, l := range s.layers {
			s.emit(rank, l)
			for _, w := range watchers {
				w.look()
			}
		}
		s.frame++
	}
}

func (s *show) emit(rank int, l *layerPlan) {
	n := s.frame - l.late
	key := n%l.period == l.at
	if n < 0 || l.stopped || n%max(l.every, 1) != 0 || !key && l.previousSent == nil {
		return
	}
	if l.size > 0 {
		rank = l.size - 1
	}
	f := &media.Frame{
		Track: l.slot, Codec: cmp.Or(l.codec, media.H264), Codecs: s.codecs, Key: key, Width: uint16(320 << rank), Height: uint16(180 << rank), Layers: s.told, Skew: s.skew + l.says, Slip: l.slip,
		Position: firstPosition + media.Position(n)*media.Ticks(frameTime) + l.skew, Payloads: [][]byte{make([]byte, 100<<rank)},
	}
	binary.BigEndian.PutUint32(f.Payloads[0], uint32(n))
	if key {
		f.Skew += l.keySkew
	} else {
		s.references[f], f.Disposable = l.reference, n%max(l.references, 1) != 0
	}
	if l.levels != nil {
		s.references[f] = l.levels.code(f)
	}
	if l.previousSent = f; !f.Disposable {
		l.reference = f
	}
	s.Frame(s.now, game, f)
}

// watcher takes frames from a cursor, and fails the test if one breaks a promise.
type watcher struct {
	*Cursor
	show   *show
	frames []*media.Frame
	stamp  media.Position
}

func (s *show) join(after *uint32) *watcher {
	w := &watcher{Cursor: new(NewCursor(s.now, &s.Store, game, after)), show: s}
	if after != nil {
		w.Recall(media.Sighting{Name: s.name, Timestamp: *after}, media.Sighting{})
	}
	w.Follow()
	return w
}

func (w *watcher) aim(rank int) {
	w.Follow()
	w.Aim(w.Publication().Layers()[rank])
}

func (w *watcher) last() *media.Frame { return w.frames[len(w.frames)-1] }

// holds reports whether the viewer's decoder has had a frame, and since then no keyframe.
func (w *watcher) holds(reference *media.Frame) bool {
	for _, f := range slices.Backward(w.frames) {
		if f == reference || f.Key {
			return f == reference
		}
	}
	return false
}

func (w *watcher) look() {
	t := w.show.t
	w.Follow()
	for f, stamp := w.Next(w.show.now); f != nil; f, stamp = w.Next(w.show.now) {
		switch {
		case !f.Key && !w.holds(w.show.references[f]):
			t.Fatalf("frame %d came without its reference", instant(f))
		case len(w.frames) > 0 && instant(f) <= instant(w.last()):
			t.Fatalf("frame %d came after frame %d", instant(f), instant(w.last()))
		case stamp <= w.stamp || stamp < f.Position || stamp.After(w.Publication().newestPosition()+w.shift):
			t.Fatalf("frame %d at %d was stamped %d, after %d", instant(f), f.Position, stamp, w.stamp)
		}
		w.frames, w.stamp = append(w.frames, f), stamp
	}
}

func (w *watcher) requireLive(rank int) {
	w.show.t.Helper()
	if len(w.frames) == 0 || w.last() != w.show.layers[rank].previousSent || w.stamp != w.last().Position || w.Rank() != rank {
		w.show.t.Fatalf("not live on layer %d after %d frames", rank, len(w.frames))
	}
}

func TestAJoinerCatchesUpFromALongGroup(t *testing.T) {
	s := newShow(t, aligned(600)...)
	s.run(300)
	w := s.join(nil)
	w.aim(0)
	s.run(1, w)
	// Pacing waits after a frame, and the keyframe takes no time, so one delta goes with it.
	if len(w.frames) != 2 || instant(w.frames[0]) != 0 || w.KeyframeRequest(s.now) != nil {
		t.Fatalf("began with %d frames, or requested a keyframe that it can do without", len(w.frames))
	}
	s.run(100, w)
	if got := len(w.frames); got < 290 || got > 310 {
		t.Errorf("%d frames in the time of 100, want three times as many", got)
	}
	s.run(60, w)
	w.requireLive(0)
}

func TestSwitchesKeepEveryPromise(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		layers := aligned(50)
		for _, l := range layers {
			l.skew = media.Position(random.IntN(180))
			if seed%2 == 1 {
				l.at, l.late = random.IntN(50), random.IntN(16)
			}
		}
		s := newShow(t, layers...)
		s.run(80)
		w := s.join(nil)
		for range 200 {
			rank := random.IntN(3)
			w.aim(rank)
			s.run(90+random.IntN(20), w)
			w.requireLive(rank)
		}
		if seed%2 == 0 && len(w.frames) != instant(w.last())-instant(w.frames[0])+1 {
			t.Errorf("seed %d: switches between aligned layers skipped frames", seed)
		}
	}
}

// After a request, a viewer who is failing over could not have a keyframe for 2 s.
func TestAJoinerAsksForAKeyframeOnlyIfItCannotCatchUpInTime(t *testing.T) {
	for age, want := range map[time.Duration]bool{time.Second: false, 6 * time.Second: false, 9500 * time.Millisecond: false, 11 * time.Second: true} {
		s := newShow(t, aligned(2000)...)
		s.run(int(age / frameTime))
		w, asked := s.join(nil), false
		w.aim(0)
		for range 8 * time.Second / frameTime {
			asked = asked || w.KeyframeRequest(s.now) != nil
			s.run(1, w)
		}
		if w.requireLive(0); asked != want {
			t.Errorf("%v into a group, it requests a keyframe: %v", age, asked)
		}
	}
}

func TestAMoverStartsAfterItsCursorOnWhicheverLayerCan(t *testing.T) {
	s := newShow(t, &layerPlan{slot: 0, period: 100}, &layerPlan{slot: 1, period: 100, at: 60})
	old := s.join(nil)
	s.run(230, old)
	w := s.join(new(uint32(old.stamp)))
	w.aim(0)
	if s.run(20, w); len(w.frames) != 0 || w.KeyframeRequest(s.now) == nil {
		t.Fatalf("got %d frames from before the cursor, or requested none", len(w.frames))
	}
	if s.run(60, w); instant(w.frames[0]) != 260 {
		t.Errorf("started at frame %d, want 260", instant(w.frames[0]))
	}
	w.requireLive(0)
}

func TestACursorFromAnotherTimelineWaitsForAFreshKeyframe(t *testing.T) {
	s := newShow(t, aligned(100)...)
	s.run(150)
	w := s.join(new((firstPosition + 3600*media.Second).Timestamp(media.H264)))
	w.Recall(media.Sighting{}, media.Sighting{})
	if s.run(60, w); len(w.frames) == 0 || instant(w.frames[0]) != 200 {
		t.Errorf("got %d frames, want them from frame 200", len(w.frames))
	}
}

func TestAMoverIsNotStartedOnASilentStream(t *testing.T) {
	s := newShow(t, aligned(100)...)
	s.run(150)
	s.now = s.now.Add(time.Second)
	mover, joiner := s.join(new(firstPosition.Timestamp(media.H264))), s.join(nil)
	mover.look()
	joiner.look()
	if len(mover.frames) != 0 || len(joiner.frames) == 0 {
		t.Errorf("the mover got %d frames and the joiner %d", len(mover.frames), len(joiner.frames))
	}
}

func TestAStoppedLayerIsLeft(t *testing.T) {
	s := newShow(t, aligned(100)...)
	s.run(1)
	w := s.join(nil)
	w.aim(2)
	s.run(120, w)
	s.layers[2].stopped = true
	s.run(40, w)
	if w.aim(1); w.Layer().Running(s.now) || w.KeyframeRequest(s.now) == nil {
		t.Fatal("the stopped layer was not noticed")
	}
	s.run(45, w)
	w.requireLive(1)
}

func TestAStalledViewerSkipsToAKeyframe(t *testing.T) {
	for _, stall := range []int{20, 120, 1000} {
		s := newShow(t, aligned(100)...)
		w := s.join(nil)
		s.run(90, w)
		s.run(stall)
		s.run(30, w)
		w.requireLive(0)
		if skipped := len(w.frames) < s.frame; skipped != (stall > 20) {
			t.Errorf("a stall of %d frames: skipped is %v", stall, skipped)
		}
	}
}

func TestAViewerFollowsANewPublication(t *testing.T) {
	s := newShow(t, aligned(100)...)
	w := s.join(nil)
	s.run(150, w)
	s.End(game)
	s.run(10, w)
	s.Begin(game)
	s.layers = aligned(30)
	s.run(60, w)
	w.requireLive(0)
}

func TestASenderThatIsBackAtOnceShowsNoOlderPictureOnASlowerLayer(t *testing.T) {
	layers := aligned(100)
	layers[2].late = 4
	s := newShow(t, layers...)
	w := s.join(nil)
	s.run(50, w)
	s.Begin(game)
	for _, l := range layers {
		l.at, l.skew = s.frame-l.late, media.Second/5 // the new timeline begins a little later
	}
	s.run(1, w)
	w.aim(2)
	shown := len(w.frames)
	if s.run(10, w); w.frames[shown].Track != layers[0].slot {
		t.Error("it began again on the slower layer")
	}
}

func TestAViewerKeepsItsLayerThroughTheEndOfAPublication(t *testing.T) {
	s := newShow(t, aligned(50)...)
	w := s.join(nil)
	s.run(50, w)
	s.End(game)
	w.look()
	s.Begin(game)
	s.run(1, w)
	w.aim(2)
	s.run(10, w)
	w.requireLive(0)
}

func TestAViewerGoesOnAsSoonAsANewPublicationHasAllItsLayers(t *testing.T) {
	s := newShow(t, aligned(50)...)
	w := s.join(nil)
	s.run(50, w)
	s.End(game)
	w.look()
	s.Begin(game)
	before := len(w.frames)
	if s.run(1, w); len(w.frames) == before {
		t.Error("it waits although no other layer can come")
	}
}

func TestAViewerDoesNotFollowItsSlotToABiggerLayer(t *testing.T) {
	layers := aligned(50)
	s := newShow(t, layers...)
	w := s.join(nil)
	s.run(50, w)
	s.Begin(game)
	layers[0].slot, layers[2].slot = layers[2].slot, layers[0].slot // another sender names its layers in another order
	s.run(1, w)
	w.aim(0)
	s.run(10, w)
	w.requireLive(0)
}

// A requested keyframe can come just before a periodic one, and the next edge may start at either.
func TestAKeyframeThatIsOnlyATickOldKeepsItsTimestamp(t *testing.T) {
	s := newShow(t, &layerPlan{period: 100})
	s.run(3)
	if f, stamp := s.join(nil).Next(s.now); stamp != f.Position {
		t.Errorf("a keyframe at %d was stamped %d", f.Position, stamp)
	}
}

func TestATrackIsBoundedWhenNoKeyframeComes(t *testing.T) {
	s := newShow(t, &layerPlan{period: 1 << 30})
	w := s.join(nil)
	s.run(2*maxFrames, w)
	w.requireLive(0)
	late := s.join(nil)
	late.aim(0)
	if s.run(1, late); len(late.frames) != 0 || late.KeyframeRequest(s.now) == nil {
		t.Errorf("a joiner got %d frames of a group that is no longer whole", len(late.frames))
	}
}

// A viewer that is let in takes a moment to connect, and then has most of the group before it as that outgrows the track.
func TestAViewerWhoIsLetInLateInALongGroupSeesAllOfIt(t *testing.T) {
	const handshake = 50
	admitted := 0
	for before := 0; before < maxFrames/2; before += 40 {
		s := newShow(t, &layerPlan{period: 1 << 30})
		s.run(maxFrames - before)
		s.Publication(game).Layers()[0].newest.Load().Deaf = true
		if !Startable(s.Publication(game).Layers()) {
			continue
		}
		admitted++
		s.run(handshake)
		w := s.join(nil)
		if s.run(maxFrames, w); len(w.frames) != s.frame {
			t.Errorf("let in %d frames before the limit, a viewer got %d of %d", before, len(w.frames), s.frame)
		}
	}
	if admitted < 20 {
		t.Errorf("only %d viewers were let in", admitted)
	}
}

func TestAPauseDoesNotLowerALayersRate(t *testing.T) {
	s := newShow(t, &layerPlan{period: 100})
	s.run(500)
	layer := s.Publication(game).Layers()[0]
	before := layer.Rate()
	s.frame += 250
	if s.run(1); layer.Rate() < before*9/10 {
		t.Errorf("%d bit/s before a pause of 5 s, and %d after", before, layer.Rate())
	}
}

func TestACappedMoverWaitsForItsOwnLayersKeyframe(t *testing.T) {
	for capped, height := range map[bool]uint16{false: 360, true: 180} {
		s := newShow(t, &layerPlan{slot: 0, period: 100}, &layerPlan{slot: 1, period: 100, at: 50})
		s.run(220)
		w := s.join(new(uint32(s.layers[0].previousSent.Position)))
		w.aim(0)
		w.Cap(capped)
		s.run(100, w)
		if w.requireLive(0); w.frames[0].Height != height {
			t.Errorf("capped: %v; it began at a height of %d", capped, w.frames[0].Height)
		}
	}
}
