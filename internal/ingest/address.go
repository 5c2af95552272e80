package ingest

import (
	"cmp"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/language"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

var (
	addressKeys = []string{"token", "priority", "trail", "languages"}
	// tokenForm is what RFC 6750 allows in a bearer token.
	tokenForm = regexp.MustCompile(`^[A-Za-z0-9._~+/-]+=*$`)

	errAddress = signal.Refuse(signal.BadRequest, "the address must end in BROADCAST/STREAM?token=TOKEN, or in BROADCAST/STREAM with the token as the stream key;"+
		" a name has 1 to 64 of A-Z a-z 0-9 _ . -. For an encoder that cannot send that, give the gateway --feed")
)

// address is where an encoder wants to publish, and how.
type address struct {
	stream    media.StreamID
	token     string
	priority  int
	trail     string   // empty if nobody has stated one
	languages []string // of the audio tracks, in order; an item may be empty
}

// parseAddress reads what follows the host in an RTMP URL, or an SRT stream id. The defaults are the gateway's.
// No error quotes the text, since a mistake may have put the token in any part of it.
func parseAddress(text string, defaults address) (address, error) {
	path, rawQuery, _ := strings.Cut(strings.TrimSpace(text), "?")
	// An encoder puts a slash and its stream key after the server's address, even if that has a query.
	rawQuery, key, _ := strings.Cut(rawQuery, "/")
	parts := strings.FieldsFunc(path+"/"+key, func(r rune) bool { return r == '/' })
	query, err := url.ParseQuery(rawQuery)
	if err != nil || len(parts) < 2 || len(parts) > 3 || signal.CheckName("", parts[0]) != nil || signal.CheckName("", parts[1]) != nil {
		return address{}, errAddress
	}
	if len(parts) == 3 {
		query.Add("token", parts[2])
	}
	for key := range query {
		if !slices.Contains(addressKeys, key) || len(query[key]) > 1 { // a mistyped priority must not pass for none
			return address{}, signal.Refuse(signal.BadRequest, "the address may give each of %s once, and nothing else", strings.Join(addressKeys, ", "))
		}
	}
	a := defaults
	a.stream, a.token, a.trail = media.StreamID{Broadcast: parts[0], Stream: parts[1]}, query.Get("token"), cmp.Or(query.Get("trail"), a.trail)
	if !tokenForm.MatchString(a.token) {
		return a, signal.Refuse(signal.Unauthorized, "the stream key must be a publish token, from `spillway token --action publish`")
	}
	if query.Has("priority") {
		if a.priority, err = strconv.Atoi(query.Get("priority")); err != nil {
			return a, errPriority
		}
	}
	if query.Has("languages") {
		a.languages = strings.Split(query.Get("languages"), ",")
	}
	if slices.ContainsFunc(a.languages, func(code string) bool { return code != "" && languageTag(code) == "" }) {
		return a, signal.Refuse(signal.BadRequest, "languages= takes a language code for each audio track, as in languages=en,es")
	}
	return a, cmp.Or(checkPriority(a.priority), checkTrail(a.trail))
}

var errPriority = signal.Refuse(signal.BadRequest, "the priority must be a whole number from %d to %d", -signal.MaxPriority, signal.MaxPriority)

func checkPriority(priority int) error {
	if priority < -signal.MaxPriority || priority > signal.MaxPriority {
		return errPriority
	}
	return nil
}

func checkTrail(text string) error {
	if trail, err := time.ParseDuration(cmp.Or(text, "0")); err != nil || trail < 0 || trail > signal.MaxTrail {
		return signal.Refuse(signal.BadRequest, "the trail must be a duration of up to %v, such as 500ms", signal.MaxTrail)
	}
	return nil
}

// languageTag returns the BCP 47 tag that browsers use for a code such as "ger" or "pt-br", or nothing if it names no language.
func languageTag(code string) string {
	tag, err := (language.Default | language.Macro).Parse(code)
	if err != nil || tag.IsRoot() {
		return ""
	}
	return tag.String()
}

// commentaryNames returns the stream that each audio track but the first is published as: STREAM.LANGUAGE, such as game.es.
// A track whose language is unknown or already taken gets its place among the audio tracks too, as in game.3 or game.es.3.
func commentaryNames(stream string, languages []string) (names []string) {
	for i, code := range languages[min(len(languages), 1):] {
		name := strings.TrimSuffix(stream+"."+languageTag(code), ".")
		if name == stream || slices.Contains(names, name) {
			name = fmt.Sprintf("%s.%d", name, i+2)
		}
		names = append(names, name)
	}
	return names
}
