package viewer

import (
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Target is what to watch and where to ask. It is immutable.
type Target struct {
	doors   dial.Doors
	path    string
	query   url.Values
	streams int
}

// ParseTarget takes a WHEP endpoint, and the base URLs of other front doors that serve the same path.
// The endpoint's "streams" parameter, if it has one, says how many streams there are.
func ParseTarget(endpoint string, doors []string) (Target, error) {
	all, path, query, err := dial.ParseEndpoint(endpoint, "/whep/", doors)
	if err != nil {
		return Target{}, err
	}
	t := Target{doors: all, path: path, query: query}
	if t.streams = len(t.Streams()); t.streams > signal.MaxStreams {
		return Target{}, fmt.Errorf("%d streams are more than the %d that a session carries", t.streams, signal.MaxStreams)
	}
	return t, nil
}

// Streams returns the streams' names. Without a "streams" parameter there is one, named by the end of the path.
func (t Target) Streams() []string {
	if listed := t.query["streams"]; listed != nil {
		return strings.Split(strings.Join(listed, ","), ",")
	}
	return []string{t.path[strings.LastIndex(t.path, "/")+1:]}
}

// WithLayers returns a target that asks for at most the given layers: one for all streams, or one for each.
func (t Target) WithLayers(layers []int) (Target, error) {
	if len(layers) != 1 && len(layers) != t.streams {
		return Target{}, fmt.Errorf("%d layers were given for %d streams", len(layers), t.streams)
	}
	items := make([]string, len(layers))
	for i, layer := range layers {
		if layer < 0 || layer >= media.MaxLayers {
			return Target{}, fmt.Errorf("layer %d is not between 0 and %d", layer, media.MaxLayers-1)
		}
		items[i] = strconv.Itoa(layer)
	}
	t.query = maps.Clone(t.query)
	t.query.Set("layer", strings.Join(items, ","))
	return t, nil
}

// ticket names the edge that a viewer is leaving. Only one that has played may use it to be let in ahead of newcomers.
type ticket struct {
	text   string
	from   string // the backup to which its session has migrated, if it has
	played bool
}

// url returns where to post an offer at one door. The sightings are by line: the streams' video, then their audio.
func (t Target) url(door string, ticket ticket, after []cursor, sightings ...media.Sighting) string {
	query := maps.Clone(t.query)
	if ticket.text != "" {
		key := "avoid"
		if ticket.played {
			key = "ticket"
		}
		query.Set(key, ticket.text)
		if ticket.from != "" {
			query.Set("from", ticket.from)
		}
		query.Del("edge") // the first choice has had its turn
	}
	if slices.ContainsFunc(after, func(c cursor) bool { return c.set }) {
		items := make([]string, len(after))
		for i, c := range after {
			if c.set {
				items[i] = strconv.FormatUint(uint64(c.timestamp), 10)
			}
		}
		query.Set("after", strings.Join(items, ","))
	}
	for kind, key := range []string{"seen", "heard"} {
		items := make([]string, t.streams)
		for line, s := range sightings {
			if s.Name != 0 && line/t.streams == kind {
				age := strconv.FormatInt(min(s.Age.Milliseconds(), math.MaxUint32), 10)
				if s.Age == media.StillPlaying {
					age = "playing"
				}
				items[line%t.streams] = fmt.Sprintf("%d:%d:%s", s.Name, s.Timestamp, age)
				query.Set(key, strings.Join(items, ","))
			}
		}
	}
	return strings.TrimSuffix(door+t.path+"?"+query.Encode(), "?")
}
