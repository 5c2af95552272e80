package field

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/lab/synth"
)

// picture is a verified frame, as a viewer got it.
type picture struct {
	synth.Truth
	held      synth.Held // by a decoder that has had it
	arrived   time.Time
	timestamp uint32
	data      []byte // of keyframes only
}

// screen is a viewer that fails the test unless its pictures are clean:
// whole, in order, delivered once and chained to a keyframe.
type screen struct {
	*client.Viewer
	stage stage
	asked time.Time

	mu    sync.Mutex
	shown map[string][]picture
}

// watch starts a viewer of the game at the given layer or below.
func (s stage) watch(layer int) *screen {
	s.Helper()
	return s.watchWith("/game", client.WatchOptions{Layers: []int{layer}})
}

// watchWith starts a viewer of whatever follows the broadcast in the URL. It waits for the stream to be live.
func (s stage) watchWith(suffix string, options client.WatchOptions) *screen {
	s.Helper()
	s.await("a live stream", patience, s.live)
	v := &screen{stage: s, asked: time.Now(), shown: map[string][]picture{}}
	var err error
	v.Viewer, err = s.dial(suffix, options)
	s.must(err)
	var reading sync.WaitGroup
	reading.Go(func() {
		for frame, err := v.Next(s.Context()); err == nil; frame, err = v.Next(s.Context()) {
			if !frame.Audio() {
				v.show(frame)
			}
		}
	})
	s.Cleanup(func() {
		v.Close()
		reading.Wait()
	})
	return v
}

func (s stage) dial(suffix string, options client.WatchOptions) (*client.Viewer, error) {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	options.Token = s.fleet.ViewToken
	return client.Watch(ctx, s.door+"/whep/"+s.broadcast+suffix, options)
}

// live reports whether the broadcast has reached every edge.
func (s stage) live() bool {
	for _, edge := range s.fleet.Role("edge") {
		if !strings.Contains(s.get(edge.HTTP+"/streams/"+s.broadcast, s.viewToken()), `"game"`) {
			return false
		}
	}
	return true
}

func (v *screen) show(frame client.Frame) {
	var reader synth.Reader
	for unit := range bytes.SplitSeq(frame.Data, []byte{0, 0, 0, 1}) {
		reader.Add(unit)
	}
	hasSets := reader.HasParameterSets()
	truth, err := reader.Finish()
	p := picture{Truth: truth, arrived: time.Now(), timestamp: frame.Timestamp}
	if p.Key {
		p.data = frame.Data
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	before := v.shown[frame.Stream]
	last := lastOf(before)
	p.held = last.held
	p.held.Take(truth)
	v.shown[frame.Stream] = append(before, p)
	switch {
	case err != nil || p.Stream != synth.TagOf(frame.Stream):
		v.stage.Errorf("%s showed %+v: %v", frame.Stream, truth, err)
	case p.Key && !hasSets:
		v.stage.Errorf("keyframe %+v came without parameter sets", truth)
	case !last.held.Decodes(truth):
		v.stage.Errorf("delta %+v followed %+v", truth, last.Truth)
	case before != nil && (p.Frame <= last.Frame || int32(p.timestamp-last.timestamp) <= 0):
		v.stage.Errorf("frame %d, stamped %d, followed %d, stamped %d", p.Frame, p.timestamp, last.Frame, last.timestamp)
	}
}

func lastOf(pictures []picture) picture {
	if len(pictures) == 0 {
		return picture{}
	}
	return pictures[len(pictures)-1]
}

// pictures returns what the viewer has been shown of a stream.
func (v *screen) pictures(stream string) []picture {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clip(v.shown[stream])
}

// await returns the game's newest picture, once that meets the condition.
func (v *screen) await(what string, limit time.Duration, wanted func(picture) bool) (p picture) {
	v.stage.Helper()
	v.stage.await(what, limit, func() bool {
		p = lastOf(v.pictures("game"))
		return !p.arrived.IsZero() && wanted(p)
	})
	return p
}

// awaitFirst returns the game's first picture, which must have come as promised.
func (v *screen) awaitFirst() picture {
	v.stage.Helper()
	v.await("the first frame", firstFrame-time.Since(v.asked), func(picture) bool { return true })
	return v.pictures("game")[0]
}

// awaitFresh waits for a picture that is sent from now on.
func (v *screen) awaitFresh(limit time.Duration) picture {
	v.stage.Helper()
	now := time.Now()
	return v.await("a fresh picture", limit, func(p picture) bool { return p.Sent.After(now) })
}

func (v *screen) awaitLayer(layer int) {
	v.stage.Helper()
	v.await("layer "+strconv.Itoa(layer), patience, func(p picture) bool { return int(p.Layer) == layer })
}

func (v *screen) switchTo(layer int) {
	v.stage.Helper()
	v.stage.must(v.SetLayers(v.stage.Context(), layer))
	v.awaitLayer(layer)
}

// neverStood fails the test if the game's picture has stood still for longer than the limit, or does now.
func (v *screen) neverStood(limit time.Duration) {
	v.stage.Helper()
	shown := append(v.pictures("game"), picture{arrived: time.Now()})
	for i, p := range shown[1:] {
		if stood := p.arrived.Sub(shown[i].arrived); stood > limit {
			v.stage.Errorf("the picture stood for %v after frame %d of layer %d", stood, shown[i].Frame, shown[i].Layer)
		}
	}
}

// skipped counts the game's frames that were never shown, apart from those at a change of layer.
// A joiner may also leap to a newer keyframe from the cached frames, which were sent before its first picture came.
func (v *screen) skipped() (frames int) {
	shown := v.pictures("game")
	for i := 1; i < len(shown); i++ {
		if shown[i].Layer == shown[i-1].Layer && shown[i-1].Sent.After(shown[0].arrived) {
			frames += int(shown[i].Frame - shown[i-1].Frame - 1)
		}
	}
	return frames
}

func (v *screen) neverMoved() {
	v.stage.Helper()
	if sessions := v.Stats().Sessions; sessions != 1 {
		v.stage.Errorf("the viewer needed %d sessions", sessions)
	}
}
