// Package bwe fits what an edge sends to each viewer's link.
//
// An edge sends a viewer back-to-back trains of packets, and the link's bottleneck spreads each train out. So
// transport-cc feedback measures the link's capacity from the media alone, on a quiet link within a round trip of
// the join. Where jitter hides that, padding keeps the link busy until it shows. The capacity sets the budget for
// layers, and the pace at which the pacer expects the bottleneck's queue to drain; feedback corrects that queue.
// Policers and cross traffic do not show in a train, so a standing queue or heavy loss lowers the budget
// further, for a time that grows with every relapse, and then until a probe gets through.
//
// A Link is a state machine of one goroutine. It does no I/O, and allocates only
// when more trains are under way than ever before. Rates are in bit/s.
package bwe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// patience is how long a viewer is kept on the lowest layers for want of a measurement,
	// from its first packet. It is doubled if transport-cc was negotiated and may be on its way.
	patience = 500 * time.Millisecond
	// backlogLimit is how long media may take all that the pacer allows before that counts as congestion:
	// longer than a group, since on a snug link most of that goes on catching up after its keyframe.
	backlogLimit = 2500 * time.Millisecond
	// feedbackTimeout is the silence of transport-cc after which receiver reports steer.
	feedbackTimeout = 2 * time.Second
)

// Observer hears what feedback says of each train. The wait is how long its head was queued.
// It is negative if nothing was received, or if the link was still busy with the train before.
type Observer interface {
	Delivered(sentAt mono.Time, received, lost int, wait time.Duration)
}

// Link is what an edge knows of the path to one viewer. All that a clean link touches lies before the ledger's arrays.
type Link struct {
	Observer     Observer // may be nil
	transportCC  bool
	pacer        pacer
	retuneAt     mono.Time     // when the pace may change without news
	patientTill  mono.Time     // Never until the first packet
	feedbackAt   mono.Time     // the last transport-cc feedback; zero if none has come
	usualWait    time.Duration // of the oldest train, until feedback comes
	earlyReports uint8         // how many have set that outright
	roundTrip    time.Duration // without a queue
	mediaRate    int           // of the layers and sound last chosen
	lowestRate   int           // of those that it began on
	sentBytes    int
	roomyAt      mono.Time // when the layers last took under a third of the capacity
	snugSince    mono.Time // from when higher layers have just fitted; zero if they do not
	shortSince   mono.Time // from when those that play have not

	redundantRate  int           // of copies of the audio, which come on top of mediaRate
	smallHead      repair.Seq    // the first number of the latest train that began with a tiny packet
	longestTransit time.Duration // of any train since TakeLongestTransit

	delays   delays
	capacity capacity
	detector detector
	loss     lossMeter
	limit    limit
	probe    probe
	ledger   ledger
	reports  reports
}

// NewLink returns the link of a viewer that connects now. The seed spreads
// viewers' probes apart; transportCC says whether that feedback covers video.
func NewLink(now mono.Time, seed uint64, transportCC bool) *Link {
	return &Link{
		transportCC: transportCC, patientTill: mono.Never,
		pacer: newPacer(now), delays: delays{roughness: usualJitter / roughJitters}, limit: newLimit(seed), reports: reports{since: now},
		ledger: ledger{trains: make([]train, firstTrains)},
	}
}

// BeGentle keeps trains short, for a viewer whose socket may have a small buffer.
func (l *Link) BeGentle() { l.pacer.longest = gentleBurst }

// Sent records one train of datagrams that left back to back at now: their bytes,
// and how many of them carry transport-wide numbers, from first on.
func (l *Link) Sent(now mono.Time, first repair.Seq, packets, bytes int) {
	if packets > 0 && l.transportCC {
		l.ledger.add(train{sentAt: now, first: first, packets: int32(packets), bytes: int32(bytes)})
	}
	l.advance(now)
	l.pacer.spend(bytes)
	l.sentBytes, l.longestTransit = l.sentBytes+bytes, max(l.longestTransit, l.pacer.queue())
	if l.probe.rate > 0 {
		l.probe.owed -= float64(bytes)
		l.pacer.busySince = now // padding is no backlog
	}
	if l.feedbackAt == 0 {
		if !l.transportCC {
			l.patientTill = min(l.patientTill, now.Add(patience))
		} else if packets > 0 {
			l.patientTill = min(l.patientTill, now.Add(2*patience))
		}
		l.retuneAt = now
	}
	if now.Sub(l.pacer.busySince) > backlogLimit {
		capacity, _ := l.rate(now)
		if _, pace := l.limit.at(now); capacity < pace || !l.limit.unproven { // else it only puts off the probe
			l.impose(now, tooThin, capacity)
		}
	}
}

// SentSmallHead notes that the train from a number on began with a tiny packet, as H.264's parameter sets are.
// Taken for one of the mean size, it would make a thin link look up to a tenth slower than it is.
func (l *Link) SentSmallHead(first repair.Seq) { l.smallHead = first }

// TransportFeedback takes one RTCP transport-cc packet. It ignores anything else,
// and feedback on sound alone, which says nothing of the room for video.
func (l *Link) TransportFeedback(now mono.Time, packet []byte) {
	report, ok := parseFeedback(packet)
	if !ok || !l.transportCC || l.ledger.sent == 0 { // after a migration, the first may be on the last edge's packets
		return
	}
	if waited := l.ledger.waited(now); l.earlyReports < 2 { // after a migration, the first comes at any point of the viewer's period
		l.usualWait, l.earlyReports = max(l.usualWait, waited), l.earlyReports+1
	} else {
		l.usualWait += (min(waited, max(2*l.usualWait, leastOverdue)) - l.usualWait) / 8
	}
	l.feedbackAt = now
	before := l.delays.arrival
	l.ledger.settle(&report, func(t *result) { l.learn(now, t) })
	l.retune(now)
	if l.delays.arrival != before {
		l.followQueue(now)
	}
}

func (l *Link) learn(now mono.Time, t *result) {
	seen, wait := passage{result: t}, time.Duration(-1)
	if t.received > 0 {
		idle := t.sentAt >= l.delays.idleAt
		if seen = l.delays.observe(t, l.capacity.packetTime()); idle {
			wait = seen.queue
		}
		l.longestTransit = max(l.longestTransit, t.delay(t.latest)-seen.least)
		if t.first == l.smallHead && t.first != 0 {
			seen.head = 0
		}
		l.capacity.observe(&seen, &l.delays)
		if seen.overflowed() {
			l.pacer.fullAt = max(t.delay(t.latest)-seen.least, shallowestQueue)
		}
	}
	if l.pacer.depth.observe(t); t.received+t.lost < t.packets {
		l.capacity.interrupt()
	}
	l.loss.add(now, t.received+t.lost, t.lost)
	if l.Observer != nil && t.received+t.lost > 0 {
		l.Observer.Delivered(t.sentAt, int(t.received), int(t.lost), wait)
	}
	// The pacer itself keeps a queue on a jittery link.
	excess := seen.queue - l.delays.radioJitter()
	why, delivered := l.detector.observe(t, excess, l.limit.wary(now))
	if why == uncongested {
		why, delivered = l.probe.observe(t, excess)
	}
	if why != uncongested {
		l.impose(now, why, delivered)
	}
	if l.limit.outlived(now, seen.stalled) || l.probe.passed() {
		l.limit.lift(now)
		l.probe.end()
	}
}

// impose limits the link, and ends any probe. Only transport-cc can judge the next.
func (l *Link) impose(now mono.Time, why cause, delivered float64) {
	l.limit.impose(now, why, delivered)
	l.limit.unproven = l.limit.unproven || why != tooThin && now.Sub(l.feedbackAt) < feedbackTimeout
	l.probe.end()
	l.retuneAt = now
}

// ReceiverReport takes the report block of the viewer's main picture; rtt is zero
// if unknown. It steers only viewers that send no transport-cc feedback.
func (l *Link) ReceiverReport(now mono.Time, fractionLost uint8, rtt time.Duration) {
	l.ReportedLoss(now, fractionLost)
	why, delivered := l.reports.observe(now, l.sentBytes, float64(fractionLost)/256, rtt)
	if why != uncongested && now.Sub(l.feedbackAt) > feedbackTimeout {
		l.impose(now, why, delivered)
	}
}

// rate returns the link's capacity, and whether layers may rise on it.
func (l *Link) rate(now mono.Time) (rate float64, known bool) {
	switch {
	case l.capacity.rate > 0:
		return l.capacity.rate, true
	case now < l.patientTill:
		return min(max(openingGain*float64(l.lowestRate), openingRate), fastestOpening), false
	case l.feedbackAt != 0:
		// Only sound or the thinnest video has been sent. The next keyframe will tell.
		return openingRate, true
	}
	return maxRate, true // there will be no measurement, so it is fast until it shows otherwise
}

// timeFor returns how long rate takes to move bytes.
func timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) * 8e9 / rate)
}

// rateOf returns the bit/s of bytes in d, which must be positive.
func rateOf(bytes int, d time.Duration) float64 { return float64(bytes) * 8e9 / float64(d) }

// bytesIn returns the bytes that rate moves in d.
func bytesIn(d time.Duration, rate float64) float64 { return float64(d) * rate / 8e9 }

// Capacity returns the link's measured rate, or zero.
func (l *Link) Capacity() float64 { return l.capacity.rate }

// Assume gives a new link the rate that another edge has measured, until it has a measurement of its own.
func (l *Link) Assume(rate float64) { l.capacity.rate = rate }

// Unmeasured returns the rate that a link without transport-cc is taken to carry. It is zero for any other, or if that is too early to say.
func (l *Link) Unmeasured(now mono.Time) float64 {
	if l.capacity.rate > 0 || l.feedbackAt != 0 || now < l.patientTill {
		return 0
	}
	limit, _ := l.limit.at(now)
	return min(limit, maxRate)
}

// AssumeUnmeasured gives a new link what Unmeasured has returned at another edge, so that it does not wait for a measurement again.
func (l *Link) AssumeUnmeasured(now mono.Time, rate float64) {
	if rate == 0 {
		return
	}
	if l.patientTill = now; rate < maxRate {
		l.impose(now, tooThin, rate)
	}
}
