package dial

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/rtc/transport"
)

// maxCandidates bounds the addresses that one answer can make a client send checks to.
const maxCandidates = 16

// Answer is what a server agreed to.
type Answer struct {
	transport.Credentials
	Fingerprint string
	Active      bool // the server is the DTLS client
	Candidates  []transport.Candidate
	// Backups are the UDP candidates that follow the first and yet outrank it, as Spillway lists a session's backup edges.
	Backups []transport.Candidate
	// Lines are in the order of the answer. One that was rejected or is inactive has no formats.
	Lines []Line
	// TellsLive says that the edge tells which streams are live. LateBase is zero unless lines may be added, and is as in sdp.LateSSRCs.
	TellsLive bool
	LateBase  uint32
	// Undecodable lists the streams whose codec the offer lacks, with commas.
	Undecodable string

	backupRanks []int // for each of the Backups, its edge's place in the session's URL
}

// ParseAnswer reads the answer of any WHIP or WHEP server.
func ParseAnswer(text string) (*Answer, error) {
	description, err := sdp.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("the answer is not SDP: %w", err)
	}
	answer := &Answer{Lines: make([]Line, 0, len(description.Sections))}
	for _, section := range description.Sections {
		answer.readTransport(section.Attributes)
		answer.Lines = append(answer.Lines, readLine(section))
	}
	answer.readTransport(description.Attributes)
	undecodable, _ := description.First(sdp.Undecodable)
	answer.Undecodable = strings.Clone(undecodable)
	base, tells := description.First(sdp.Lines)
	answer.TellsLive, answer.LateBase = tells, number[uint32](base)
	switch {
	case answer.Ufrag == "" || answer.Password == "":
		return nil, errors.New("the answer has no ICE credentials")
	case answer.Fingerprint == "":
		return nil, errors.New("the answer has no DTLS fingerprint")
	case len(answer.Candidates) == 0:
		return nil, errors.New("the answer has no ICE candidate with an IP address")
	}
	return answer, nil
}

// readTransport keeps the first of each value, since all lines are bundled on the first.
func (a *Answer) readTransport(attributes sdp.Attributes) {
	// The strings are cloned so that a session does not pin the whole text.
	first := func(field *string, value string) {
		if *field == "" {
			*field = strings.Clone(value)
		}
	}
	firstPriority := uint32(math.MaxUint32)
	for _, attribute := range attributes {
		switch attribute.Key {
		case "ice-ufrag":
			first(&a.Ufrag, attribute.Value)
		case "ice-pwd":
			first(&a.Password, attribute.Value)
		case "fingerprint":
			first(&a.Fingerprint, attribute.Value)
		case "setup":
			a.Active = a.Active || attribute.Value == "active"
		case "candidate":
			candidate, priority, ok := parseCandidate(attribute.Value)
			if ok && len(a.Candidates) < maxCandidates && !slices.Contains(a.Candidates, candidate) {
				if a.Candidates = append(a.Candidates, candidate); len(a.Candidates) == 1 {
					firstPriority = priority
				} else if priority > firstPriority && !candidate.TCP {
					a.addBackup(candidate, attribute.Value)
				}
			}
		}
	}
}

// parseCandidate reads "foundation component protocol priority address port typ ..." (RFC 8839, 5.1).
func parseCandidate(value string) (_ transport.Candidate, priority uint32, ok bool) {
	fields := strings.Fields(strings.ToLower(value))
	if len(fields) < 6 || fields[1] != "1" {
		return transport.Candidate{}, 0, false
	}
	address, addressErr := netip.ParseAddr(fields[4])
	port, portErr := strconv.ParseUint(fields[5], 10, 16)
	tcp := fields[2] == "tcp" && slices.Contains(fields[6:], "passive")
	candidate := transport.Candidate{Addr: netip.AddrPortFrom(address.Unmap(), uint16(port)), TCP: tcp}
	return candidate, number[uint32](fields[3]), addressErr == nil && portErr == nil && (tcp || fields[2] == "udp")
}

func readLine(section sdp.Section) Line {
	line := Line{Audio: section.Kind == "audio", Send: true}
	if section.Has("inactive") || section.Port == 0 && !section.Has("bundle-only") {
		return line
	}
	line.Formats = readFormats(section.Payloads)
	for _, attribute := range section.Attributes {
		head, rest, _ := strings.Cut(attribute.Value, " ")
		switch attribute.Key {
		case "recvonly":
			line.Send = false
		case "extmap":
			line.addExtension(head, rest)
		case "rid":
			line.RIDs = append(line.RIDs, head)
		case "ssrc":
			if line.Source.SSRC == 0 {
				line.Source.SSRC = number[uint32](head)
			}
		case "ssrc-group":
			if original, repair, _ := strings.Cut(rest, " "); head == "FID" {
				line.Source = Source{SSRC: number[uint32](original), RTX: number[uint32](repair)}
			}
		}
	}
	return line
}

// addExtension takes the two halves of "id[/direction] uri [attributes]".
func (l *Line) addExtension(head, rest string) {
	head, _, _ = strings.Cut(head, "/")
	id := int(number[uint8](head))
	if id == 0 {
		return
	}
	for len(l.Extensions) < id {
		l.Extensions = append(l.Extensions, "")
	}
	l.Extensions[id-1], _, _ = strings.Cut(rest, " ")
}

func readFormats(payloads sdp.Payloads) []Format {
	var formats []Format
	for line := range payloads.All() {
		if name, _, _ := strings.Cut(line.Value, "/"); line.Key == "rtpmap" && !strings.EqualFold(name, "rtx") {
			formats = append(formats, Format{Name: name, PayloadType: number[uint8](line.Type)})
		}
	}
	for line := range payloads.All() {
		if line.Key != "fmtp" {
			continue
		}
		head, parameters := line.Type, line.Value
		_, repaired, isRTX := strings.Cut(parameters, "apt=")
		repaired, _, _ = strings.Cut(repaired, ";")
		for i := range formats {
			if format := &formats[i]; isRTX && format.PayloadType == number[uint8](repaired) {
				format.RTX = number[uint8](head)
			} else if format.PayloadType == number[uint8](head) {
				format.Parameters = parameters
			}
		}
	}
	return formats
}

// number reads a decimal field. One that is malformed or too large counts as absent, which is 0.
func number[T uint8 | uint32](text string) T {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil || uint64(T(n)) != n {
		return 0
	}
	return T(n)
}
