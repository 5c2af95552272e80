package sender

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/media/codec/vp8"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/lab/link"
)

const (
	ms = time.Millisecond
	// A sitting's link changes at sittingChange or in the 2 s after, and what the viewer sees counts from sittingWarmUp.
	sittingWarmUp, sittingChange, sittingLength = 6 * time.Second, 8 * time.Second, 30 * time.Second
)

// camera describes a sender as the lab makes them: a keyframe of eight deltas every 2 s, or only when asked.
type camera struct {
	fps       int
	rates     []int
	onlyAsked bool
	keyRatio  float64 // if not eight
	groups    []int   // the seconds between its own keyframes, in turn, if not two
	crowded   bool    // other viewers ask for keyframes all the time
	stormed   bool    // they do so too, and each answer comes on top of its periodic keyframes
	preamble  bool    // its keyframes begin with a tiny packet, as in H.264
	deaf      bool    // it ignores requests
	sound     int     // bit/s; only the first cameras of a sitting may have any
	uplink    link.Settings
}

// cycle returns the seconds after which its keyframes repeat.
func (c camera) cycle() (seconds int) {
	for _, group := range c.groups {
		seconds += group
	}
	return cmp.Or(seconds, 2)
}

// periodic reports whether a frame is a keyframe unasked.
func (c camera) periodic(frame int) bool {
	frame %= c.cycle() * c.fps
	for i := 0; frame > 0 && i < len(c.groups); i++ {
		frame -= c.groups[i] * c.fps
	}
	return frame == 0 && !c.onlyAsked
}

// sitting is one viewer's circumstances.
type sitting struct {
	cameras     []camera
	link, later link.Settings // later is zero if the link does not change
	reportEvery time.Duration // between transport-cc reports
	earlier     time.Duration // whole seconds for which the senders and the viewer have been there before the start
	length      time.Duration // if not sittingLength
	tick        time.Duration // if not 25 ms
	stop        time.Duration // for so long in every 1.5 s, the edge stands still
	busy        busyEdge      // zero if the edge's ticks are on time
	shared      time.Duration // for so long after the join, an old session fills the link too
	skimming    bool          // most reports go unread while the link is roomy
	silent      bool          // it never asks for a keyframe
	browser     bool          // it offers the playout delay
}

// seen is what a viewer saw of its pictures, and heard of its edge.
type seen struct {
	behind, gap, silence time.Duration // the worst
	frames               int
	late, drifts         int   // frames that came 1 s late, and the times that this befell a moving picture
	stalls               int   // of over 3 s
	bytes                int   // that the edge sent
	overflowed           int64 // packets that found the link's queue full, from the start
	skips                int   // likewise from the start, a joiner's leap from the cached frames aside
}

func (s *seen) add(o seen) {
	s.behind, s.gap, s.silence = max(s.behind, o.behind), max(s.gap, o.gap), max(s.silence, o.silence)
	s.frames, s.late, s.drifts = s.frames+o.frames, s.late+o.late, s.drifts+o.drifts
	s.stalls, s.bytes = s.stalls+o.stalls, s.bytes+o.bytes
	s.overflowed, s.skips = s.overflowed+o.overflowed, s.skips+o.skips
}

// theatre plays a sitting in virtual time: senders, an edge's viewer, a link, and a receiver that behaves as browsers do.
type theatre struct {
	seen
	now, began       mono.Time
	delay            time.Duration
	random           *rand.Rand
	edge             *testEdge
	v                *Sender
	screens          []*screen
	down, up         lane
	recorder         *twcc.Recorder
	tick             time.Duration
	joinedAt         mono.Time
	sends            int
	skimming, silent bool
	reports, unread  int
	skipUntil        mono.Time
	coded            []byte // scratch

	heardAt, answeredAt mono.Time // the latest packets that reached the viewer, and the edge
}

// screen is one stream, at its sender and at the viewer.
type screen struct {
	camera
	id               media.StreamID
	frame            int
	wanted, late     bool
	gate             mono.Time
	assembler        *assemble.Assembler
	shownAt, askedAt mono.Time
	openedAt         mono.Time // when the first frame was shown
	filmedAt         mono.Time // of the latest frame shown
	toEdge           link.Model
	filmed           []filmed // on their way to the edge, in order of arrival
	playback         playback
	fixed            playback // of a player that keeps to playoutBuffer, whatever it is asked
}

type filmed struct {
	*media.Frame
	arrival mono.Time
}

// runs sums up so many seeds.
func (s sitting) runs(seeds uint64) (all seen) {
	for seed := range seeds {
		all.add(s.run(seed))
	}
	return all
}

func (s sitting) run(seed uint64) seen { return s.play(seed, nil).seen }

func (s sitting) play(seed uint64, watch func(*theatre)) *theatre {
	r := &theatre{
		tick: cmp.Or(s.tick, 25*ms), skimming: s.skimming, silent: s.silent,
		now: mono.Start.Add(-s.earlier), began: mono.Start.Add(-s.earlier), delay: s.link.Delay, random: rand.New(rand.NewPCG(seed, 0)), recorder: twcc.NewRecorder(1),
		down: lane{model: link.NewModel(s.link, link.Down, seed)}, up: lane{model: link.NewModel(s.link, link.Up, seed)},
	}
	r.open(s.cameras, s.browser, seed)
	join := r.now.Add(time.Duration(r.random.IntN(2000)) * ms)
	change := mono.Start.Add(sittingChange + time.Duration(r.random.IntN(2000))*ms)
	if s.length > 0 {
		join = join.Add(time.Duration(s.cameras[0].cycle()) * time.Second) // the cached group is of any age
	}
	r.joinedAt = join
	for tickAt, reportAt := join, join; r.now.Sub(mono.Start) < cmp.Or(s.length, sittingLength); r.now = r.now.Add(ms) {
		if watch != nil {
			watch(r)
		}
		if r.now == change && s.later.Delay != 0 {
			r.down.model.Set(s.later)
			r.up.model.Set(s.later)
		}
		if since := r.now.Sub(join); since >= -time.Second && since < s.shared && s.shared > 0 && since%(time.Duration(media.MaxPayload*8*int64(time.Second)/int64(s.link.Rate)).Truncate(ms)+ms) == 0 {
			r.down.model.Send(r.now, media.MaxPayload)
		}
		r.film()
		if r.now.Sub(r.began)%(1500*ms) >= s.stop {
			r.up.deliver(r.now, r.hear)
			if r.now >= tickAt {
				tickAt = r.serve().Add(s.busy.nextLag(r))
			}
		}
		r.down.deliver(r.now, r.receive)
		r.ask()
		if r.now >= reportAt {
			reportAt = r.now.Add(max(s.reportEvery, 60*ms))
			for _, report := range r.recorder.BuildFeedbackPacket() {
				r.say(report)
			}
		}
	}
	for _, s := range r.screens {
		r.noteGap(s)
		s.playback.stop(r.now)
	}
	r.overflowed = r.down.model.Counters().Overflowed
	return r
}

func (r *theatre) open(cameras []camera, browser bool, seed uint64) {
	r.edge = newEdge()
	r.edge.spare = r.edge.shared.Decided().Spare
	r.edge.shared.Decided().Tick, r.edge.shared.Decided().Pad = r.tick, r.tick >= 45*ms // as on an edge that is half busy
	r.edge.Attach(r)
	var names []string
	picture := trialLine
	if browser {
		picture.Extensions = []string{dial.TransportCCURI, playoutDelayURI}
	}
	lines := slices.Repeat([]dial.Line{picture}, len(cameras))
	for i, c := range cameras {
		s := &screen{camera: c, id: media.StreamID{Broadcast: game.Broadcast, Stream: fmt.Sprint(i)}, frame: r.random.IntN(c.cycle() * c.fps), wanted: true}
		s.playback.buffer, s.fixed.buffer = playoutBuffer, playoutBuffer
		s.assembler = assemble.New(assemble.Config{
			Codec: media.VP8, Patience: 700 * ms, Persistence: min(12*r.delay, 1500*ms), AwaitStart: true, Deliver: func(_ mono.Time, f *assemble.Frame) { r.show(s, f) },
		})
		if s.toEdge = link.NewModel(c.uplink, link.Up, seed+1); c.sound > 0 {
			lines = append(lines, dial.Line{Audio: true, Formats: redLine.Formats, Extensions: trialLine.Extensions})
		}
		r.screens, names = append(r.screens, s), append(names, s.id.Stream)
		r.edge.Begin(s.id)
	}
	offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer(lines)))
	r.v = newSender(r.edge, request(names...), offered)
	r.v.shard, r.v.link = new(Shard), bwe.NewLink(r.now, seed, true)
	for i := range r.v.streams {
		r.v.streams[i].wanted = len(cameras[i].rates) - 1
	}
}

func (r *theatre) FedAt() mono.Time { return r.now }

func (r *theatre) Subscribe(media.StreamID) {}

func (r *theatre) LackedSince(media.StreamID) (mono.Time, bool) { return 0, false }

func (r *theatre) RequestKeyframe(id media.StreamID, _ media.TrackID) {
	for _, s := range r.screens {
		s.wanted = s.wanted || s.id == id && !s.deaf
	}
}

// film adds the frames that are due. Each carries the time, after its VP8 header.
func (r *theatre) film() {
	const window = 2250 * ms
	elapsed := r.now.Sub(r.began)
	for _, s := range r.screens {
		for ; len(s.filmed) > 0 && s.filmed[0].arrival <= r.now; s.filmed = s.filmed[1:] {
			r.edge.Frame(r.now, s.id, s.filmed[0].Frame)
		}
		if s.sound > 0 && elapsed%(20*ms) == 0 {
			r.upload(s, &media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Position: media.Ticks(elapsed), Payloads: [][]byte{make([]byte, s.sound/400)}})
		}
		if elapsed*time.Duration(s.fps)%time.Second >= time.Duration(s.fps)*ms {
			continue
		}
		keyRatio, group := cmp.Or(s.keyRatio, 8), 2
		if s.crowded {
			group = s.cycle() // as in the lab, the keyframes that it is asked for come on top of its rate
		}
		key, deltas := s.periodic(s.frame), 0.7+0.6*r.random.Float64()
		if (s.wanted || s.crowded || s.stormed) && r.now >= s.gate {
			key, s.gate = true, r.now.Add(window)
		}
		if s.crowded && s.periodic(s.frame) {
			s.gate = max(s.gate, r.now.Add(2050*ms)) // the gate counts it as an answer
		}
		head := binary.BigEndian.AppendUint64([]byte{1, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0}, uint64(r.now))
		if s.frame++; key {
			head[0], deltas, s.wanted = 0, keyRatio, false
		}
		for layer, rate := range s.rates {
			size := int(deltas * float64(rate/8*group) / (float64(group*s.fps-1) + keyRatio))
			r.coded = slices.Grow(append(append(r.coded[:0], head...), byte(layer)), size)
			payloads := vp8.Format{}.Pack(r.coded[:len(head)+size], media.MaxPayload)
			if key && s.preamble {
				const startBit = 0x10
				payloads[0][0] &^= startBit
				payloads = append(vp8.Format{}.Pack(r.coded[:len(head)+1], media.MaxPayload), payloads...)
			}
			r.upload(s, &media.Frame{
				Track: media.TrackID(layer), Codec: media.VP8, Key: key, Width: 320 << layer, Height: 180 << layer,
				Position: media.Ticks(elapsed), Payloads: payloads, Preamble: key && s.preamble,
			})
		}
	}
}

// upload sends a frame over its camera's uplink, on which a lost packet takes another round trip.
func (r *theatre) upload(s *screen, f *media.Frame) {
	if s.uplink.Delay == 0 {
		r.edge.Frame(r.now, s.id, f)
		return
	}
	var whole mono.Time
	for _, payload := range f.Payloads {
		const headers = 40
		var waited time.Duration
		arrival, copies := s.toEdge.Send(r.now, len(payload)+headers)
		for ; copies == 0 && waited < time.Second; waited += 2*s.uplink.Delay + s.uplink.Jitter {
			arrival, copies = s.toEdge.Send(r.now, len(payload)+headers)
		}
		whole = max(whole, arrival.Add(waited))
	}
	for _, earlier := range s.filmed {
		if earlier.Track == f.Track {
			whole = max(whole, earlier.arrival)
		}
	}
	at, _ := slices.BinarySearchFunc(s.filmed, whole+1, func(other filmed, t mono.Time) int { return cmp.Compare(other.arrival, t) })
	s.filmed = slices.Insert(s.filmed, at, filmed{f, whole})
}

func (r *theatre) serve() (next mono.Time) {
	r.v.Follow()
	if r.v.PlanDue(r.now, false) {
		r.v.Plan(r.now, Limits{})
	}
	before := r.bytes
	r.v.gather(r.now)
	if r.v.send(r.now, r); r.bytes > before {
		r.sends++
	}
	r.v.Report(r.now, r)
	interval, _ := r.v.nextTick(r.now, r.tick)
	return r.now.Add(interval)
}

func (r *theatre) Heard() mono.Time            { return r.answeredAt }
func (r *theatre) SkipReports(until mono.Time) { r.skipUntil = until }
func (r *theatre) MayRepair(mono.Time) bool    { return true }
func (r *theatre) WriteRTCP(compound []byte)   { r.SendRTP(bytes.Clone(compound)) }

func (r *theatre) WriteRTP(packets []gcm.Packet) {
	for _, p := range packets {
		r.SendRTP(p.AppendPlain(nil))
	}
}

func (r *theatre) SendRTP(packet []byte) {
	r.bytes += len(packet)
	r.down.send(r.now, packet)
}

func (r *theatre) hear(packet []byte) {
	var header rtcp.Header
	if header.Unmarshal(packet) == nil {
		r.answeredAt = r.now
		if header.Count == rtcp.FormatTCC {
			if r.reports++; r.skimming && r.now < r.skipUntil {
				r.unread++
				return
			}
		}
		r.v.feedback(r.now, r, header, packet)
	}
}

func (r *theatre) warm() bool { return r.now.Sub(mono.Start) >= sittingWarmUp }

func (r *theatre) receive(raw []byte) {
	if r.warm() {
		r.silence = max(r.silence, r.now.Sub(r.heardAt))
	}
	r.heardAt = r.now
	var p rtp.Packet
	if transport.Classify(raw) != transport.KindRTP || p.Unmarshal(raw) != nil {
		return
	}
	r.recorder.Record(p.SSRC, binary.BigEndian.Uint16(p.GetExtension(trialOffer.Video[0].TransportCC)), r.now.Sub(0).Microseconds())
	for i, s := range r.screens {
		switch line := &r.v.streams[i].video; p.SSRC {
		case line.SSRC:
			s.assembler.Push(r.now, &p.Header, p.Payload)
		case line.RTXSSRC:
			s.assembler.PushRTX(r.now, &p.Header, p.Payload)
		default:
			continue
		}
		if asked := new(rtp.PlayoutDelayExtension); asked.Unmarshal(p.GetExtension(2)) == nil {
			s.playback.buffer = time.Duration(asked.MinDelay) * 10 * ms
		}
	}
}

func (r *theatre) ask() {
	for i, s := range r.screens {
		ssrc := r.v.streams[i].video.SSRC
		if missing, _ := s.assembler.Poll(r.now, nil); len(missing) > 0 {
			r.say(&rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(missing)})
		}
		if s.assembler.NeedsKey() && !r.silent && r.now.Sub(s.askedAt) >= 200*ms {
			s.askedAt = r.now
			r.say(&rtcp.PictureLossIndication{MediaSSRC: ssrc})
		}
	}
}

func (r *theatre) say(packet rtcp.Packet) { r.up.send(r.now, testkit.Must(packet.Marshal())) }

func (r *theatre) show(s *screen, f *assemble.Frame) {
	const timeAt = 11
	filmedAt := mono.Time(binary.BigEndian.Uint64(f.Payloads[0][timeAt:]))
	if s.openedAt = cmp.Or(s.openedAt, r.now); s.filmedAt > s.openedAt && filmedAt.Sub(s.filmedAt) > time.Second/time.Duration(s.fps)+ms {
		r.skips++
	}
	s.playback.show(r.now, filmedAt, int(f.Payloads[0][timeAt+8]), r.delay, r.joinedAt)
	s.fixed.show(r.now, filmedAt, 0, r.delay, r.joinedAt)
	if s.filmedAt = filmedAt; r.warm() {
		behind := r.now.Sub(filmedAt)
		r.frames, r.behind = r.frames+1, max(r.behind, behind)
		late := behind-r.delay >= time.Second
		if late && !s.late && r.now.Sub(s.shownAt) < 400*ms {
			r.drifts++
		}
		if s.late = late; late {
			r.late++
		}
		r.noteGap(s)
	}
	s.shownAt = r.now
}

func (r *theatre) noteGap(s *screen) {
	gap := r.now.Sub(max(s.shownAt, mono.Start))
	if r.gap = max(r.gap, gap); gap > 3*time.Second {
		r.stalls++
	}
}
