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
func Commentaries(broadcast string, streams []string, audioOnly []media.StreamID) (found []Commentary) {
	for _, stream := range streams {
		if !slices.Contains(audioOnly, media.StreamID{Broadcast: broadcast, Stream: stream}) {
			continue
		}
		if parts := trackName.FindStringSubmatch(stream); parts != nil && slices.Contains(streams, parts[1]) {
			found = append(found, Commentary{Stream: stream, Language: parts[2], Of: parts[1]})
		} else if _, err := language.Parse(stream); err == nil && languageName.MatchString(stream) {
			found = append(found, Commentary{Stream: stream, Language: stream})
		}
	}
	if len(found) == len(streams) {
		return nil
	}
	return found
}
