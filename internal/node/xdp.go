package node

import (
	"cmp"
	"errors"
	"fmt"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/rtc/xdp"
)

// openRings takes the card that --xdp names. It comes before the node joins its fleet, since some drivers restart the interface for it.
func (n *Node) openRings() (err error) {
	p := n.plan
	if p.XDP == "" {
		return nil
	}
	if !p.has(fleet.Edge) {
		return errors.New("--xdp is only for a node with the role edge")
	}
	if n.rings, err = xdp.Open(p.XDP, cmp.Or(p.Shards, n.machine.Host.Cores())); err != nil {
		return fmt.Errorf("--xdp %w", err)
	}
	n.onClose(func() { n.rings.Close() })
	return nil
}

func (s series) rings(card *xdp.Card) {
	stats := card.Stats()
	s.gauge("xdp_zero_copy", "1 if the node has --xdp, and that card reads its rings in place.", oneIf(card.ZeroCopy()))
	s.counter("xdp_sent_datagrams_total", "The media port's datagrams that left by those rings.", stats.Datagrams)
	s.counter("xdp_stalls_total", "Times that a ring stayed full for 50 ms, so that the kernel sent in its place.", stats.Stalls)
}
