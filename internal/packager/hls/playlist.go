package hls

import (
	"fmt"
	"net/url"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

// EndTag is the last line of a playlist that has ended.
const EndTag = "#EXT-X-ENDLIST\n"

// gapName is the address of every gap. Players do not fetch it.
const gapName = "gap.m4s"

// Playlist is a media playlist: a live one from Stream.Playlist, or otherwise one that only grows.
type Playlist struct {
	Entries []Entry
	Ended   bool

	live, slides    bool
	offersDeltas    bool
	skipped         int    // entries that a delta update leaves out
	number, ordinal int64  // of the first entry
	hint            string // the name of the next part
	reports         []report
	definesToken    bool
}

// Entry is one segment of a playlist.
type Entry struct {
	Name, Init    string // both empty for a gap
	Start, Length media.Position
	Discontinuity bool

	parts []part
	open  bool   // only its parts are listed
	query string // of its address, and of its last part's
}

// report tells a player that changes rendition which part to ask for.
type report struct {
	rendition Rendition
	newest    Target
	query     string // of its address
}

// AddressReports adds to the query of each report. With a variable, that then ends in the token of the playlist's own address.
func (p *Playlist) AddressReports(query url.Values, variable bool) {
	p.definesToken = variable
	for i := range p.reports {
		whole, _ := url.ParseQuery(p.reports[i].query + "&" + query.Encode()) // both are well formed
		if p.reports[i].query = whole.Encode(); variable {
			p.reports[i].query += "&token={$token}"
		}
	}
}

// FixMap has all of the playlist's H.264 use one initialisation section, or one for each angle of a camera that is turned.
func (p *Playlist) FixMap(name string) {
	for i, entry := range p.Entries {
		if entry.Init != "" && cmaf.VideoOf(entry.Init) == media.H264 {
			p.Entries[i].Init = cmaf.InBandAtAngleOf(name, entry.Init)
		}
	}
}

// Newest returns the media sequence number of the last entry, which in a live playlist is not yet whole.
func (p Playlist) Newest() int64 { return p.number + int64(len(p.Entries)) - 1 }

// Gaps returns entries that cover a stretch of the timeline which has no media.
func Gaps(start, end media.Position) (gaps []Entry) {
	for ; start < end; start += targetDuration {
		gaps = append(gaps, Entry{Start: start, Length: min(end-start, targetDuration)})
	}
	return gaps
}

// DropDiscontinuities leaves changes of sender unmarked. Players can do without the marks, since the timestamps run on and each sender begins with a keyframe.
func (p *Playlist) DropDiscontinuities() {
	p.ordinal = 0
	for i := range p.Entries {
		p.Entries[i].Discontinuity = false
	}
}

// SetBack moves the playlist's dates back.
func (p *Playlist) SetBack(by media.Position) {
	for i := range p.Entries {
		p.Entries[i].Start -= by
	}
}

// Slide says that a playlist which is not live loses entries at its start. It adds to the entries and discontinuities that have gone.
func (p *Playlist) Slide(entries, discontinuities int64) {
	p.slides, p.number, p.ordinal = true, p.number+entries, p.ordinal+discontinuities
}

// Time returns the time of day of a position. A stream's timeline starts at its first origin's clock.
func Time(position media.Position) time.Time {
	return time.Unix(int64(position/media.Second), int64((position % media.Second).Duration())).UTC()
}

func seconds(length media.Position) float64 { return float64(length) / float64(media.Second) }

// Text writes the playlist. The function gives the address of each file.
func (p Playlist) Text(address func(name string) string) []byte {
	head := "#EXT-X-VERSION:6"
	if p.definesToken {
		head = "#EXT-X-VERSION:11\n#EXT-X-DEFINE:QUERYPARAM=\"token\""
	} else if p.skipped > 0 {
		head = "#EXT-X-VERSION:9"
	}
	text := fmt.Appendf(nil, "#EXTM3U\n%s\n#EXT-X-TARGETDURATION:%d\n", head, targetDuration/media.Second)
	if p.live {
		text = fmt.Appendf(text, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=%.2f\n#EXT-X-PART-INF:PART-TARGET=%.2f\n", seconds(partHoldBack), seconds(partTarget))
	}
	if p.live || p.slides {
		text = fmt.Appendf(text, "#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", p.number, p.ordinal)
	} else {
		text = append(text, "#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-MEDIA-SEQUENCE:0\n"...)
	}
	text = p.appendDeltaTags(text)
	init := ""
	for _, entry := range p.Entries[p.skipped:] {
		if text = entry.Append(text, init, address); entry.Init != "" {
			init = entry.Init
		}
	}
	if p.hint != "" {
		text = fmt.Appendf(text, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=%q\n", address(p.hint))
	}
	for _, r := range p.reports {
		text = fmt.Appendf(text, "#EXT-X-RENDITION-REPORT:URI=%q,LAST-MSN=%d,LAST-PART=%d\n", r.rendition.Playlist()+"?"+r.query, r.newest.Number, r.newest.Part)
	}
	if p.Ended {
		text = append(text, EndTag...)
	}
	return text
}

// Append adds the entry to a playlist in which the given initialisation section is in force.
func (e Entry) Append(text []byte, init string, address func(name string) string) []byte {
	if e.open && len(e.parts) == 0 {
		return text
	}
	if e.Discontinuity {
		text = append(text, "#EXT-X-DISCONTINUITY\n"...)
	}
	if e.Init != "" && e.Init != init {
		text = fmt.Appendf(text, "#EXT-X-MAP:URI=%q\n", address(e.Init))
	}
	text = Time(e.Start).AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n")
	for i, part := range e.parts {
		uri := address(part.name)
		if i == len(e.parts)-1 {
			uri += e.query
		}
		text = fmt.Appendf(text, "#EXT-X-PART:DURATION=%.5f,URI=%q", seconds(part.length), uri)
		if part.independent {
			text = append(text, ",INDEPENDENT=YES"...)
		}
		text = append(text, '\n')
	}
	switch {
	case e.open:
		return text
	case e.Name == "":
		return fmt.Appendf(text, "#EXT-X-GAP\n#EXTINF:%.5f,\n%s\n", seconds(e.Length), gapName)
	}
	return fmt.Appendf(text, "#EXTINF:%.5f,\n%s\n", seconds(e.Length), address(e.Name)+e.query)
}
