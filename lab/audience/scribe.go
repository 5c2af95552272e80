package audience

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/lab/check"
)

// scribe is the viewer.Observer that passes everything on to the checker.
type scribe struct {
	*check.Viewer
	viewer     *Viewer
	witness    bool
	av1Type    uint8         // as the answers have it
	sessions   []int         // the checker's number for each of the viewer's sessions
	sources    []dial.Source // of the latest session's pictures
	overflowed int64         // packets that the link's queues had dropped by its last loss
	answered   check.Request // the one whose answer the viewer is being given
}

func (s *scribe) Asking(now mono.Time) {
	if !s.viewer.staysPut() {
		s.Viewer.Asking(s.viewer.audience.time(now))
	}
}

func (s *scribe) Failed(now mono.Time, err error) {
	if s.viewer.staysPut() { // so it has no reason of its own to give
		if errors.Is(err, dial.ErrEdgeFailed) {
			s.Stated(s.viewer.audience.time(now), check.HandshakeAborted)
		}
		return
	}
	if refusal, ok := errors.AsType[*dial.RefusedError](err); ok && refusal.Status == 0 {
		s.Stated(s.viewer.audience.time(now), refusal.Reason)
	} else if ok {
		s.Refused(s.viewer.audience.time(now), s.answered, reasonOf(refusal), refusal.Limit)
	} else {
		s.Viewer.Failed(s.viewer.audience.time(now), err)
	}
}

// reasonOf words a refusal for the checker, which takes any reason that it does not know for a false one.
func reasonOf(refusal *dial.RefusedError) string {
	if refusal.Reason == "full" && refusal.RetryAfter == 0 {
		return "full, with no Retry-After"
	}
	return cmp.Or(refusal.Reason, "status "+strconv.Itoa(refusal.Status))
}

func (s *scribe) Admitted(now mono.Time, _ int, grant *dial.Grant) {
	s.sessions = append(s.sessions, s.Viewer.Admitted(s.viewer.audience.time(now), grant.Node, grant.NotLive))
	s.BackedUp(s.viewer.audience.time(now), edgesOf(backupsOf(grant)))
	s.sources = s.sources[:0]
	for _, line := range grant.Answer.Lines {
		if !line.Audio && len(s.sources) < len(s.viewer.spec.Streams) {
			s.sources = append(s.sources, line.Source)
		}
		for _, format := range line.Formats {
			if format.Codec() == media.AV1 {
				s.av1Type = format.PayloadType
			}
		}
	}
}

func (s *scribe) Connected(now mono.Time) {
	s.Viewer.Connected(s.viewer.audience.time(now))
	s.viewer.actAt = s.viewer.spec.Conduct.begins(now)
}

func (s *scribe) Frame(now mono.Time, stream int, codec media.Codec, frame *assemble.Frame) {
	switch at := s.viewer.audience.time(now); codec {
	case media.Opus:
		s.Audio(at, stream, frame.Payloads[0])
	case media.AV1:
		s.VideoAV1(at, stream, frame.Payloads)
	default:
		s.Video(at, stream, frame.Payloads)
	}
}

func (s *scribe) tap(now mono.Time, session, stream int, header *rtp.Header, payload []byte) {
	if at := s.viewer.audience.time(now); header.PayloadType == s.av1Type {
		s.PacketAV1(at, s.sessions[session], stream, header, payload)
	} else {
		s.Packet(at, s.sessions[session], stream, header, payload)
	}
}

func (s *scribe) playoutDelay(now mono.Time, stream int, extension []byte) {
	s.PlayoutDelay(s.viewer.audience.time(now), stream, extension)
}

func (s *scribe) NACKed(now mono.Time, packets int) {
	s.Viewer.NACKed(s.viewer.audience.time(now), packets)
}

func (s *scribe) AskedKeyframe(now mono.Time) { s.Viewer.AskedKeyframe(s.viewer.audience.time(now)) }

// Ended adds nothing: the refusal is on record, and so is the stay without a picture until the viewer leaves.
func (s *scribe) Ended(mono.Time, error) {}
