package offer

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestAnAnswerStatesOnlyWhatWasOffered(t *testing.T) {
	negotiated := regexp.MustCompile(`(?m)^a=(rtcp-fb|rtcp-mux|rtcp-rsize|extmap:|rtpmap|fmtp).*$`)
	for _, name := range sampleNames(t) {
		for _, omitted := range []string{
			`\z`, `a=rtcp-rsize\n`, `a=rtcp-mux(-only)?\n`, `level-asymmetry-allowed=1;?`, `packetization-mode=1;?`, `;?profile-level-id=\w+`,
			`a=fmtp:.*packetization.*\n`, `a=fmtp:.*profile-level-id=(4200|4d|f4).*\n`, `a=rtcp-fb.*\n`, `a=extmap.*(transport|playout).*\n`,
		} {
			text := regexp.MustCompile(omitted).ReplaceAllString(sample(t, name), "")
			answer, _, err := answerTo(name, text)
			if err != nil {
				if !strings.Contains(err.Error(), "packetization-mode=1") {
					t.Errorf("%s without %s: %v", name, omitted, err)
				}
				continue
			}
			if strings.Count(answer, "a=rtcp-mux\r") != strings.Count(answer, "a=rtcp-mux-only\r") {
				t.Errorf("%s without %s is answered without the rtcp-mux-only that WHIP and WHEP require", name, omitted)
			}
			offered := strings.Split(strings.ToLower(text), "\nm=")
			for i, section := range strings.Split(strings.ToLower(strings.ReplaceAll(answer, "\r", "")), "\nm=") {
				for _, line := range negotiated.FindAllString(section, -1) {
					if !states(offered[i], strings.TrimSuffix(line, "-only")) {
						t.Errorf("%s without %s is answered with %s", name, omitted, line)
					}
				}
			}
		}
	}
}

func TestH264WithoutAPacketizationModeIsTakenButNotPreferred(t *testing.T) {
	plain := regexp.MustCompile(`a=fmtp:102.*\n`).ReplaceAllString(sample(t, "gstreamer-webrtcbin-viewer"), "")
	if answer, _, err := answerTo("gstreamer-webrtcbin-viewer", plain); err != nil || !strings.Contains(answer, "a=rtpmap:102 H264") {
		t.Errorf("%v: %s", err, answer)
	}
	unstatedHigh, _ := parseH264("profile-level-id=64001f")
	if stated, _ := parseH264("packetization-mode=1"); unstatedHigh.better(stated) || !stated.better(unstatedHigh) {
		t.Error("a format that states no mode is preferred to one that takes fragments")
	}
}

// states reports whether an offer's section has the line, or says more in its place.
func states(section, line string) bool {
	name, value, _ := strings.Cut(line, " ")
	if strings.Contains(value, "stereo") || strings.HasPrefix(value, "opus/") { // Opus's parameters are each side's own
		return true
	}
	return slices.ContainsFunc(strings.Split(section, "\n"), func(offered string) bool {
		offeredName, offeredValue, _ := strings.Cut(offered, " ")
		offeredName, _, _ = strings.Cut(offeredName, "/") // an extension's direction
		return offeredName == name && !slices.ContainsFunc(strings.Split(value, ";"), func(item string) bool {
			return !slices.Contains(strings.Split(offeredValue, ";"), item)
		})
	})
}
