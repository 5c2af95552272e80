package hls

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

const captionGroup, unknownLanguage = "cc", "und"

// Bitrate measures a rendition's segments.
type Bitrate struct {
	peak   int
	bytes  int
	length media.Position
}

// Add counts one segment.
func (b *Bitrate) Add(bytes int, length media.Position) {
	b.bytes, b.length = b.bytes+bytes, b.length+length
	b.peak = max(b.peak, bitsPerSecond(bytes, max(length, slotLength)))
}

// Mean returns the bits a second over all segments.
func (b Bitrate) Mean() int { return bitsPerSecond(b.bytes, max(b.length, 1)) }

// Peak returns the bits a second of the largest segment.
func (b Bitrate) Peak() int { return max(b.peak, b.Mean()) }

func bitsPerSecond(bytes int, length media.Position) int {
	return int(8 * float64(bytes) / seconds(length))
}

// FrameRate returns that of a segment. One that is cut short counts as half a slot, since its frames may have come in a burst.
func FrameRate(frames int, length media.Position) float64 {
	return float64(frames) / seconds(max(length, slotLength/2))
}

// Offer describes a rendition that can be played.
type Offer struct {
	Rendition Rendition
	Init      *cmaf.Init
	Bitrate   Bitrate
	Lineage   string // of a live rendition
	FrameRate float64
	Captions  Captions
	// Independent says that its segments begin with keyframes, and Changes that its sender has been changing its initialisation section.
	Independent, Changes bool
	// Commentary and Language are set for the audio of another stream.
	Commentary, Language string

	muxed *Offer // the audio that a layer's own segments have
}

// PreferAudio leaves out the other audio codec, if there is the wanted one.
func PreferAudio(offers []Offer, codec string) []Offer {
	wanted := func(o Offer) bool { return o.Rendition.String() == codec }
	if !slices.ContainsFunc(offers, wanted) {
		return offers
	}
	return slices.DeleteFunc(slices.Clone(offers), func(o Offer) bool { return !o.Rendition.IsVideo() && !wanted(o) })
}

// Index writes a multivariant playlist. Each video layer is offered once with each audio codec, and a player picks a codec that it has.
// The function gives the address of each rendition's playlist.
func Index(offers []Offer, address func(Offer) string) []byte {
	text := []byte("#EXTM3U\n#EXT-X-VERSION:6\n")
	layers := slices.DeleteFunc(slices.Clone(offers), func(o Offer) bool { return !o.Rendition.IsVideo() })
	slices.SortStableFunc(layers, func(a, b Offer) int { return cmp.Compare(a.Bitrate.Mean(), b.Bitrate.Mean()) })
	if !slices.ContainsFunc(layers, func(o Offer) bool { return !o.Independent }) {
		text = append(text, "#EXT-X-INDEPENDENT-SEGMENTS\n"...)
	}
	text = appendCaptions(text, layers)
	if len(layers) == len(offers) {
		for _, offer := range layers {
			text = appendVariant(text, address(offer), offer, offer.muxed)
		}
		return text
	}
	var audioRate Bitrate
	for _, codec := range []Rendition{Opus, AAC} {
		group := slices.DeleteFunc(slices.Clone(offers), func(o Offer) bool { return o.Rendition != codec })
		if len(group) == 0 {
			continue
		}
		// AAC never states a lower rate than Opus. hls.js takes the cheaper codec, and only Opus can be continued by any packager.
		if group[0].Bitrate.Mean() > audioRate.Mean() {
			audioRate = group[0].Bitrate
		}
		if group[0].Bitrate = audioRate; len(layers) == 0 {
			text = appendVariant(text, address(group[0]), group[0], nil)
			continue
		}
		for i, audio := range group {
			text = appendAudio(text, address(audio), audio, i == 0)
		}
		for _, layer := range layers {
			text = appendVariant(text, address(layer), layer, &group[0])
		}
	}
	return text
}

// AppendRestartSkip adds Stream.RestartSkip to an index, for our own player.
func AppendRestartSkip(index []byte, skip media.Position) []byte {
	return fmt.Appendf(index, "#EXT-X-SESSION-DATA:DATA-ID=\"spillway.restart-skip-ms\",VALUE=\"%d\"\n", skip.Duration().Milliseconds())
}

// appendCaptions declares the channels that any layer has had, for all of them.
func appendCaptions(text []byte, layers []Offer) []byte {
	for channel := range len(Captions{}) {
		if !slices.ContainsFunc(layers, func(o Offer) bool { return o.Captions[channel] }) {
			continue
		}
		text = fmt.Appendf(text, "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=%q,NAME=\"CC%d\",LANGUAGE=%q,INSTREAM-ID=\"CC%[2]d\"\n", captionGroup, channel+1, unknownLanguage)
		for i := range layers {
			layers[i].Captions[channel] = true
		}
	}
	return text
}

func appendAudio(text []byte, address string, audio Offer, first bool) []byte {
	text = fmt.Appendf(text, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,NAME=%q", audio.Rendition, cmp.Or(audio.Language, "original"))
	tag, _, _ := strings.Cut(audio.Language, ".")
	if strings.Trim(tag, "0123456789") == "" { // a track's number is no language
		tag = unknownLanguage
	}
	if text = fmt.Appendf(text, ",LANGUAGE=%q", tag); first {
		text = append(text, ",DEFAULT=YES"...)
	}
	if first || tag == audio.Language { // a player must be able to tell these apart by their languages
		text = append(text, ",AUTOSELECT=YES"...)
	}
	return fmt.Appendf(text, ",CHANNELS=\"2\",URI=%q\n", address)
}

// videoRanges names those transfer functions that are not SDR, which is the default (RFC 8216bis, 4.4.6.2).
var videoRanges = map[uint8]string{16: "PQ", 18: "HLG"}

func appendVariant(text []byte, address string, main Offer, audio *Offer) []byte {
	peak, mean, codecs, group := main.Bitrate.Peak(), main.Bitrate.Mean(), main.Init.Codec, ""
	if audio != nil {
		peak, mean, codecs = peak+audio.Bitrate.Peak(), mean+audio.Bitrate.Mean(), codecs+","+audio.Init.Codec
	}
	if audio != main.muxed {
		group = fmt.Sprintf(",AUDIO=%q", audio.Rendition)
	}
	text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,CODECS=%q", peak, mean, codecs)
	if main.Rendition.IsVideo() {
		width, height := main.Init.Shown()
		text = fmt.Appendf(text, ",RESOLUTION=%dx%d", width, height)
	}
	if main.Rendition.IsVideo() && main.FrameRate > 0 {
		text = fmt.Appendf(text, ",FRAME-RATE=%.3f", main.FrameRate)
	}
	if videoRange := videoRanges[main.Init.Transfer]; videoRange != "" {
		text = fmt.Appendf(text, ",VIDEO-RANGE=%s", videoRange)
	}
	if main.Captions != (Captions{}) {
		text = fmt.Appendf(text, ",CLOSED-CAPTIONS=%q", captionGroup)
	}
	return fmt.Appendf(text, "%s\n%s\n", group, address)
}
