package sender

import (
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
)

// DecoderOf returns what a viewer can play on one of its video lines. Without that line, it has every codec's audio.
// Browsers and our own clients follow a change of codec, and all of those but Firefox offer the playout delay.
func DecoderOf(offered *offer.Viewer, line int) (d cache.Decoder) {
	if line >= len(offered.Video) {
		return cache.Decoder{Codecs: ^media.Codecs(0), Switches: true}
	}
	d.Switches = offered.Firefox || offered.Video[line].PlayoutDelay != 0
	for _, format := range offered.Video[line].All() {
		d.Codecs, d.Smooth[format.Codec] = d.Codecs|media.CodecsOf(format.Codec), format.Smooth
	}
	// An offer can name H.265's Main 10 profile, but AV1's Main has both depths, and libwebrtc's own decoder only 8 bits.
	// Our Go client hands the pictures to its program, and is the one that says that it takes empty repairs.
	if !offered.Skips && !offered.Video[line].Main10 {
		d.Shallow |= media.CodecsOf(media.H265)
	}
	if !offered.Skips && d.Switches {
		d.Shallow |= media.CodecsOf(media.AV1)
	}
	return d
}
