package recording

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// Version is that of the journals' format. Every later release must still read it.
	Version = 2

	takesFolder   = "takes"
	journalSuffix = ".journal"
)

// journalLine is one line of a journal, behind its checksum. A reader skips the fields that it does not know.
type journalLine struct {
	Take    *takeHeader  `json:"take,omitempty"` // in the first line
	Segment *segmentLine `json:"segment,omitempty"`
	Hole    *hole        `json:"hole,omitempty"`
	// Settled says that no segment which begins before this position will be added to the take's replay.
	Settled media.Position `json:"settled,omitzero"`
	// Ended says that the take ends at this position, and lacks nothing that its holes do not name.
	Ended media.Position `json:"ended,omitzero"`
	// Lead is as in hls.Segment.
	Lead media.Position `json:"lead,omitzero"`
	// Others is as in hls.Segment. Each of a take's journals repeats it, since retention takes the first ones.
	Others hls.OtherSizes `json:"other_sizes,omitzero"`
	// Rewound says that the clock has gone back, so the take comes after those whose positions it shares.
	Rewound bool `json:"rewound,omitzero"`
}

// takeHeader says to which take a journal belongs.
type takeHeader struct {
	Version     int                   `json:"version"`
	Publication media.PublicationName `json:"publication"`
	// Order places the take among the others. It is the time of day of its start, or just after the take before if the clock has gone back.
	Order media.Position `json:"order"`
	// Placed says that the take has a line with Rewound if that is so.
	Placed bool `json:"placed,omitzero"`
}

type segmentLine struct {
	Name      string         `json:"name"`
	Init      string         `json:"init"`
	Start     media.Position `json:"start"`
	End       media.Position `json:"end"`
	Bytes     int            `json:"bytes"`
	CRC32     uint32         `json:"crc32,omitzero"`
	Key       bool           `json:"key,omitzero"`
	After     media.Position `json:"after,omitzero"`
	LastFrame media.Position `json:"last_frame,omitzero"`
	Idle      media.Position `json:"idle,omitzero"`
	Ahead     media.Position `json:"ahead,omitzero"`
	Paused    bool           `json:"paused,omitzero"`
	Late      bool           `json:"late,omitzero"`
}

func lineOf(s stored) journalLine {
	return journalLine{Segment: &segmentLine{s.name, s.init, s.start, s.end, s.bytes, s.checksum, s.independent, s.after, s.lastFrame, s.idle, s.ahead, s.paused, s.late}}
}

func (l *segmentLine) entry(publication media.PublicationName) stored {
	return stored{
		name: l.Name, init: l.Init, rendition: renditionOfFile(l.Name), publication: publication, start: l.Start, end: l.End, bytes: l.Bytes, checksum: l.CRC32,
		independent: l.Key, after: l.After, lastFrame: l.LastFrame, idle: l.Idle, ahead: l.Ahead, paused: l.Paused, late: l.Late,
	}
}

// newJournalName returns a name that no other packager or run will choose. Names sort by their times.
func newJournalName(at media.Position) string {
	return fmt.Sprintf("%s/%s-%016x%s", takesFolder, hls.Time(at).Format("20060102T150405Z"), rand.Uint64(), journalSuffix)
}

// appendChecked adds a value to a text as a line of JSON behind its checksum.
func appendChecked(text []byte, value any) []byte {
	data, _ := json.Marshal(value) // it has only numbers and strings
	return fmt.Appendf(text, "%08x %s\n", crc32.ChecksumIEEE(data), data)
}

// readChecked is the reverse of appendChecked, and reports whether the line is whole.
func readChecked(line []byte, value any) bool {
	sum, data, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
	return string(sum) == fmt.Sprintf("%08x", crc32.ChecksumIEEE(data)) && json.Unmarshal(data, value) == nil
}

// maxTornBytes is more than a packager appends at a time.
const maxTornBytes = 512

// parseJournal returns a journal's lines. It leaves out a last one that a crash or a copy has cut short.
func parseJournal(text []byte) (lines []journalLine, err error) {
	rest := len(text)
	for raw := range bytes.Lines(text) {
		var line journalLine
		if rest -= len(raw); !readChecked(raw, &line) || line.Segment != nil && !line.Segment.entry(0).isValid() {
			if rest > 0 || len(raw) > maxTornBytes {
				return nil, fmt.Errorf("line %d is damaged", len(lines)+1)
			}
			break
		}
		lines = append(lines, line)
	}
	switch {
	case len(lines) == 0:
	case lines[0].Take == nil:
		return nil, errors.New("it is not a journal of a Spillway recording")
	case lines[0].Take.Version != Version:
		return nil, fmt.Errorf("it has format version %d, and this release reads version %d", lines[0].Take.Version, Version)
	}
	return lines, nil
}
