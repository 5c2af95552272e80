package viewer

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/rtc/sdp"
)

// overtakeWait is the longest that a successor's frames wait for the old edge's last. The two edges
// send on unrelated ticks, and the old one holds each frame until every layer has drawn level.
const overtakeWait = 250 * time.Millisecond

// soundOvertakeWait is the same for sound, while the old edge's keeps coming. Its path may be that much longer.
const soundOvertakeWait = time.Second

const (
	// sideLag is how much later one side of a split fleet may have a picture than the other, unless its frames show more.
	sideLag = 500 * time.Millisecond
	// An edge sends a cached group at catchUp times real time.
	catchUp = 3
)

// mayRepeat reports whether a frame that would begin a line is from another timeline than the last one shown, and may not be later.
// The sides of a split keep to even and to odd timestamps, or a door says that they are apart, and only time orders their frames. The edge sends
// nothing from before the offer, but does not know what the old edge has shown since.
func (t *receiveTrack) mayRepeat(frame *assemble.Frame) bool {
	s := t.session
	last, shownAt := s.viewer.cursors[t.line], s.viewer.shownAt[t.line]
	askedAt := s.granted.Add(-s.offerTook)
	together := !s.apart && (frame.Timestamp^last.timestamp)&1 == 0
	if t.shown || together || slices.Contains(s.viewer.nextKeys[t.line], frame.Timestamp) {
		return false
	}
	liveAt := frame.Arrived
	if !t.audio { // a picture may come from the cache
		liveAt = min(liveAt, askedAt.Add(catchUp*frame.Arrived.Sub(s.connectedAt)))
	}
	// The sound's trail is the picture's too, which may come on another layer than was shown.
	trail := &s.tracks[t.stream].trail
	if t.audio || s.apart || shownAt > askedAt { // after an edge's death, the same keyframe is more likely a slide's next, from a standby
		*trail = max(*trail, s.viewer.showings[t.line].trailOf(frame))
	}
	if *trail > 0 && liveAt < shownAt.Add(*trail+overtakeWait) {
		return true
	}
	return shownAt > askedAt && liveAt < shownAt.Add(sideLag)
}

// noteNextKeyframe takes the old edge's word that a keyframe follows all that it has sent, though the ticks change kind there.
func (s *session) noteNextKeyframe(notice *rtcp.ApplicationDefined) {
	line := slices.IndexFunc(s.tracks, func(t receiveTrack) bool { return t.source.SSRC == notice.SSRC })
	if line < 0 || notice.Name != sdp.NextKeyframe || len(notice.Data) != 4 || s != s.viewer.current {
		return
	}
	keys := &s.viewer.nextKeys[line]
	if key := binary.BigEndian.Uint32(notice.Data); !slices.Contains(*keys, key) {
		*keys = append((*keys)[max(len(*keys)+1-media.MaxLayers, 0):], key)
	}
}

// hold keeps a frame of a successor's line back, and reports whether it did. Passed on at
// once, the first would make the frames that it has overtaken too old to show.
func (t *receiveTrack) hold(now mono.Time, frame *assemble.Frame) bool {
	if len(t.held) == 0 && now >= t.turn(frame) {
		return false
	}
	kept := *frame
	kept.Payloads = make([][]byte, len(frame.Payloads))
	for i, payload := range frame.Payloads {
		kept.Payloads[i] = bytes.Clone(payload)
	}
	t.held = append(t.held, kept)
	return true
}

// release passes on the held frames if their turn has come, and otherwise returns when it will.
func (t *receiveTrack) release(now mono.Time) mono.Time {
	if len(t.held) == 0 {
		return mono.Never
	}
	if turn := t.turn(&t.held[0]); now < turn {
		return turn
	}
	for i := range t.held {
		if !t.show(now, &t.held[i]) {
			break
		}
	}
	t.held = nil
	return mono.Never
}

// turn returns when a line's first frame may be shown: at once, unless the old edge is
// still sending the line and has more than one step to go.
func (t *receiveTrack) turn(first *assemble.Frame) mono.Time {
	v := t.session.viewer
	if t.shown || t.apart || t.session != v.successor {
		return 0
	}
	if !t.audio && t.mayRepeat(first) { // the old edge may yet vouch for it
		return first.Arrived.Add(overtakeWait)
	}
	old := &v.current.tracks[t.line]
	if !old.shown || int32(first.Timestamp-old.timestamp) <= old.step*3/2 {
		return 0
	}
	if t.audio {
		return min(old.progressed.Add(overtakeWait), first.Arrived.Add(soundOvertakeWait))
	}
	return min(old.progressed, first.Arrived).Add(overtakeWait)
}
