package ingest

import (
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

func TestOnlyRareKeyframesAreOverdue(t *testing.T) {
	for name, c := range map[string]struct {
		period  int
		edit    func(i int, p *feed.Packet)
		overdue bool
	}{
		"every 2 s":  {50, func(int, *feed.Packet) {}, false},
		"every 10 s": {250, func(int, *feed.Packet) {}, true},
		"a pause":    {50, func(i int, p *feed.Packet) { p.DTS += time.Duration(i/120) * 4 * time.Second }, false},
		"a lost one": {100, func(i int, p *feed.Packet) { p.AfterLoss = i%100 == 51 }, false},
		"slides":     {10, func(i int, p *feed.Packet) { p.DTS = time.Duration(i) * time.Second }, true},
	} {
		var s survey
		overdue := false
		for i := range 300 {
			picture := feed.Packet{DTS: time.Duration(i) * 40 * time.Millisecond}
			c.edit(i, &picture)
			if s.add(feed.H264, picture); i%c.period == 0 {
				s.noteKeyframe()
			}
			overdue = overdue || s.keyframeOverdue()
		}
		if overdue != c.overdue {
			t.Errorf("%s: overdue is %v", name, overdue)
		}
	}
}

func TestShortcutsStandForAddressesAndQuoteNoToken(t *testing.T) {
	const key, target = "0123456789ab", "cup/game?token=SECRET&languages=en,es"
	s, err := parseShortcuts([]string{key + "=" + target + "\r\n:9001=" + target}, true)
	if err != nil || len(s.ports) != 1 || s.ports[0] != (portFeed{":9001", target}) {
		t.Fatal(s, err)
	}
	for text, want := range map[string]string{key: target, "live/" + key: target, key + "0": key + "0", "": ""} {
		if got := s.expand(text); got != want {
			t.Errorf("%q stands for %q", text, got)
		}
	}
	for text, want := range map[string]string{
		"truck=" + target: "12 to 64", target: "KEY=BROADCAST", ":9001=" + target: "passphrase", key + "=cup?token=SECRET": "BROADCAST/STREAM",
		key + "=" + target + " " + key + "=" + target: "number 2: an earlier one",
	} {
		if _, err := parseShortcuts([]string{text}, false); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s: %v", text, err)
		}
	}
}
