package frontdoor

import (
	"fmt"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
)

// subscriptions spells out what a query asks for, as stream:layer@after.
func subscriptions(stream, rawQuery string) string {
	query, _ := url.ParseQuery(rawQuery)
	parsed, err := parseSubscriptions("cup", stream, query)
	if err != nil {
		return string(signal.AsRefusal(err).Reason)
	}
	var words []string
	for _, wanted := range parsed {
		word := fmt.Sprintf("%s:%d", wanted.Stream, wanted.Layer)
		if wanted.After != nil {
			word += fmt.Sprint("@", *wanted.After)
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

func TestQueries(t *testing.T) {
	const bad = "bad-request"
	for _, c := range []struct{ stream, query, want string }{
		{"game", "", "game:2"},
		{"game", "layer=0&after=0", "game:0@0"},
		{"game", "layer=&after=", "game:2"},
		{"game", "layer=9&after=4294967295", "game:2@4294967295"},
		{"", "streams=b,a,c&layer=2,0,&after=1,,3", "b:2@1 a:0 c:2@3"},
		{"", "streams=a&streams=b&layer=0&layer=1&after=&after=7", "a:0 b:1@7"},
		{"", "streams=a,+b&layer=1", "a:1 b:1"},
		{"", "", bad},
		{"game", "streams=a", bad},
		{"", "streams=a,a", bad},
		{"", "streams=a,,b", bad},
		{"", "streams=1,2,3,4,5,6,7,8,9", bad},
		{"", "streams=a,b&after=5", bad},
		{"", "streams=a,b,c&layer=1,2", bad},
		{"game", "layer=-1", bad},
		{"game", "layer=top", bad},
		{"game", "after=4294967296", bad},
		{"<script>", "", bad},
		{"..", "", bad},
		{"line\n", "", bad},
		{strings.Repeat("a", 65), "", bad},
	} {
		if got := subscriptions(c.stream, c.query); got != c.want {
			t.Errorf("%q?%s: got %s, want %s", c.stream, c.query, got, c.want)
		}
	}
}

func FuzzParseSubscriptions(f *testing.F) {
	f.Add("", "streams=b,a,c&layer=2,0,&after=1,,3")
	f.Add("game", "layer=1")
	f.Fuzz(func(t *testing.T, stream, rawQuery string) {
		query, _ := url.ParseQuery(rawQuery)
		parsed, err := parseSubscriptions("cup", stream, query)
		if (err == nil) == (len(parsed) == 0) || len(parsed) > signal.MaxStreams {
			t.Fatalf("%d subscriptions and the error %v", len(parsed), err)
		}
		for _, wanted := range parsed {
			if wanted.Layer < 0 || wanted.Layer > topLayer || url.PathEscape(wanted.Stream) != wanted.Stream {
				t.Errorf("accepted %+v", wanted)
			}
		}
	})
}

func TestICEServers(t *testing.T) {
	for text, want := range map[string]string{
		"stun:stun.example.com:3478": `<stun:stun.example.com:3478>; rel="ice-server"`,
		`turns://me:p%40ss"@[2001:db8::1]:443?transport=tcp`: `<turns:[2001:db8::1]:443?transport=tcp>; rel="ice-server"; ` +
			`username="me"; credential="p@ss\""; credential-type="password"`,
		"turn:turn.example.com":            "",
		"turn:me:a%0Ab@turn.example.com":   "",
		"https://me:pass@turn.example.com": "",
	} {
		if got, err := ParseICEServer(text, ""); got.link != want || (err != nil) != (want == "") {
			t.Errorf("%s: got %s, %v", text, got.link, err)
		}
	}
}

func FuzzParseICEServer(f *testing.F) {
	f.Add("turn:me:pass@turn.example.com:3478?transport=udp")
	f.Fuzz(func(t *testing.T, text string) {
		if server, _ := ParseICEServer(text, ""); strings.ContainsAny(server.link, "\r\n\x00") {
			t.Errorf("%q cannot stand in a header", server.link)
		}
	})
}

func TestOneAddressCannotTakeTheWholeDoor(t *testing.T) {
	l := newLimits()
	var leaves []func()
	enterUntilRefused := func(format string) (entered int, reason signal.Reason) {
		for ; ; entered++ {
			leave, err := l.enter(fmt.Sprintf(format, entered+1))
			if err != nil {
				return entered, signal.AsRefusal(err).Reason
			}
			leaves = append(leaves, leave)
		}
	}
	if entered, reason := enterUntilRefused("[2001:db8::%x]:443"); entered != maxPerAddress || reason != signal.RateLimited {
		t.Errorf("one subscriber got %d requests in, then %s", entered, reason)
	}
	if entered, reason := enterUntilRefused("203.0.113.7:%d"); entered != maxUnderWay-maxPerAddress || reason != signal.Busy {
		t.Errorf("the next got %d, then %s", entered, reason)
	}
	for _, leave := range leaves {
		leave()
	}
	if l.underWay != 0 || len(l.byAddress) != 0 {
		t.Errorf("%d requests and %d addresses are left", l.underWay, len(l.byAddress))
	}
}

func TestOtherDoorsAreNearAndFarInTurn(t *testing.T) {
	doors := func(names string) (members []fleet.Member) {
		for _, name := range names {
			members = append(members, fleet.Member{Name: string(name)})
		}
		return members
	}
	for _, c := range []struct{ near, far, want string }{
		{"abcde", "VWXYZ", "aVbWcXdY"}, {"abcdefghi", "", "abcdefgh"}, {"", "XY", "XY"}, {"a", "XYZ", "aXYZ"}, {"", "", ""},
	} {
		if got := inTurn(doors(c.near), doors(c.far)); !reflect.DeepEqual(got, doors(c.want)) {
			t.Errorf("near %q, far %q: got %v, want %s", c.near, c.far, got, c.want)
		}
	}
}

func TestAnOriginTakesNoSenderWithoutAHolder(t *testing.T) {
	if _, err := (SessionService{}).publish(t.Context(), signal.PublishRequest{}); err == nil || signal.AsRefusal(err).Reason != signal.Unauthorized {
		t.Errorf("got %v", err)
	}
}
