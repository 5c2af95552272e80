package viewer

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/retry"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// ownSSRC is the sender of a viewer's RTCP, as in Chromium when it sends no media.
	ownSSRC = 1
	// browserFeedback is Chromium's 17 transport-cc reports a second.
	browserFeedback = time.Second / 17
	// reportInterval is the time between receiver reports.
	reportInterval = time.Second
	// idleFeedback is the longest that a browser goes without RTCP of some kind.
	idleFeedback = 250 * time.Millisecond
	// copiesWithin is how close together the copies of a heartbeat come.
	copiesWithin = 10 * time.Millisecond
)

// session is a viewer's stay at one edge.
type session struct {
	viewer   *Viewer
	peer     *dial.Peer
	number   int
	grant    *dial.Grant
	edge     string // that granted it
	location string
	tracks   []receiveTrack // one for each of the viewer's lines, whether or not the session has it
	lines    lines
	bytes    uint64
	source   transport.Candidate // of the last packet that was not STUN
	sourceAt mono.Time           // when that last changed

	door           string // that granted it
	offerTook      time.Duration
	soughtAt       mono.Time // when the viewer began to ask for it
	granted        mono.Time
	startAt        mono.Time   // when it begins to connect
	tentative      *dial.Grant // nil once the viewer has chosen it over the session before
	unneeded       bool        // the session before had spoken again when this one connected
	overlaps       bool        // its offer said that the session before was still playing
	minBitrate     int
	connected      bool
	hadVideo       bool
	connectedAt    mono.Time
	failure        error
	played, beaten mono.Time // when the last RTP and RTCP packets came; the end of the handshake counts as RTCP
	watchdog       retry.Watchdog
	handOverAt     mono.Time // when to seek a successor; Never unless the edge is draining

	transportCC  uint8 // the extension's id; 0 if it was not negotiated
	playoutDelay uint8 // likewise, and 0 if nobody wants it
	interval     time.Duration
	feedbackAt   mono.Time // when transport-cc is next due
	reported     mono.Time // when the last receiver report left
	spoke        mono.Time // when any RTCP last left
	scratch      []byte
	missing      []uint16
	losses       losses
	arrivals     arrivals // last, since little of it is touched at a time
}

func newSession(now, startAt mono.Time, v *Viewer, asked offered, grant *dial.Grant) *session {
	s := &session{
		viewer: v, grant: grant, edge: grant.Node, location: grant.Location,
		door: asked.Door, offerTook: now.Sub(asked.At), soughtAt: cmp.Or(v.wait.since, asked.At), granted: now, startAt: startAt,
		tentative: grant, minBitrate: grant.MinBitrate, watchdog: retry.Watchdog{Stagger: grant.Stagger},
		handOverAt: mono.Never, interval: cmp.Or(v.config.FeedbackInterval, browserFeedback),
		overlaps: slices.ContainsFunc(asked.named, func(last media.Sighting) bool { return last.Age == media.StillPlaying }),
		tracks:   make([]receiveTrack, len(v.config.Offer.lines)), lines: asked.lines,
	}
	v.wishing.mayAdd, v.wishing.only = v.wishing.mayAdd || grant.Answer.LateBase != 0, grant.Only
	for i, offered := range v.config.Offer.lines {
		t := &s.tracks[i]
		*t = receiveTrack{session: s, line: i, stream: i % v.config.Target.streams, audio: offered.Audio}
	}
	// Some servers reorder the lines, so they are matched by kind.
	for _, line := range grant.Answer.Lines {
		for i := range s.tracks {
			if t := &s.tracks[i]; t.audio == line.Audio && !t.answered && slices.Contains(s.lines.streams, t.stream) {
				t.answer(line)
				break
			}
		}
		s.transportCC = cmp.Or(s.transportCC, line.Extension(dial.TransportCCURI))
		if v.config.PlayoutDelay != nil {
			s.playoutDelay = cmp.Or(s.playoutDelay, line.Extension(dial.PlayoutDelayURI))
		}
	}
	s.peer = dial.NewPeer(startAt, asked.local, grant.Answer, v.config.Options, v.driver.Wire(s.edge, s), s)
	return s
}

// presentEdge returns the edge that holds the session: the one that granted it, or a backup to which it has migrated.
func (s *session) presentEdge() string {
	path, _ := s.peer.Path()
	return s.grant.EdgeAt(path)
}

// Receive implements dial.Receiver.
func (s *session) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	if transport.Classify(datagram) != transport.KindSTUN {
		if from != s.source { // a migration to an earlier edge changes the source, and not the path
			s.source, s.sourceAt, s.watchdog.Pictureless = from, now, s.hadVideo
		}
		s.peer.Receive(now, from, datagram)
		return
	}
	before, _ := s.peer.Path()
	s.peer.Receive(now, from, datagram)
	if path, _ := s.peer.Path(); path != before && s.connected { // the session has migrated, and its silence counts anew
		s.watchdog.Pictureless, s.beaten = s.hadVideo, now
	}
}

// Connected implements dial.Handler.
func (s *session) Connected(now mono.Time) {
	if s.tentative != nil && !s.viewer.choose(now, s) {
		return
	}
	s.connected, s.beaten, s.connectedAt = true, now, now
	s.feedbackAt = now // its beat begins here, or all the viewers of a process would report at the same instant
	s.viewer.stumbles, s.viewer.config.Patient = 0, true
	s.viewer.observer.Connected(now)
}

// Failed implements dial.Handler.
func (s *session) Failed(_ mono.Time, err error) { s.failure = err }

// RTP implements dial.Handler.
func (s *session) RTP(now mono.Time, header *rtp.Header, payload []byte) {
	if !s.connected {
		return
	}
	s.played = now
	s.watchdog.Count(now, 1)
	s.bytes += uint64(len(payload))
	if number := header.GetExtension(s.transportCC); s.transportCC != 0 && len(number) >= 2 {
		s.noteArrival(now, header.SSRC, binary.BigEndian.Uint16(number))
	}
	for i := range s.tracks {
		if t := &s.tracks[i]; t.source.SSRC == header.SSRC {
			if !t.audio {
				s.hadVideo, s.watchdog.Pictureless = true, false
			}
			t.receive(now, header, payload)
			return
		} else if t.source.RTX == header.SSRC {
			t.receiveRepair(now, header, payload)
			return
		}
	}
	for i := range s.tracks {
		if s.tracks[i].adopt(now, header, payload) {
			return
		}
	}
}

// RTCP implements dial.Handler.
func (s *session) RTCP(now mono.Time, compound []byte) {
	// An edge that misses our feedback sends heartbeats in copies between its media, and soon falls silent.
	// A burst of loss can take a second of sparse feedback, so we answer those, which a browser cannot.
	if now.Sub(s.beaten) < copiesWithin && now.Sub(s.played) < idleFeedback && now.Sub(s.spoke) > copiesWithin && s.edge != "" && !s.viewer.config.Options.Browser {
		s.sendReport(now)
	}
	s.beaten = now
	// A compound that cannot be read is still a sign of life. rtcp.Unmarshal would allocate for every packet in it.
	for header := (rtcp.Header{}); header.Unmarshal(compound) == nil; {
		size := min(4*(int(header.Length)+1), len(compound))
		var report rtcp.SenderReport
		if header.Type == rtcp.TypeSenderReport && report.Unmarshal(compound[:size]) == nil {
			s.noteSenderReport(now, &report)
			s.readNews(now, &report)
		}
		compound = compound[size:]
	}
}

func (s *session) noteSenderReport(now mono.Time, report *rtcp.SenderReport) {
	for i := range s.tracks {
		t := &s.tracks[i]
		if t.source.SSRC != report.SSRC {
			continue
		}
		if t.reported.ntp, t.reported.timestamp = report.NTPTime, report.RTPTime; t.audio {
			t.noteClock(report)
		}
		if t.assembler != nil {
			t.assembler.SenderReport(now, report.NTPTime)
		}
	}
}

func (s *session) tick(now mono.Time) mono.Time {
	if now < s.startAt {
		return s.startAt
	}
	next := s.peer.Tick(now)
	if !s.connected {
		return next
	}
	for i := range s.tracks {
		next = min(next, s.tracks[i].tick(now))
	}
	if s.arrivals.pending() {
		if now >= s.feedbackAt {
			s.sendArrivals(now)
		} else {
			next = min(next, s.feedbackAt)
		}
	}
	if now >= s.reportAt() {
		s.sendReport(now)
	}
	return min(next, s.reportAt())
}

func (s *session) noteArrival(now mono.Time, ssrc uint32, number uint16) {
	if s.arrivals.full(number) {
		s.sendArrivals(now)
	}
	if !s.arrivals.pending() && s.feedbackAt <= now {
		// Keep to the beat, as a browser's timer does, so that reports do not follow the server's bursts.
		s.feedbackAt = now.Add(s.interval - now.Sub(s.feedbackAt)%s.interval)
	}
	s.arrivals.add(now, ssrc, number)
	s.losses.note(now, number)
}

func (s *session) sendArrivals(now mono.Time) {
	s.scratch = s.arrivals.appendReport(s.scratch[:0])
	s.flush(now)
}

func (s *session) reportAt() mono.Time {
	return min(s.reported.Add(reportInterval), s.spoke.Add(max(idleFeedback, 2*s.interval)))
}

func (s *session) sendReport(now mono.Time) {
	report := rtcp.ReceiverReport{SSRC: ownSSRC}
	for i := range s.tracks {
		if t := &s.tracks[i]; t.assembler != nil {
			if block, ok := t.assembler.Report(now, t.source.SSRC); ok {
				report.Reports = append(report.Reports, block)
			}
		}
	}
	s.reported = now
	s.send(now, &report)
}

func (s *session) send(now mono.Time, packet rtcp.Packet) {
	if encoded, err := packet.Marshal(); err == nil {
		s.scratch = append(s.scratch[:0], encoded...)
		s.flush(now)
	}
}

// flush sends the RTCP packet that is in the scratch buffer.
func (s *session) flush(now mono.Time) {
	const trailer = 4 + 16 // SRTCP's index and tag
	s.scratch, s.spoke = slices.Grow(s.scratch, trailer), now
	s.peer.WriteRTCP(s.scratch)
}

// pictures yields the video tracks on which packets have come. The session may be nil.
func (s *session) pictures() iter.Seq[*receiveTrack] {
	return func(yield func(*receiveTrack) bool) {
		for i := 0; s != nil && i < len(s.tracks); i++ {
			if t := &s.tracks[i]; !t.audio && t.assembler != nil && !yield(t) {
				return
			}
		}
	}
}

// count adds the session's figures to stats.
func (s *session) count(stats *Stats) {
	stats.Bytes += s.bytes
	for i := range s.tracks {
		s.tracks[i].count(stats)
	}
}
