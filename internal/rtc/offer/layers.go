package offer

import (
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/sdp"
)

// SSRCPair is a sender's source and the one that repairs it.
type SSRCPair struct {
	SSRC, RTXSSRC uint32 // RTXSSRC is zero if none was announced
}

// maxSSRCs bounds the search for a line's sources: each layer may have a repair and an FEC source.
const maxSSRCs = 3 * media.VideoTracks

// readLayers finds how the packets of the input's layers are told apart.
func (in *Input) readLayers(d *description, s *section) (err error) {
	if in.SSRCs, err = s.sources(); err != nil || s.kind == audio {
		return err
	}
	if in.RIDs, err = s.rids(); err != nil || len(in.RIDs) == 0 {
		return err
	}
	in.Extensions.RID = d.extension(s, sdp.RIDURI, "recvonly")
	in.Extensions.RepairedRID = d.extension(s, sdp.RepairedRIDURI, "recvonly")
	if in.Extensions.RID == 0 && len(in.RIDs) > max(len(in.SSRCs), 1) {
		return badOffer("simulcast needs a=extmap for %s with an id up to %d, or an a=ssrc per layer", sdp.RIDURI, maxExtensionID)
	}
	return nil
}

func tooManyLayers() error {
	return badOffer("the offer sends more than %d simulcast layers in one codec, or %d in all; turn some off in the encoder", media.MaxLayers, media.VideoTracks)
}

// rids returns the layers of "a=simulcast:send a;b,c;~d" (RFC 8853): the first
// of each set of alternatives, and paused ones too, because they may start later.
func (s *section) rids() ([]string, error) {
	simulcast, _ := s.First("simulcast")
	fields := strings.Fields(simulcast)
	send := slices.Index(fields, "send")
	if send < 0 || send+1 == len(fields) {
		return nil, nil
	}
	var rids []string
	for alternatives := range strings.SplitSeq(fields[send+1], ";") {
		rid, _, _ := strings.Cut(strings.TrimPrefix(alternatives, "~"), ",")
		switch {
		case !isToken(rid) || slices.Contains(rids, rid):
			return nil, badOffer("a=simulcast has an invalid or repeated rid %.20q", rid)
		case len(rids) == media.VideoTracks:
			return nil, tooManyLayers()
		}
		rids = append(rids, strings.Clone(rid))
	}
	return rids, nil
}

// sources returns the announced sources in order. A repair source may appear in its group alone.
func (s *section) sources() ([]SSRCPair, error) {
	var ssrcs []uint32
	helped := make(map[uint32]bool) // the sources that only protect another
	repairs := make(map[uint32]uint32)
	for _, a := range s.Attributes {
		semantics, members, err := sourcesIn(a.Key, a.Value)
		if err != nil {
			return nil, err
		}
		if len(members) == 2 && semantics != "SIM" {
			helped[members[1]] = true
			if semantics == "FID" {
				repairs[members[0]] = members[1]
			}
		}
		for _, ssrc := range members {
			if !slices.Contains(ssrcs, ssrc) {
				ssrcs = append(ssrcs, ssrc)
			}
			if len(ssrcs) > maxSSRCs {
				return nil, tooManyLayers()
			}
		}
	}
	var pairs []SSRCPair
	for _, ssrc := range ssrcs {
		if !helped[ssrc] {
			pairs = append(pairs, SSRCPair{ssrc, repairs[ssrc]})
		}
	}
	if len(pairs) > media.VideoTracks {
		return nil, tooManyLayers()
	}
	return pairs, nil
}

// sourcesIn reads an ssrc or ssrc-group attribute (RFC 5576). Any other has no members.
func sourcesIn(key, value string) (semantics string, members []uint32, err error) {
	if key != "ssrc" && key != "ssrc-group" {
		return "", nil, nil
	}
	head, rest, _ := strings.Cut(value, " ")
	numbers := []string{head}
	if key == "ssrc-group" {
		semantics, numbers = head, strings.Fields(rest)
	}
	for _, number := range numbers {
		ssrc, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return "", nil, badOffer("a=%s has %.20q where a 32-bit number belongs", key, number)
		}
		members = append(members, uint32(ssrc))
	}
	return semantics, members, nil
}
