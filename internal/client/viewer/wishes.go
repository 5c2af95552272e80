package viewer

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Wish is what a viewer wants of one stream.
type Wish struct {
	Stream string
	// Layer is the highest wanted, 0 being the lowest.
	Layer int
	// Height, unless it is zero, is how many pixels high the video is shown. No layer above the lowest that has so many is sent.
	Height int
	// Muted stops the audio, and Paused the video.
	Muted, Paused bool
}

// wanted is a stream that the viewer has had a wish for. It keeps its place among the others for good, and frames are reported by that.
type wanted struct {
	Wish
	dropped bool
}

// plays reports whether the stream's audio, or else its video, is wanted.
func (w wanted) plays(audio bool) bool {
	return !w.dropped && (audio && !w.Muted || !audio && !w.Paused)
}

// readWishes returns what an endpoint's query asks of some streams. What is malformed is left for the server to refuse.
func readWishes(streams []string, query url.Values) []wanted {
	number := func(key string, i, otherwise int) int {
		items := strings.Split(strings.Join(query[key], ","), ",")
		if n, err := strconv.Atoi(items[i%len(items)]); err == nil {
			return n
		}
		return otherwise
	}
	all := make([]wanted, len(streams))
	for i, stream := range streams {
		all[i].Wish = Wish{stream, min(number("layer", i, media.MaxLayers), media.MaxLayers-1), number("height", i, 0), number("mute", i, 0) != 0, number("pause", i, 0) != 0}
	}
	return all
}

// Wishes returns those for the streams that are watched.
func (t Target) Wishes() (wishes []Wish) {
	for _, w := range t.wanted {
		if !w.dropped {
			wishes = append(wishes, w.Wish)
		}
	}
	return wishes
}

// WithLayers returns a target that asks for at most the given layers: one for all streams, or one for each.
func (t Target) WithLayers(layers []int) (Target, error) {
	wishes := t.Wishes()
	if len(layers) != 1 && len(layers) != len(wishes) {
		return Target{}, fmt.Errorf("%d layers were given for %d streams", len(layers), len(wishes))
	}
	for i := range wishes {
		wishes[i].Layer = layers[i%len(layers)]
	}
	return t.With(wishes)
}

// With returns a target that has these wishes. Its other streams are dropped.
func (t Target) With(wishes []Wish) (Target, error) {
	if len(wishes) == 0 || len(wishes) > signal.MaxStreams {
		return Target{}, fmt.Errorf("a session carries from 1 to %d streams, not %d", signal.MaxStreams, len(wishes))
	}
	first := t.wanted[0].Stream
	t.wanted = slices.Clone(t.wanted)
	for i := range t.wanted {
		t.wanted[i].dropped = true
	}
	for _, wish := range wishes {
		i := slices.IndexFunc(t.wanted, func(w wanted) bool { return w.Stream == wish.Stream })
		if i < 0 {
			if err := signal.CheckName("stream", wish.Stream); err != nil {
				return Target{}, err
			}
			i, t.wanted = len(t.wanted), append(t.wanted, wanted{dropped: true})
		}
		switch {
		case !t.wanted[i].dropped:
			return Target{}, fmt.Errorf("%s is wished for twice", wish.Stream)
		case wish.Layer < 0 || wish.Layer >= media.MaxLayers:
			return Target{}, fmt.Errorf("layer %d is not between 0 and %d", wish.Layer, media.MaxLayers-1)
		case wish.Height < 0:
			return Target{}, errors.New("a height cannot be negative")
		}
		t.wanted[i] = wanted{Wish: wish}
	}
	t.streams, t.query = len(t.wanted), maps.Clone(t.query)
	if !t.query.Has("streams") && t.streams > 1 {
		t.path = strings.TrimSuffix(t.path, "/"+first)
	}
	if t.query.Has("streams") || t.streams > 1 {
		t.set(t.query, "streams", func(i int) string { return t.wanted[i].Stream })
	}
	t.set(t.query, "layer", func(i int) string { return strconv.Itoa(t.wanted[i].Layer) })
	t.set(t.query, "height", func(i int) string { return when(t.wanted[i].Height > 0, strconv.Itoa(t.wanted[i].Height)) })
	t.set(t.query, "mute", func(i int) string { return when(t.wanted[i].Muted, "1") })
	t.set(t.query, "pause", func(i int) string { return when(t.wanted[i].Paused, "1") })
	return t, nil
}

func when(holds bool, text string) string {
	if holds {
		return text
	}
	return ""
}

// set gives a key of a query an item for each stream that is watched, or leaves it out if all are empty.
func (t Target) set(query url.Values, key string, item func(stream int) string) {
	var items []string
	for i, w := range t.wanted {
		if !w.dropped {
			items = append(items, item(i))
		}
	}
	if query.Del(key); strings.Join(items, "") != "" {
		query.Set(key, strings.Join(items, ","))
	}
}
