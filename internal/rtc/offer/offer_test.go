package offer

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pion/sdp/v3"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/transport"
)

var (
	local = transport.Local{
		Credentials: transport.Credentials{Ufrag: "ourfrag", Password: "ourpasswordourpassword"},
		Fingerprint: "sha-256 " + digest(32),
		Candidates: []transport.Candidate{
			{Addr: netip.MustParseAddrPort("192.0.2.7:8400"), TCP: true},
			{Addr: netip.MustParseAddrPort("[::ffff:192.0.2.7]:8400")},
			{Addr: netip.MustParseAddrPort("[2001:db8::7]:8400")},
		},
	}
	videos = []Source{{"game", 1, 2}, {"cam1", 3, 4}}
	audios = []Source{{Stream: "game", SSRC: 5}}
)

func digest(size int) string { return strings.Repeat("AB:", size-1) + "CD" }

// sample returns an offer from testdata with LF line ends, after replacing each pattern with the string after it.
func sample(t testing.TB, name string, edits ...string) string {
	t.Helper()
	raw, err := os.ReadFile(filepath.Join("testdata", name+".sdp"))
	if err != nil {
		t.Fatal(err)
	}
	text := strings.ReplaceAll(string(raw), "\r", "")
	for i := 0; i < len(edits); i += 2 {
		pattern := regexp.MustCompile(edits[i])
		if !pattern.MatchString(text) {
			t.Fatalf("%s has no %s", name, pattern)
		}
		text = pattern.ReplaceAllString(text, edits[i+1])
	}
	return text
}

func sampleNames(t testing.TB) (names []string) {
	files, err := os.ReadDir("testdata")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), ".sdp"); ok {
			names = append(names, name)
		}
	}
	return names
}

// answerTo answers an offer in the role that its name gives.
func answerTo(name, text string) (string, transport.Remote, error) {
	if strings.Contains(name, "sender") {
		s, err := ParseSender(text)
		if err != nil {
			return "", transport.Remote{}, err
		}
		return s.Answer(local), s.Remote, nil
	}
	v, err := ParseViewer(text)
	if err != nil {
		return "", transport.Remote{}, err
	}
	return v.Answer(local, videos, audios), v.Remote, nil
}

func wantLines(t *testing.T, text string, lines ...string) {
	t.Helper()
	for _, line := range lines {
		line, unwanted := strings.CutPrefix(line, "!")
		if strings.Contains(text, line) == unwanted {
			t.Errorf("has %q: %v, in\n%s", line, unwanted, text)
		}
	}
}

func TestTheFormOfTheTextChangesNothing(t *testing.T) {
	forms := map[string]func(string) string{
		"CRLF":               func(s string) string { return strings.ReplaceAll(s, "\n", "\r\n") },
		"no last line end":   strings.TrimSpace,
		"byte order mark":    func(s string) string { return "\ufeff" + s },
		"blank lines around": func(s string) string { return "\n" + s + "\n \n" },
		"trailing spaces":    func(s string) string { return strings.ReplaceAll(s, "\n", " \n") },
		"lower-case codecs":  strings.NewReplacer("H264/", "h264/", "VP8/", "vp8/", "OPUS/", "opus/").Replace,
		"upper-case hash":    strings.NewReplacer("sha-256", "SHA-256").Replace,
	}
	for _, name := range sampleNames(t) {
		want, wantRemote, err := answerTo(name, sample(t, name))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for form, change := range forms {
			if got, remote, err := answerTo(name, change(sample(t, name))); got != want || remote != wantRemote {
				t.Errorf("%s with %s: error %v, remote %v, answer\n%s", name, form, err, remote, got)
			}
		}
	}
}

func TestRemote(t *testing.T) {
	const name = "ffmpeg-sender"
	tests := map[string]struct {
		edits []string
		want  transport.Remote
	}{
		"in the session": {
			[]string{`a=(ice-|fingerprint|setup).*\n`, "", "a=group", "a=ice-ufrag:u\na=ice-pwd:p\na=fingerprint:sha-384 " + digest(48) + "\na=group"},
			transport.Remote{Credentials: transport.Credentials{Ufrag: "u", Password: "p"}, Fingerprint: "sha-384 " + digest(48), Brittle: true},
		},
		"of the first section, after a weak hash": {
			[]string{`(?s)ice-ufrag.*?(a=setup.*)`, "ice-ufrag:u\na=ice-pwd:p\na=fingerprint:sha-1 " + digest(20) + "\na=fingerprint:sha-512 " + strings.ToLower(digest(64)) + "\n$1"},
			transport.Remote{Credentials: transport.Credentials{Ufrag: "u", Password: "p"}, Fingerprint: "sha-512 " + digest(64), Passive: true, Brittle: true},
		},
	}
	for title, test := range tests {
		if _, got, err := answerTo(name, sample(t, name, test.edits...)); got != test.want {
			t.Errorf("%s: got %+v, %v", title, got, err)
		}
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	const viewer, sender, simulcast = "firefox-viewer", "ffmpeg-sender", "chromium-simulcast-sender-h264"
	tests := []struct {
		name, old, new string
		reason         signal.Reason
		detail         string
	}{
		{viewer, `(?s).+`, "", signal.BadOffer, "not SDP"},
		{viewer, `(?s).+`, `{"type":"offer"}`, signal.BadOffer, "not SDP"},
		{viewer, `s=-`, "nonsense", signal.BadOffer, "line 3"},
		{viewer, `m=video \d+`, "m=video soon", signal.BadOffer, "malformed"},
		{viewer, `m=video`, "m=vi\rdeo", signal.BadOffer, "malformed"},
		{viewer, `\n`, "\r", signal.BadOffer, "CRLF or LF"},
		{viewer, `s=-`, "s=" + strings.Repeat("x", MaxSize), signal.TooLarge, "at most"},
		{viewer, `(?s)m=video.*`, "", signal.BadOffer, "receives nothing"},
		{viewer, `\z`, strings.Repeat("m=audio 0 RTP/AVP 0\n", maxSections), signal.BadOffer, "m= lines"},
		{viewer, `a=recvonly`, "a=sendonly", signal.BadOffer, "receives nothing"},
		{viewer, `UDP/TLS/RTP/SAVPF`, "RTP/AVP", signal.BadOffer, "SAVPF"},
		{viewer, `VP8|AV1`, "AV2", signal.UnsupportedCodec, "VP8"},
		{viewer, `120|\b99\b`, "72", signal.UnsupportedCodec, "VP8"},
		{viewer, `a=ice-pwd.*\n`, "", signal.BadOffer, "ice-pwd is missing"},
		{viewer, `ice-ufrag:`, "ice-ufrag:a:", signal.BadOffer, "ice-ufrag"},
		{viewer, `sha-256`, "sha-1", signal.BadOffer, "sha-256"},
		{viewer, `sha-256 52:`, "sha-256 ", signal.BadOffer, "32 hexadecimal"},
		{viewer, `actpass`, "holdconn", signal.BadOffer, "a=setup"},
		{viewer, `a=group.*\n`, "", signal.BadOffer, "BUNDLE"},
		{viewer, `a=sendrecv`, "a=ice-lite", signal.BadOffer, "ice-lite"},
		{viewer, `mid:1`, "mid:0", signal.BadOffer, "twice"},
		{viewer, `mid:1`, "mid:1\ra=ice-pwd:theirs", signal.BadOffer, "a=mid"},
		{"gstreamer-webrtcbin-viewer", `mode=1`, "mode=0", signal.UnsupportedCodec, "packetization-mode=1"},
		{sender, `H264`, "H266", signal.UnsupportedCodec, "H264, VP8, AV1 or H265"},
		{sender, `opus/48000/2`, "PCMA/8000", signal.UnsupportedCodec, "Opus"},
		{sender, `sendonly`, "recvonly", signal.BadOffer, "sends no video"},
		{sender, `(?s)(m=video.*)mid:1(.*)`, "${0}${1}mid:2${2}", signal.BadOffer, "two video"},
		{sender, `ssrc:3173328941`, "ssrc:4294967296", signal.BadOffer, "32-bit"},
		{sender, `a=ssrc-group:FID.*`, "a=ssrc-group:SIM 1 2 3 4", signal.BadOffer, "more than 3"},
		{sender, `42001f`, "42001f;sprop-parameter-sets=!!", signal.BadOffer, "base64"},
		{simulcast, `l;m;h`, "l;m;h;x", signal.BadOffer, "more than 3"},
		{simulcast, `l;m;h`, "l;l", signal.BadOffer, "repeated rid"},
		{simulcast, `extmap:10 `, "extmap:15 ", signal.BadOffer, "rtp-stream-id"},
	}
	for _, test := range tests {
		_, _, err := answerTo(test.name, sample(t, test.name, test.old, test.new))
		if r, ok := errors.AsType[*signal.Refusal](err); !ok || r.Reason != test.reason || !strings.Contains(r.Detail, test.detail) {
			t.Errorf("%s with %q as %.40q: got %v, want %s naming %q", test.name, test.old, test.new, err, test.reason, test.detail)
		}
	}
}

// FuzzOffer shows that any text gets a short refusal, or an answer that is clean SDP with a line for each offered.
func FuzzOffer(f *testing.F) {
	for _, name := range sampleNames(f) {
		f.Add(sample(f, name))
	}
	clean := regexp.MustCompile(`\A([vostmca]=[ -~]*\r\n)+\z`)
	f.Fuzz(func(t *testing.T, text string) {
		for _, role := range []string{"viewer", "sender"} {
			answer, _, err := answerTo(role, text)
			if err != nil {
				if r, ok := errors.AsType[*signal.Refusal](err); !ok || len(r.Detail) > 1000 || strings.ContainsAny(r.Detail, "\r\n") {
					t.Fatalf("refused with %q", err)
				}
				continue
			}
			var parsed sdp.SessionDescription
			offered, _ := parse(text)
			if err := parsed.UnmarshalString(answer); err != nil || !clean.MatchString(answer) || len(parsed.MediaDescriptions) != len(offered.sections) {
				t.Fatalf("%v in %q", err, answer)
			}
		}
	})
}

// Anyone may send an offer to a public door, and the door may pass it to several edges.
func TestARepeatedFormatIsReadOnce(t *testing.T) {
	const repeats = MaxSize / 7
	text := sample(t, "chromium-viewer-1video",
		`(m=video .*)`, "${1}"+strings.Repeat(" 97", repeats),
		`a=fmtp:97 `, "a=fmtp:97 "+strings.Repeat("x;", repeats))
	began := time.Now()
	if _, err := ParseViewer(text); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); took > time.Second {
		t.Errorf("an offer of %d bytes took %v", len(text), took)
	}
}

func TestASoleFingerprintIsTheOneThatParsingFinds(t *testing.T) {
	other, viewers := "sha-256 "+strings.Repeat("AB:", 31)+"AB\r\n", 0
	for _, name := range sampleNames(t) {
		text := sample(t, name)
		parsed, err := ParseViewer(text)
		if err != nil || strings.Contains(text, "sha-512") { // aiortc names several hashes
			continue
		}
		viewers++
		if sole, ok := SoleFingerprint(text); !ok || !strings.EqualFold(sole, parsed.Remote.Fingerprint) {
			t.Errorf("%s gives %q, and not %q", name, sole, parsed.Remote.Fingerprint)
		}
		for _, key := range []string{"a=fingerprint:", " a= fingerprint : ", "a=x-fingerprint:"} {
			for _, forged := range []string{strings.Replace(text, "\nm=", "\n"+key+other+"m=", 1), text + key + other} {
				if sole, ok := SoleFingerprint(forged); ok {
					t.Errorf("%s with %q gives %q", name, key, sole)
				}
			}
		}
	}
	if _, ok := SoleFingerprint("v=0\r\n"); ok || viewers == 0 {
		t.Errorf("an offer without a fingerprint has one, or none of the samples is a viewer's")
	}
}
