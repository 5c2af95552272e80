package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/control/signal"
)

var secret = "eyJ" + strings.Repeat("secret.", 12)

func TestAddressesAsEncodersJoinThem(t *testing.T) {
	for text, want := range map[string]string{
		"cup/game?token=T":        "1 1s []",
		"/cup/game/T\n":           "1 1s []",
		"cup/game//T?priority=-3": "-3 1s []",
		"cup/game?token=T/":       "1 1s []",
		"cup/game?priority=2&trail=0&languages=,spa,de/T": "2 0 [ spa de]",
		"cup/game":                       "must be a publish token",
		"cup/game?token=T%0d%0aHost:x":   "must be a publish token",
		"":                               "BROADCAST/STREAM",
		"cup/T":                          "BROADCAST/STREAM",
		"cup/../T":                       "BROADCAST/STREAM",
		"live/cup/game/T":                "BROADCAST/STREAM",
		"cup/game?token=T%":              "BROADCAST/STREAM",
		"cup/game?T":                     "and nothing else",
		"cup/game?token=T&prio=2":        "and nothing else",
		"cup/game/T?token=T":             "once",
		"cup/game?token=T&priority=1001": "from -1000 to 1000",
		"cup/game?token=T&priority=T":    "from -1000 to 1000",
		"cup/game?token=T&trail=500":     "such as 500ms",
		"cup/game?token=T&languages=en,not-a-language-1-T": "language code",
	} {
		a, err := parseAddress(strings.ReplaceAll(text, "T", secret), address{priority: 1, trail: "1s"})
		got := fmt.Sprint(err)
		if err == nil && a.stream.String() == "cup/game" && a.token == secret {
			got = fmt.Sprint(a.priority, " ", a.trail, " ", a.languages)
		}
		if !strings.Contains(got, want) || strings.Contains(got, "secret") {
			t.Errorf("%q gives %q, not %q", text, got, want)
		}
	}
}

func TestCommentariesAreNamedByTheirLanguages(t *testing.T) {
	got := commentaryNames("game", []string{"eng", "spa", "ger", "fre", "chi", "PT-br", "und", "", "spa", "?!"})
	if want := strings.Fields("game.es game.de game.fr game.zh game.pt-BR game.7 game.8 game.es.9 game.10"); !slices.Equal(got, want) {
		t.Errorf("the names are %q", got)
	}
}

func FuzzAddress(f *testing.F) {
	f.Add("cup/game?priority=2&trail=1s&languages=en,pt-br/T")
	f.Add("cup/game?token=T")
	f.Fuzz(func(t *testing.T, text string) {
		a, err := parseAddress(strings.ReplaceAll(text, "T", secret), address{})
		if logged := fmt.Sprint(a.stream, err); strings.Contains(logged, secret) {
			t.Errorf("the log would hold %s", logged)
		}
		if err == nil && (signal.CheckName("", a.stream.Stream) != nil || a.token == "" || strings.ContainsAny(a.token, " \r\n")) {
			t.Errorf("%+v was accepted", a)
		}
	})
}
