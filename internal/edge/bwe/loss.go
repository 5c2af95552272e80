package bwe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// The share of lost packets is taken over about lossWindowPackets, and over leastLossPackets on a link that has carried fewer.
	lossWindowPackets, leastLossPackets = 2048, 1024
	// lossMemory is how long after its last loss a link counts as clean again.
	lossMemory = 20 * time.Second
	// reportPackets is the weight of one receiver report, which states only a share.
	reportPackets = 256
)

// lossMeter measures how much a link loses in the long run. The detector's figure follows congestion, and forgets within a second.
type lossMeter struct {
	packets, lost float32
	lostAt        mono.Time // the latest loss; zero if there has been none

	untakenPackets, untakenLost int32 // see TakeReported
}

func (m *lossMeter) add(now mono.Time, packets, lost int32) {
	m.untakenPackets, m.untakenLost = m.untakenPackets+packets, m.untakenLost+lost
	if lost > 0 {
		if now.Sub(m.lostAt) > lossMemory {
			m.lost = 0
		}
		m.lost, m.lostAt = m.lost+float32(lost), now
	}
	if m.packets += float32(packets); m.packets > lossWindowPackets {
		m.packets, m.lost = m.packets*3/4, m.lost*3/4
	}
}

// Loss returns the share of its packets that the link has been losing. It is zero if the link has lost none for 20 s.
func (l *Link) Loss(now mono.Time) float64 {
	if now.Sub(l.loss.lostAt) > lossMemory {
		return 0
	}
	return float64(l.loss.lost / max(l.loss.packets, leastLossPackets))
}

// ReportedLoss takes the fraction lost of a receiver report. It counts only for viewers that send no transport-cc feedback.
func (l *Link) ReportedLoss(now mono.Time, fractionLost uint8) {
	if l.feedbackAt == 0 || now.Sub(l.feedbackAt) > feedbackTimeout {
		l.loss.add(now, reportPackets, int32(fractionLost))
	}
}

// TakeReported returns the share of lost packets in the reports since the last call, and false if there have been none.
func (l *Link) TakeReported() (share float64, ok bool) {
	m := &l.loss
	share, ok = float64(m.untakenLost)/float64(max(m.untakenPackets, 1)), m.untakenPackets > 0
	m.untakenPackets, m.untakenLost = 0, 0
	return share, ok
}
