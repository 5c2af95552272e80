// Package sdp splits a session description (RFC 8866) into its sections and attributes, without copying it.
//
// Nine in ten lines of a browser's offer describe payload formats, and every video section repeats them.
// So those lines are kept as one piece of text, which a reader can compare before it reads it.
// With pion/sdp an edge takes 12 to 20% fewer joins a second (journal/join-cost.md).
package sdp

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// maxSections is far more than any session has, and bounds the memory that a text can take.
const maxSections = 256

// Description is an offer or an answer. Its strings point into the text.
type Description struct {
	Origin string // the o= line
	Attributes
	Sections []Section
}

// Section is an m= line and what follows it.
type Section struct {
	Kind, Protocol string
	Port           uint16
	Formats        string // the rest of the m= line
	Attributes            // all but the Payloads
	Payloads       Payloads
}

// Parse reads the o=, m= and a= lines, and checks only the form of the others.
// Lines may end in CRLF or LF, and stray spaces do no harm.
func Parse(text string) (*Description, error) {
	const typicalSections, typicalAttributes = 5, 120
	p := parser{Description: &Description{Sections: make([]Section, 0, typicalSections)}, room: make(Attributes, 0, typicalAttributes)}
	firstPayload := 0
	for start, end := 0, 0; start < len(text); start = end {
		if len(p.Sections) == 0 || !isPayload(text[start:]) {
			end = lineEnd(text, start)
			if err := p.read(strings.TrimSpace(text[start:end])); err != nil {
				return nil, fmt.Errorf("line %d of the SDP is %w", 1+strings.Count(text[:start], "\n"), err)
			}
			continue
		}
		end = start + p.payloadRun(text[start:])
		section := &p.Sections[len(p.Sections)-1]
		if section.Payloads == "" {
			firstPayload = start
		}
		section.Payloads = Payloads(text[firstPayload:end])
	}
	return p.Description, nil
}

type parser struct {
	*Description
	room    Attributes // the current section's attributes, with capacity for the next ones'
	lastRun string
}

func lineEnd(text string, start int) int {
	if i := strings.IndexByte(text[start:], '\n'); i >= 0 {
		return start + i + 1
	}
	return len(text)
}

// payloadRun returns the length of the payload lines with which a text begins.
func (p *parser) payloadRun(text string) (length int) {
	if strings.HasPrefix(text, p.lastRun) {
		length = len(p.lastRun)
	}
	for isPayload(text[length:]) {
		length = lineEnd(text, length)
	}
	p.lastRun = text[:length]
	return length
}

// read takes any other line.
func (p *parser) read(line string) error {
	switch {
	case line == "":
	case len(line) < 2 || line[1] != '=':
		return fmt.Errorf("not of the form x=value: %.40q", line)
	case line[0] == 'o':
		p.Origin = line[2:]
	case line[0] == 'a':
		key, value, _ := strings.Cut(line[2:], ":")
		p.room = append(p.room, Attribute{strings.TrimSpace(key), strings.TrimSpace(value)})
		if last := len(p.Sections) - 1; last >= 0 {
			p.Sections[last].Attributes = slices.Clip(p.room)
		} else {
			p.Attributes = slices.Clip(p.room)
		}
	case line[0] == 'm':
		if len(p.Sections) == maxSections {
			return fmt.Errorf("past the limit of %d m= lines", maxSections)
		}
		section, err := parseMediaLine(line[2:])
		p.Sections, p.room = append(p.Sections, section), p.room[len(p.room):]
		return err
	}
	return nil
}

var errMediaLine = errors.New("malformed: an m= line needs a kind, a port, a protocol and a format")

// parseMediaLine reads what follows "m=".
func parseMediaLine(line string) (s Section, err error) {
	var ports string
	s.Kind, line = Field(line)
	ports, line = Field(line)
	s.Protocol, s.Formats = Field(line)
	ports, _, _ = strings.Cut(ports, "/")
	port, err := strconv.ParseUint(ports, 10, 16)
	if s.Port = uint16(port); err != nil || s.Formats == "" {
		return s, errMediaLine
	}
	return s, nil
}

// Field returns the first word of a text, and what follows it.
func Field(text string) (word, rest string) {
	word = strings.TrimSpace(text)
	for i := range len(word) {
		if word[i] == ' ' || word[i] == '\t' {
			return word[:i], strings.TrimSpace(word[i:])
		}
	}
	return word, ""
}

// Payloads is the text from a section's first rtpmap, fmtp or rtcp-fb line to its last.
type Payloads string

// Payload is one of those lines, such as "a=rtpmap:96 VP8/90000".
type Payload struct{ Key, Type, Value string }

func isPayload(line string) bool {
	return strings.HasPrefix(line, "a=rtcp-fb:") || strings.HasPrefix(line, "a=rtpmap:") || strings.HasPrefix(line, "a=fmtp:")
}

// All yields the lines in order.
func (p Payloads) All() iter.Seq[Payload] {
	return func(yield func(Payload) bool) {
		for line := range strings.Lines(string(p)) {
			if isPayload(line) {
				key, rest, _ := strings.Cut(line[len("a="):], ":")
				if number, value := Field(rest); !yield(Payload{key, number, value}) {
					return
				}
			}
		}
	}
}
