package frontdoor

import (
	"regexp"
	"slices"

	"golang.org/x/text/language"

	"spillway.example/spillway/internal/media"
)

// streamList is the answer to GET /streams.
type streamList struct {
	Streams      []string     `json:"streams"`
	Commentaries []Commentary `json:"commentaries,omitempty"`
	// HLS holds the base URLs of packagers, or of the CDNs in front of them.
	HLS []string `json:"hls,omitempty"`
	// Partial says that a part of the fleet is out of reach, and may have other streams.
	Partial bool `json:"partial,omitempty"`
	// Only a shared list has these. A page asks again no sooner than AgainMs, and one that has waited offers at a random moment within SpreadMs.
	AgainMs  int64 `json:"again_ms,omitempty"`
	SpreadMs int64 `json:"spread_ms,omitempty"`
}

// Commentary is a stream of audio alone whose name gives its language.
type Commentary struct {
	Stream string `json:"stream"`
	// Language is a BCP 47 tag, a track's number, or both, as in es.3.
	Language string `json:"language"`
	// Of names the stream whose audio it replaces. Without one, it plays beside the other streams.
	Of string `json:"of,omitempty"`
}

var (
	trackName = regexp.MustCompile(`^(.+?)\.([a-z]{2,3}(?:-[A-Z0-9][A-Za-z0-9]+)*(?:\.\d+)?|\d+)$`)
	// languageName takes no code of three letters, since mic and mix are such codes too.
	languageName = regexp.MustCompile(`^[a-z]{2}(-[A-Z0-9][A-Za-z0-9]+)*$`)
)

// Commentaries picks the commentaries from a broadcast's streams. A broadcast of nothing else has none, so that it can be played.
// While a stream is not live, the first of its languages takes its place, so that they are not all heard at once.
func Commentaries(broadcast string, streams []string, audioOnly []media.StreamID) (found []Commentary) {
	standIns := map[string]string{}
	for _, stream := range streams {
		if !slices.Contains(audioOnly, media.StreamID{Broadcast: broadcast, Stream: stream}) {
			continue
		}
		switch parts := trackName.FindStringSubmatch(stream); {
		case isLanguage(stream):
			found = append(found, Commentary{Stream: stream, Language: stream})
		case parts == nil:
		case slices.Contains(streams, parts[1]):
			found = append(found, Commentary{Stream: stream, Language: parts[2], Of: parts[1]})
		case !isLanguage(parts[2]):
		case standIns[parts[1]] == "":
			standIns[parts[1]] = stream
		default:
			found = append(found, Commentary{Stream: stream, Language: parts[2], Of: standIns[parts[1]]})
		}
	}
	if len(found) == len(streams) {
		return nil
	}
	return found
}

func isLanguage(name string) bool {
	_, err := language.Parse(name)
	return err == nil && languageName.MatchString(name)
}
