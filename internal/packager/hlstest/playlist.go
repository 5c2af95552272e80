// Package hlstest reads HLS as a player would, and judges it. Only tests import it, and it shares no code with the packager.
package hlstest

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Playlist is a media playlist.
type Playlist struct {
	Segments           []Segment
	Target, PartTarget float64 // seconds
	HoldBack           float64
	Reports            []string // their addresses
	Hint               string
	Ended              bool
}

// Segment is one of a playlist's. The open one has parts and no URI.
type Segment struct {
	Number, Discontinuity int64
	URI, Map              string
	Time                  time.Time
	Seconds               float64
	Gap                   bool
	Parts                 []Part
}

// Part is a partial segment.
type Part struct {
	URI         string
	Seconds     float64
	Independent bool
}

var attribute = regexp.MustCompile(`([A-Z-]+)=("[^"]*"|[^,]*)`)

func attributes(list string) map[string]string {
	found := map[string]string{}
	for _, match := range attribute.FindAllStringSubmatch(list, -1) {
		found[match[1]] = strings.Trim(match[2], `"`)
	}
	return found
}

func number(text string) float64 {
	value, _ := strconv.ParseFloat(strings.TrimSuffix(text, ","), 64) // a zero fails the checks
	return value
}

// Parse reads a media playlist.
func Parse(text string) (p Playlist) {
	var next Segment
	for line := range strings.Lines(text) {
		switch tag, value, _ := strings.Cut(strings.TrimSpace(line), ":"); tag {
		case "#EXT-X-TARGETDURATION":
			p.Target = number(value)
		case "#EXT-X-PART-INF":
			p.PartTarget = number(attributes(value)["PART-TARGET"])
		case "#EXT-X-SERVER-CONTROL":
			p.HoldBack = number(attributes(value)["PART-HOLD-BACK"])
		case "#EXT-X-RENDITION-REPORT":
			p.Reports = append(p.Reports, attributes(value)["URI"])
		case "#EXT-X-PRELOAD-HINT":
			p.Hint = attributes(value)["URI"]
		case "#EXT-X-ENDLIST":
			p.Ended = true
		case "#EXT-X-MEDIA-SEQUENCE":
			next.Number = int64(number(value))
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.Discontinuity = int64(number(value))
		case "#EXT-X-DISCONTINUITY":
			next.Discontinuity++
		case "#EXT-X-MAP":
			next.Map = attributes(value)["URI"]
		case "#EXT-X-PROGRAM-DATE-TIME":
			next.Time, _ = time.Parse(time.RFC3339, value) // a zero fails the checks
		case "#EXT-X-GAP":
			next.Gap = true
		case "#EXT-X-PART":
			part := attributes(value)
			next.Parts = append(next.Parts, Part{part["URI"], number(part["DURATION"]), part["INDEPENDENT"] == "YES"})
		case "#EXTINF":
			next.Seconds = number(value)
		default:
			if !strings.HasPrefix(tag, "#") {
				next.URI = strings.TrimSpace(line)
				p.Segments, next = append(p.Segments, next), Segment{Number: next.Number + 1, Discontinuity: next.Discontinuity, Map: next.Map}
			}
		}
	}
	if len(next.Parts) > 0 {
		p.Segments = append(p.Segments, next)
	}
	return p
}

// Address returns the address that an index gives for a media playlist, without the token. It is empty if the index has no such playlist.
func Address(index, name string) string {
	address := regexp.MustCompile(regexp.QuoteMeta(name) + `\?[^"\n]*`).FindString(index)
	return regexp.MustCompile(`&token=[^&]*`).ReplaceAllString(address, "")
}

// Next returns the part that a player asks for in its next blocking reload.
func (p Playlist) Next() (number int64, part int) {
	last := p.Segments[len(p.Segments)-1]
	if last.URI != "" {
		return last.Number + 1, 0
	}
	return last.Number, len(last.Parts)
}
