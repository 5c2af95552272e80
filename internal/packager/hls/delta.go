package hls

import (
	"fmt"

	"spillway.example/spillway/internal/media"
)

// SkipParameter is that by which a player asks for a delta update: a playlist without the entries that it already has (RFC 8216bis, 6.2.5.1).
const SkipParameter = "_HLS_skip"

// skipBoundary is how much of its end a delta update lists. The standard asks for six target durations at least.
const skipBoundary = 9 * targetDuration

// OfferDeltas tells the players of a long playlist that they may ask for delta updates. If one has asked, and the playlist still grows, it becomes one.
func (p *Playlist) OfferDeltas(asked bool) {
	if p.offersDeltas = true; !asked || p.Ended {
		return
	}
	p.skipped = len(p.Entries)
	for kept := media.Position(0); p.skipped > 0 && kept < skipBoundary; kept += p.Entries[p.skipped].Length {
		p.skipped--
	}
}

func (p Playlist) appendDeltaTags(text []byte) []byte {
	if p.offersDeltas {
		text = fmt.Appendf(text, "#EXT-X-SERVER-CONTROL:CAN-SKIP-UNTIL=%.1f\n", seconds(skipBoundary))
	}
	if p.skipped > 0 {
		text = fmt.Appendf(text, "#EXT-X-SKIP:SKIPPED-SEGMENTS=%d\n", p.skipped)
	}
	return text
}
