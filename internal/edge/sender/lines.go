package sender

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/sdp"
)

// A session has a line for each stream, and the viewer says what it wants on each. A line belongs to its stream for good,
// so its timestamps never change their meaning. The viewer may add lines after its offer. See journal/lines.md.

// repairedFor is how long a paused line keeps its last frames for repairs. Each would otherwise pin megabytes of old frames.
const repairedFor = 2 * time.Second

// lines is what a session needs to add a line.
type lines struct {
	offered   int  // how many streams its offer named
	takesSome bool // as in offer.Viewer
	broadcast string
	offer     *offer.Viewer                // what lines are made from; nil unless it may add any
	terms     atomic.Pointer[signal.Terms] // nil unless its token has any
}

// Terms returns those of the session's token. Any goroutine may call it.
func (tx *Sender) Terms() (terms signal.Terms) {
	if set := tx.lines.terms.Load(); set != nil {
		terms = *set
	}
	return terms
}

// SetTerms holds the session to the streams and the layers that its token allows. A layer changes at its next keyframe.
func (tx *Sender) SetTerms(terms signal.Terms) {
	if terms.Limit() {
		tx.lines.terms.Store(new(terms))
	}
	for i := range tx.streams {
		tx.streams[i].frames.Limit(terms.Layers)
	}
}

// like returns which of the offer's lines of one kind a line is made from, if it has that one.
// A line beyond them is like the last, provided that each offered stream had one.
func (l *lines) like(offered []offer.Line, line int) int {
	if len(offered) < l.offered {
		return line
	}
	return min(line, len(offered)-1)
}

// addLine binds the next line to a stream.
func (tx *Sender) addLine(came mono.Time, wanted signal.Subscription, offered *offer.Viewer) *stream {
	i, id := len(tx.streams), media.StreamID{Broadcast: tx.lines.broadcast, Stream: wanted.Stream}
	video, audio := tx.lines.like(offered.Video, i), tx.lines.like(offered.Audio, i)
	line, after := offer.Line{}, (*uint32)(nil)
	if video < len(offered.Video) {
		line, after = offered.Video[video], wanted.After
	}
	tx.streams = append(tx.streams, stream{
		id: id, wanted: wanted.Layer, height: wanted.Height, muted: wanted.Muted, rank: -1, listening: video >= len(offered.Video), resent: new(repair.Resent),
		frames: cache.NewCursor(came, &tx.shared.Source.Store, id, after), video: egress.NewVideoTrack(line),
	})
	s := &tx.streams[i]
	s.frames.SetDecoder(DecoderOf(offered, video))
	s.frames.Limit(tx.Terms().Layers)
	s.frames.Recall(wanted.Seen, wanted.Heard)
	if s.suspend(wanted.Paused, false); audio < len(offered.Audio) {
		s.sound = &sound{frames: cache.NewAudioCursor(&s.frames), track: egress.NewAudioTrack(offered.Audio[audio], tx.browser || offered.Firefox)}
	}
	if offered.WantsNames {
		if s.video.NamePublications(); s.sound != nil {
			s.sound.track.NamePublications()
		}
	}
	return s
}

// addLateLine adds a line that the offer did not name. The viewer knows its SSRCs beforehand, and so is ready for its first packet.
func (tx *Sender) addLateLine(wanted signal.Subscription) {
	s := tx.addLine(mono.Now(), wanted, tx.lines.offer)
	ssrcs := sdp.LateSSRCs(tx.streams[0].video.SSRC, len(tx.streams)-1)
	if s.late, s.video.SSRC, s.video.RTXSSRC = true, ssrcs.Video, ssrcs.RTX; s.sound != nil {
		s.sound.track.SSRC = ssrcs.Audio
	}
	s.video.AskForDelay(tx.playout.Delay().Least, tx.playout.Delay().Most)
	for i := range tx.streams { // they may have moved in memory
		if s := &tx.streams[i]; s.sound != nil {
			s.sound.frames.Rebase(&s.frames)
		}
	}
}

// Choose takes a viewer's new wishes, unless it has made a later choice. It reports whether the backups must know of them before anything is sent.
// An error is a *signal.Refusal. Nothing has then changed, unless the edge has no room for a line. That alone stays closed until it has.
func (tx *Sender) Choose(choice signal.Choice) (Change, error) {
	if choice.Serial != 0 && choice.Serial <= tx.choice {
		return Unchanged, tx.holds.refusal
	}
	if err := tx.check(choice); err != nil {
		return Unchanged, err
	}
	change, booked := Changed, tx.openRate(tx.Lowered())
	if !slices.ContainsFunc(tx.streams, func(s stream) bool { return s.unseated() }) {
		tx.holds.freed = overload.Rate{}
	}
	for i := len(tx.streams); i < len(choice.Streams); i++ {
		tx.addLateLine(signal.Subscription{Stream: choice.Streams[i], Layer: media.MaxLayers - 1, After: item(choice.After, i, nil)})
		tx.streams[i].hold, tx.streams[i].withheld = awaitsPrice, tx.holds.withheld
		change, tx.progress.started = Outdated, false // a backup would not know that the line's indexes are in use
	}
	tx.choice = max(tx.choice, choice.Serial)
	for i := range tx.streams {
		s := &tx.streams[i]
		layer, wasPaused := item(choice.Layer, i, s.wanted), s.paused
		tx.want(s, item(choice.Pause, i, s.hidden), item(choice.Drop, i, s.dropped))
		// Someone is waiting for another layer, so a keyframe is asked for as soon as it is of use. A line that opens has the cached one.
		if layer != s.wanted && s.frames.Layer() != nil && !s.paused && !wasPaused {
			s.frames.Hurry()
		}
		s.wanted, s.height, s.muted = layer, item(choice.Height, i, s.height), item(choice.Mute, i, s.muted)
		s.restIfMuted()
		tx.progress.started = tx.progress.started && s.started()
	}
	if tx.progress.stopping {
		tx.stopLateLines()
	}
	tx.Follow()
	tx.bookLayers(booked)
	tx.openHeld(mono.Now())
	tx.demand.restate(tx.streams)
	return change, tx.holds.refusal
}

// item returns what a list of a choice says of a line, or else what holds so far.
func item[T any](list []T, line int, present T) T {
	if len(list) == 0 {
		return present
	}
	return list[line%len(list)]
}

// check returns why a choice does not fit the session.
func (tx *Sender) check(choice signal.Choice) error {
	lines, watched := max(len(choice.Streams), len(tx.streams)), 0
	for i := range tx.streams {
		if name := tx.streams[i].id.Stream; len(choice.Streams) > 0 && (i >= len(choice.Streams) || choice.Streams[i] != name) {
			return signal.Refuse(signal.BadRequest, "streams must begin with those that the session has, and its line %d has %s", i, name)
		}
	}
	if lines > len(tx.streams) && tx.lines.offer == nil {
		return signal.Refuse(signal.Forbidden, "the session can take no other stream: that needs a=%s in its offer, a token for several, and nodes of release 0.8.0 or later", sdp.Lines)
	}
	if lines > len(tx.streams) && choice.Lapsed {
		return signal.Refuse(signal.Unauthorized, "adding a stream needs the session's token, as Authorization: Bearer, and that may have expired 6 hours ago at most")
	}
	for i := len(tx.streams); i < lines; i++ {
		if err := tx.Terms().Streams.Allows(choice.Streams[i]); err != nil {
			return err
		}
		p := tx.shared.Source.Publication(media.StreamID{Broadcast: tx.lines.broadcast, Stream: choice.Streams[i]})
		if decoder := DecoderOf(tx.lines.offer, tx.lines.like(tx.lines.offer.Video, i)); p != nil && p.Codecs() != 0 && p.Codecs()&decoder.Codecs == 0 {
			return signal.Refuse(signal.UnsupportedCodec, "%s is sent as %v, which the offer does not have", choice.Streams[i], p.Codecs())
		}
	}
	for _, items := range []int{len(choice.Layer), len(choice.Height), len(choice.Mute), len(choice.Pause), len(choice.Drop), len(choice.After)} {
		if items > 1 && items != lines {
			return signal.Refuse(signal.BadRequest, "a list has %d items for %d streams", items, lines)
		}
	}
	for i := range lines {
		if !item(choice.Drop, i, i < len(tx.streams) && tx.streams[i].dropped) {
			watched++
		}
	}
	if watched == 0 || watched > signal.MaxStreams {
		return signal.Refuse(signal.BadRequest, "a session must have from 1 to %d streams that are not dropped", signal.MaxStreams)
	}
	return nil
}

func (s *stream) suspend(hidden, dropped bool) {
	s.hidden, s.dropped, s.paused = hidden, dropped, hidden || s.hold != unheld || s.withheld
	s.frames.Suspend(s.paused, dropped)
}

// suspended reports whether no video is to be sent on the line.
func (s *stream) suspended() bool { return s.paused || s.dropped }

// started reports whether the viewer lacks nothing that it needs to begin the line.
func (s *stream) started() bool { return s.opening.arrived || s.suspended() }

// quiesce lets go of a suspended line's frames, once they are too old to be repaired. It reports whether it has none.
func (s *stream) quiesce(now mono.Time) bool {
	if !s.suspended() || !s.video.Idle() || now.Sub(s.served) < repairedFor {
		return false
	}
	s.video.Forget()
	s.drift = drift{}
	return true
}

// top returns the rank of the highest of the layers that the viewer wants: no more than it has named, nor than it takes to fill its height.
func (s *stream) top(layers []*cache.Track) int {
	top := min(s.wanted, len(layers)-1)
	if enough := slices.IndexFunc(layers, func(layer *cache.Track) bool { return layer.Height() >= s.height }); s.height > 0 && enough >= 0 {
		return min(top, enough)
	}
	return top
}

// endsForCodec reports whether the session is to end because a stream has turned to a codec that its viewer lacks.
// One that takes some streams without the others goes on while any may have video. In any other, only the offer's own lines count.
func (tx *Sender) endsForCodec() bool {
	lacks, mayShow := false, false
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.listening && s.frames.LacksCodec() {
			lacks = lacks || !s.late || tx.lines.takesSome
		} else if p := s.frames.Publication(); !s.listening && !s.dropped && (p == nil || !p.SoundOnly()) {
			mayShow = true
		}
	}
	return lacks && (!tx.lines.takesSome || !mayShow)
}

// Lines returns how many the session has.
func (tx *Sender) Lines() int { return len(tx.streams) }

// Watched returns the streams that are not dropped.
func (tx *Sender) Watched() (streams []media.StreamID) {
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.dropped {
			streams = append(streams, s.id)
		}
	}
	return streams
}

// Connected reports whether Connect has been called.
func (tx *Sender) Connected() bool { return tx.shard != nil }
