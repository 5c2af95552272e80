package check

import (
	"slices"
	"time"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

const (
	// settleTime is how long after its join or move a viewer may take to catch up and reach its layer.
	settleTime = 10 * record.Second
	// searchTime is how long a viewer with a picture can go without asking and still be looking for an edge.
	searchTime = 2 * record.Second
	// maxFlaws, of each kind and place, and maxRefusals bound one viewer's record, however badly the server behaves.
	maxFlaws    = 3
	maxRefusals = 32
	// singleRefusals of a session are kept one by one, and later ones in runs.
	singleRefusals = 16
	// The manual says that a datagram counts against --max-mbit with datagramHeaders more bytes, and as leastDatagram bytes at least.
	datagramHeaders, leastDatagram = 48, 600
	// longAgo stands for a moment that has not happened in this run.
	longAgo = -record.Never
)

// Viewer takes down what happens to one viewer. Any goroutine may call its
// methods. Those that take frames allocate nothing while the frames are sound.
type Viewer struct {
	linkDelay time.Duration
	condensed bool
	recorder  *Recorder // its lock guards all below
	group     *record.GroupTally

	account   record.Viewer
	pictures  []picture // one for each line
	wires     []wire    // at a witness, one for each session and line
	cuts      cuts      // at a witness
	doors     []string  // those that it has an HTTPS connection to
	door      string    // the last that it called
	lostSetUp []record.Span
	left      bool

	lastRequest record.Millis
	lastFrame   record.Millis
	lastNACK    record.Millis
	settledAt   record.Millis
	refused     bool // no request has followed the last refusal
	lossy       bool // its link has dropped something
}

func newViewer(now time.Time, p Profile, d *Recorder) *Viewer {
	v := &Viewer{
		linkDelay: p.LinkDelay, condensed: p.Condensed, recorder: d, group: d.tally.Group(p.Group),
		account:  record.Viewer{ID: p.ID, Group: p.Group, Witness: p.Witness, LinkRate: p.LinkRate, LinkVaries: p.LinkVaries, TCP: p.OverTCP, NeverAsks: p.NeverAsks},
		pictures: make([]picture, len(p.Streams)), lastFrame: longAgo, lastNACK: longAgo,
	}
	v.account.From = v.clock(now)
	for line, want := range p.Streams {
		v.pictures[line].lostAt = longAgo
		v.pictures[line].video.tag = synth.TagOf(want.Stream)
		v.pictures[line].audio.tag = synth.TagOf(want.Stream)
		v.account.Lines = append(v.account.Lines, record.Line{Stream: want.Stream, Layer: want.Layer - want.Spared, Spared: want.Spared, Paused: want.Paused})
	}
	v.beginSearch(v.account.From)
	return v
}

// Touches returns the memory beyond the Viewer itself that each frame touches, for
// a caller that wants to fetch it ahead. Only the goroutine that passes on frames may call it.
func (v *Viewer) Touches() ([]picture, []record.Line) { return v.pictures, v.account.Lines } //nolint:revive // it is not to be read

// Asking notes a request for a session, at joining or at a move.
func (v *Viewer) Asking(now time.Time) {
	v.update(now, func(at record.Millis) {
		gaveUpSearch := v.lastFrame > v.lastRequest && at-v.lastRequest > searchTime
		if v.session().Admitted != record.Never || gaveUpSearch {
			v.beginSearch(at)
		} else if v.refused {
			v.session().Retried = at
		}
		v.lastRequest, v.refused = at, false
		v.recorder.tally.Offers.Add(at, 1)
	})
}

// Waited notes how long the viewer waited for the broadcast before its first request, and how often it looked.
func (v *Viewer) Waited(now time.Time, d time.Duration, looks int) {
	v.update(now, func(record.Millis) { v.account.Waited, v.account.Looks = record.ToMillis(d), looks })
}

// Request is an offer that a viewer has sent.
type Request struct {
	At   time.Time
	Door string // its URL
}

// Refused notes the refusal of a request, with its stated reason and limit.
func (v *Viewer) Refused(now time.Time, request Request, reason, limit string) {
	v.update(now, func(at record.Millis) {
		s := v.session()
		n := len(s.Refusals)
		if n < singleRefusals || (n < maxRefusals && (s.Refusals[n-1].Reason != reason || s.Refusals[n-1].Limit != limit)) {
			s.Refusals = append(s.Refusals, record.Refusal{Span: record.Span{From: at}, Door: request.Door, Reason: reason, Limit: limit})
		}
		last := &s.Refusals[len(s.Refusals)-1]
		last.To, last.Took = at, max(last.Took, at-v.clock(request.At))
		last.Count++
		v.refused = true
	})
}

// Failed notes a request or a handshake that came to nothing, with no reason given.
func (v *Viewer) Failed(now time.Time, err error) {
	v.update(now, func(record.Millis) { v.session().Error = err.Error() })
}

// Admitted notes an answer that the viewer goes on to use, and returns the session's number.
func (v *Viewer) Admitted(now time.Time, edge string, notLive []string) (session int) {
	v.update(now, func(at record.Millis) {
		if v.session().Admitted != record.Never {
			v.beginSearch(v.lastRequest)
		}
		s := v.session()
		s.Admitted, s.Edge, s.NotLive = at, edge, slices.Clone(notLive)
		v.settledAt = at + settleTime
		session = len(v.account.Sessions) - 1
	})
	return session
}

// BackedUp notes the backups that the answer lists for the latest session.
func (v *Viewer) BackedUp(now time.Time, backups []string) {
	v.update(now, func(record.Millis) { v.session().Backups = backups })
}

// Migrated notes that the viewer's session has gone on at another edge. That is judged as a new session, whose number it returns.
func (v *Viewer) Migrated(now time.Time, edge string) (session int) {
	v.update(now, func(at record.Millis) {
		v.account.Sessions = append(v.account.Sessions, record.Session{Asked: at, Admitted: at, Connected: at, Edge: edge, Migrated: true})
		v.settledAt, session = at+settleTime, len(v.account.Sessions)-1
	})
	return session
}

// Carried notes a datagram of the given payload size that an edge sent to the viewer, whether or not the viewer's link lost it.
func (v *Viewer) Carried(now time.Time, edge string, size int) { v.CarriedTrain(now, edge, size, 1) }

// CarriedTrain is Carried for several datagrams of one size.
func (v *Viewer) CarriedTrain(now time.Time, edge string, size, count int) {
	v.update(now, func(at record.Millis) {
		v.recorder.tally.Traffic.Add(edge, at, int64(count*max(size+datagramHeaders, leastDatagram)))
	})
}

// playing returns the number of the latest session that the viewer was admitted to.
func (v *Viewer) playing() int {
	if v.session().Admitted == record.Never {
		return len(v.account.Sessions) - 2
	}
	return len(v.account.Sessions) - 1
}

// NACKed notes that the viewer asked for packets again. It counts against the
// server only at a witness whose link has lost nothing, and that is not getting over a cut.
func (v *Viewer) NACKed(now time.Time, packets int) {
	v.update(now, func(at record.Millis) {
		v.lastNACK = at
		if !v.account.Witness || v.lossy || v.cuts.touched(v.playing(), at-repairsAfterCut) {
			return
		}
		if v.account.NACKed == 0 {
			v.account.FirstNACK = at
		}
		v.account.NACKed += packets
		v.recorder.tally.NACKed.Add(at, int64(packets))
	})
}

// AskedKeyframe notes that the viewer sent a PLI or a FIR.
func (v *Viewer) AskedKeyframe(now time.Time) {
	v.update(now, func(at record.Millis) { v.recorder.tally.Asked.Add(at, 1) })
}

// Leave ends the viewer's record, with the UDP payload and the datagrams that it received in all.
func (v *Viewer) Leave(now time.Time, wireBytes, wirePackets int64) {
	v.update(now, func(at record.Millis) {
		v.group.WireBytes += wireBytes
		v.group.WirePackets += wirePackets
		v.close(at)
	})
}

// update runs change under the viewer's lock, unless the viewer has left.
func (v *Viewer) update(now time.Time, change func(at record.Millis)) {
	at := v.clock(now)
	v.recorder.mu.Lock()
	defer v.recorder.mu.Unlock()
	if !v.left {
		change(at)
	}
}

func (v *Viewer) clock(t time.Time) record.Millis { return record.ToMillis(t.Sub(v.recorder.start)) }

func (v *Viewer) session() *record.Session { return &v.account.Sessions[len(v.account.Sessions)-1] }

func (v *Viewer) beginSearch(at record.Millis) {
	v.account.Sessions = append(v.account.Sessions, record.Session{Asked: at, Admitted: record.Never})
	v.lastRequest, v.settledAt = at, at+settleTime
}

func (v *Viewer) flaw(f record.Flaw) {
	v.account.FlawCount++
	alike := 0
	for i := range v.account.Flaws {
		if kept := &v.account.Flaws[i]; kept.Kind == f.Kind && kept.Wire == f.Wire {
			if alike++; alike == maxFlaws {
				kept.More++
				return
			}
		}
	}
	v.account.Flaws = append(v.account.Flaws, f)
}

func (v *Viewer) close(at record.Millis) {
	if v.left {
		return
	}
	v.left, v.account.To = true, at
	for line := range v.pictures {
		v.closePicture(at, line)
	}
	v.pictures, v.wires, v.cuts = nil, nil, cuts{}
}
