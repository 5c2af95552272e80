package hlstest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// This file has the rules that Apple's player enforces. A section is one of RFC 8216bis, and a rule one of Apple's authoring specification.

// Breach returns the first rule that a media playlist breaks, if any.
func (p Playlist) Breach() error {
	const shortest, rounding = 0.85, 1e-5
	if p.HoldBack < 3*p.PartTarget {
		return errors.New("section 4.4.3.8: the hold-back is under three parts")
	}
	for i, s := range p.Segments {
		for n, part := range s.Parts {
			if last := n == len(s.Parts)-1 && s.URI != ""; part.Seconds < shortest*p.PartTarget-rounding && !part.Independent && !last {
				return fmt.Errorf("section 4.4.4.9: part %d is under 85%% of the target: %+v", n, s)
			}
		}
		if i > 0 && p.Segments[i-1].Map != "" && s.Map != p.Segments[i-1].Map && s.Discontinuity == p.Segments[i-1].Discontinuity {
			return fmt.Errorf("rule 8.13: the map changes without a discontinuity: %+v", p.Segments[i-1:i+1])
		}
	}
	for _, address := range p.Reports {
		if !strings.Contains(address, "lineage=") || strings.Contains(address, "_HLS_") {
			return fmt.Errorf("section 4.4.5.4: a report has no playlist's address: %s", address)
		}
	}
	return nil
}

// IndexBreach returns the first rule that a multivariant playlist breaks, if any.
func IndexBreach(index string) error {
	groups, selectable := map[string][]string{}, map[[2]string]bool{}
	for line := range strings.Lines(index) {
		tag, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		has := attributes(value)
		switch key := [2]string{has["GROUP-ID"], has["LANGUAGE"]}; {
		case tag == "#EXT-X-MEDIA" && has["LANGUAGE"] == "":
			return fmt.Errorf("rule 8.10: no language in %s", line)
		case tag == "#EXT-X-MEDIA" && has["AUTOSELECT"] == "YES" && selectable[key]:
			return fmt.Errorf("section 4.4.6.1.1: a player cannot choose between this and an earlier one: %s", line)
		case tag == "#EXT-X-MEDIA":
			groups[has["TYPE"]], selectable[key] = append(groups[has["TYPE"]], has["GROUP-ID"]), selectable[key] || has["AUTOSELECT"] == "YES"
		case tag != "#EXT-X-STREAM-INF":
		case has["CODECS"] == "" || number(has["AVERAGE-BANDWIDTH"]) > number(has["BANDWIDTH"]) || has["AVERAGE-BANDWIDTH"] == "":
			return fmt.Errorf("rules 9.1 and 9.14: no codecs or bandwidths in %s", line)
		case has["RESOLUTION"] != "" && number(has["FRAME-RATE"]) <= 0:
			return fmt.Errorf("rule 9.15: no frame rate in %s", line)
		case has["RESOLUTION"] != "" && len(groups["CLOSED-CAPTIONS"]) > 0 && !slices.Contains(groups["CLOSED-CAPTIONS"], has["CLOSED-CAPTIONS"]):
			return fmt.Errorf("rule 4.4: no captions in %s", line)
		case has["AUDIO"] != "" && !slices.Contains(groups["AUDIO"], has["AUDIO"]):
			return fmt.Errorf("section 4.4.6.2: no such audio as in %s", line)
		}
	}
	return nil
}
