package offer

import (
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

func TestAnAnswerRepeatsTheProfileAndTierOfH265(t *testing.T) {
	local := dial.NewLocal(testkit.Must(transport.NewIdentity()))
	for offered, want := range map[string]string{
		"level-id=93;profile-id=2;tier-flag=0;tx-mode=SRST": "a=fmtp:96 profile-id=2;tier-flag=0",
		"tier-flag=1":  "a=fmtp:96 profile-id=1;tier-flag=1",
		"profile-id=1": "a=rtpmap:96 H265",
		"profile-id=4": "",
	} {
		text := local.Offer([]dial.Line{{Formats: []dial.Format{{Name: "H265", PayloadType: 96, Parameters: offered}}}})
		viewer, viewersErr := ParseViewer(text)
		sender, err := ParseSender(strings.ReplaceAll(text, "a=recvonly", "a=sendonly"))
		if (err != nil) != (want == "") || (viewersErr != nil) != (want == "") {
			t.Errorf("with %s, a sender gets %v and a viewer %v", offered, err, viewersErr)
		} else if want != "" && (!strings.Contains(sender.Answer(transport.Local{}), want) || !strings.Contains(viewer.Answer(transport.Local{}, []Source{{SSRC: 2}}, nil), want)) {
			t.Errorf("with %s, an answer lacks %s", offered, want)
		}
	}
}
