package hls

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

// hls.js goes from part to part, and so passes over the gaps of a short break between senders. It then finds a hole in its buffer
// that it cannot account for, and freezes. So the old sender's last file is extended up to the new sender's first, and there is no hole.

const (
	// These parameters give the position up to which a file is extended, with its last picture or with silence.
	untilParameter, silenceParameter = "until", "silence"
	// longestBridge bounds the gaps that are covered. A player sits through them, and after more it does better to jump.
	longestBridge = 2 * slotLength
)

// BridgeBreaks has each sender's last file last until the next sender's first, if the break is short.
// The names stay the same, so a packager that does not know the parameters still has the files.
func (p *Playlist) BridgeBreaks(r Rendition) {
	parameter := silenceParameter
	if r.IsVideo() {
		parameter = untilParameter
	}
	var last *Entry
	for i, next := range p.Entries {
		if next.Name == "" {
			continue
		}
		if last != nil && IsCutShort(last.Name) && next.Start-(last.Start+last.Length) < longestBridge {
			last.query = fmt.Sprintf("?%s=%d", parameter, next.Start)
		}
		last = &p.Entries[i]
	}
}

// Extend returns a file as the query from BridgeBreaks asks for it.
func Extend(name string, data []byte, query url.Values) []byte {
	if !IsCutShort(name) {
		return data
	}
	if until, err := strconv.ParseInt(query.Get(untilParameter), 10, 64); err == nil {
		return cmaf.HoldLastPicture(data, media.Position(until))
	}
	until, err := strconv.ParseInt(query.Get(silenceParameter), 10, 64)
	rendition, _, _ := strings.Cut(strings.TrimPrefix(name, partPrefix), "-")
	if init := map[string]*cmaf.Init{Opus.String(): cmaf.OpusInit, AAC.String(): cmaf.AACInit}[rendition]; err == nil && init != nil {
		return init.AppendSilence(data, media.Position(until), targetDuration+longestBridge)
	}
	return data
}
