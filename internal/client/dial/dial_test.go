package dial

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/rtc/transport"
)

// unusualAnswer has its transport at the session level, and lines and candidates of every awkward kind.
var unusualAnswer = strings.ReplaceAll(`v=0
o=- 1 1 IN IP4 0.0.0.0
s=-
t=0 0
a=ice-ufrag:name
a=ice-pwd:secret
a=fingerprint:sha-256 AB
m=audio 0 UDP/TLS/RTP/SAVPF 111
a=rtpmap:111 opus/48000/2
m=video 9 UDP/TLS/RTP/SAVPF 102 103
a=setup:active
a=sendonly
a=extmap:2/sendonly urn:two
a=fmtp:103 apt=102;rtx-time=300
a=rtpmap:103 rtx/90000
a=rtpmap:102 H264/90000
a=fmtp:102 packetization-mode=1
a=ssrc:6 cname:x
a=ssrc-group:FID 5 6
a=candidate:1 1 UDP 1 2001:db8::1 8000 typ host
a=candidate:1 2 udp 1 192.0.2.1 8001 typ host
a=candidate:2 1 udp 1 name.local 8000 typ host
a=candidate:3 1 tcp 1 192.0.2.1 9 typ host tcptype active
a=candidate:4 1 tcp 1 192.0.2.1 8000 typ host tcptype passive
`, "\n", "\r\n")

func TestParseAnswer(t *testing.T) {
	want := &Answer{
		Credentials: transport.Credentials{Ufrag: "name", Password: "secret"}, Fingerprint: "sha-256 AB", Active: true,
		Candidates: []transport.Candidate{
			{Addr: netip.MustParseAddrPort("[2001:db8::1]:8000")}, {Addr: netip.MustParseAddrPort("192.0.2.1:8000"), TCP: true},
		},
		Lines: []Line{{Audio: true, Send: true}, {
			Send: true, Extensions: []string{"", "urn:two"}, Source: Source{SSRC: 5, RTX: 6},
			Formats: []Format{{Name: "H264", Parameters: "packetization-mode=1", PayloadType: 102, RTX: 103}},
		}},
	}
	if got, err := ParseAnswer(unusualAnswer); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestOfferReadsBack(t *testing.T) {
	identity, err := transport.NewIdentity()
	if err != nil {
		t.Fatal(err)
	}
	lines := []Line{
		{Send: true, RIDs: []string{"l", "h"}, Extensions: []string{MidURI, "", RIDURI}, Formats: []Format{{Name: "VP8", PayloadType: 96, RTX: 97}}},
		{Send: true, Source: Source{SSRC: 1, RTX: 2}, Formats: []Format{{Name: "H264", PayloadType: 102, Parameters: "a=b"}}},
		{Audio: true, Formats: []Format{{Name: "opus", PayloadType: 111}}},
	}
	got, err := ParseAnswer(NewLocal(identity).Offer(lines) + "a=candidate:1 1 udp 1 192.0.2.1 1 typ host\r\n")
	if err != nil || !reflect.DeepEqual(got.Lines, lines) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzParseAnswer(f *testing.F) {
	f.Add(unusualAnswer)
	f.Fuzz(func(t *testing.T, text string) {
		answer, err := ParseAnswer(text)
		if err == nil && (answer.Password == "" || len(answer.Candidates) == 0 || len(answer.Candidates) > maxCandidates) {
			t.Errorf("accepted %+v", answer)
		}
	})
}

func FuzzAlternates(f *testing.F) {
	f.Add(`<turn:x>; rel="ice-server", <https://b>; rel=alternate`)
	f.Fuzz(func(t *testing.T, value string) {
		for _, door := range links(http.Header{"Link": {value}}, "alternate") {
			if !strings.Contains(value, "<"+door+">") {
				t.Errorf("%q is no link of %q", door, value)
			}
		}
	})
}

func TestPost(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Add("Link", `<turn:x>; rel="ice-server", <https://b>; rel="alternate"`)
		switch {
		case r.URL.Path == "/old":
			http.Redirect(w, r, "/new/whep", http.StatusTemporaryRedirect)
		case r.Header.Get("Authorization") != "Bearer good":
			w.Header().Set("Retry-After", "3")
			http.Error(w, "go away", http.StatusForbidden)
		default:
			w.Header().Set("Location", "session")
			w.Header().Set("Spillway-Not-Live", "cam2,cam3")
			w.Header().Set("Spillway-Keyless", "game")
			w.WriteHeader(http.StatusCreated)
			_, _ = w.Write([]byte(unusualAnswer))
		}
	}))
	defer server.Close()

	grant, err := Signaller{Token: "good"}.Post(t.Context(), server.URL+"/old", "offer")
	if err != nil || grant.Location != server.URL+"/new/session" || len(grant.NotLive) != 2 || len(grant.Keyless) != 1 || !slices.Equal(grant.Doors, []string{"https://b"}) {
		t.Errorf("got %+v, %v", grant, err)
	}
	_, err = Signaller{}.Post(t.Context(), server.URL, "offer")
	want := &RefusedError{Status: http.StatusForbidden, Detail: "go away", RetryAfter: 3 * time.Second, Doors: []string{"https://b"}}
	if refusal, _ := errors.AsType[*RefusedError](err); !reflect.DeepEqual(refusal, want) {
		t.Errorf("got %+v, want %+v", refusal, want)
	}
}

func TestLearnedDoorsKeepTheTokenSecret(t *testing.T) {
	doors, _, _, err := ParseEndpoint("https://a/whep/cup/game", "/whep/", nil)
	doors = doors.Learn([]string{"http://plain", "file:///x", "https://b/", "https://b"})
	if want := []string{"https://b", "https://a"}; err != nil || !slices.Equal(doors.All, want) {
		t.Errorf("got %v and %v, want %v", doors.All, err, want)
	}
}

func TestTheDoorThatAnsweredIsNotForgotten(t *testing.T) {
	doors, _, _, err := ParseEndpoint("https://a/whep/cup/game", "/whep/", nil)
	doors = doors.Learn([]string{"https://b", "https://c"})
	doors = doors.Learn([]string{"https://a"}) // a has died, and c has placed the session at b
	if want := []string{"https://a", "https://b", "https://c"}; err != nil || !slices.Equal(doors.All, want) {
		t.Errorf("got %v and %v, want %v", doors.All, err, want)
	}
	for letter := 'd'; letter <= 'z'; letter++ {
		doors = doors.Learn([]string{"https://" + string(letter)})
	}
	if len(doors.All) != maxLearnedDoors+1 || !slices.Contains(doors.All, "https://a") {
		t.Errorf("got %v, want the given door and the latest %d", doors.All, maxLearnedDoors)
	}
}
