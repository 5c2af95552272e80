package bwe

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media/repair"
)

func TestANewLinkIsSmall(t *testing.T) {
	var l *Link
	if bytes := testkit.BytesPerRun(1000, func() { l = NewLink(mono.Start, 1, true) }); bytes > 2500 || l == nil {
		t.Errorf("it takes %d bytes", bytes)
	}
}

func TestALedgerKeepsItsTrainsInOrderAsItGrows(t *testing.T) {
	for reported := range uint32(3 * firstTrains) {
		g := NewLink(mono.Start, 1, true).ledger
		g.oldest, g.newest = -reported, -reported // so that the numbers wrap too
		for i := range repair.Seq(2 * keptTrains) {
			g.add(train{first: i, packets: 1})
		}
		for i := range repair.Seq(keptTrains + 1) {
			if kept := g.advance(i, func(*result) {}); kept != (i < keptTrains) || kept && g.open.first != i {
				t.Fatalf("after %d trains, packet %d is in %+v", reported, i, g.open.train)
			}
		}
	}
}
