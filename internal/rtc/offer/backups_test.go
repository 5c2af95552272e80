package offer_test

import (
	"net/netip"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

func TestBackupsOutrankTheOwnerAndFollowItUnlessTheClientChecksAsItReads(t *testing.T) {
	at := func(addr string, tcp bool) transport.Candidate {
		return transport.Candidate{Addr: netip.MustParseAddrPort(addr), TCP: tcp}
	}
	owner, first, second := at("192.0.2.1:5004", false), at("192.0.2.2:5004", false), at("[2001:db8::3]:5004", false)
	text := dial.NewLocal(testkit.Must(transport.NewIdentity())).Offer([]dial.Line{{Formats: []dial.Format{{Name: "VP8", PayloadType: 96}}}})
	v := testkit.Must(offer.ParseViewer(text))
	plain := v.Answer(transport.Local{Credentials: transport.NewCredentials(), Fingerprint: "sha-256 AB", Candidates: []transport.Candidate{owner}}, nil, nil)
	backups := [][]transport.Candidate{{first, at("192.0.2.2:5004", true)}, {second}}

	answer := testkit.Must(dial.ParseAnswer(v.WithBackups(plain, backups)))
	if want := []transport.Candidate{owner, first, second}; !slices.Equal(answer.Candidates, want) || !slices.Equal(answer.Backups, want[1:]) {
		t.Errorf("candidates %v, of which %v outrank the first", answer.Candidates, answer.Backups)
	}
	for client, v := range map[string]*offer.Viewer{"libdatachannel": {Libdatachannel: true}, "Firefox": {Firefox: true}} {
		if got := testkit.Must(dial.ParseAnswer(v.WithBackups(plain, backups))).Candidates; !slices.Equal(got, []transport.Candidate{first, second, owner}) {
			t.Errorf("%s gets %v", client, got)
		}
	}
}
