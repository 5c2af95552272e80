package frontdoor

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// topLayer is what a viewer gets who names no layer, or one above those that can exist.
const topLayer = media.MaxLayers - 1

// parseSubscriptions reads what a viewer wants. The stream is the one in the path, if there is one.
func parseSubscriptions(broadcast, stream string, query url.Values) ([]signal.Subscription, error) {
	streams, err := parseStreams(stream, query)
	if err != nil {
		return nil, err
	}
	if err := checkNames(broadcast, streams...); err != nil {
		return nil, err
	}
	layers, afters, seen, heard := items(query, "layer"), items(query, "after"), items(query, "seen"), items(query, "heard")
	if len(layers) == 1 {
		layers = slices.Repeat(layers, len(streams))
	}
	mutes, pauses, heights := items(query, "mute"), items(query, "pause"), items(query, "height")
	if slices.ContainsFunc([][]string{layers, afters, seen, heard, mutes, pauses, heights}, func(list []string) bool { return len(list) != 0 && len(list) != len(streams) }) {
		return nil, signal.Refuse(signal.BadRequest, "layer=, after=, seen=, heard=, mute=, pause= and height= take one item for each of the %d streams; an item may be empty", len(streams))
	}
	subscriptions := make([]signal.Subscription, len(streams))
	for i, stream := range streams {
		layer, badLayer := number("layer", layers, i)
		height, badHeight := number("height", heights, i)
		mute, badMute := number("mute", mutes, i)
		pause, badPause := number("pause", pauses, i)
		if err := cmp.Or(badLayer, badHeight, badMute, badPause); err != nil {
			return nil, err
		}
		subscriptions[i] = signal.Subscription{Stream: stream, Layer: topLayer, Muted: mute != nil && *mute != 0, Paused: pause != nil && *pause != 0}
		if layer != nil {
			subscriptions[i].Layer = int(min(*layer, topLayer))
		}
		if height != nil {
			subscriptions[i].Height = int(*height)
		}
		if subscriptions[i].After, err = number("after", afters, i); err != nil {
			return nil, err
		}
		if subscriptions[i].Seen, err = sighting("seen", seen, i); err != nil {
			return nil, err
		}
		if subscriptions[i].Heard, err = sighting("heard", heard, i); err != nil {
			return nil, err
		}
		if last := subscriptions[i].Seen; subscriptions[i].After == nil && last.Name != 0 {
			subscriptions[i].After = &last.Timestamp
		}
	}
	return subscriptions, nil
}

func parseStreams(inPath string, query url.Values) ([]string, error) {
	streams := items(query, "streams")
	switch {
	case inPath != "" && len(streams) == 0:
		return []string{inPath}, nil
	case inPath != "" || len(streams) == 0:
		return nil, signal.Refuse(signal.BadRequest, "name the streams either as /whep/{broadcast}/{stream} or as /whep/{broadcast}?streams=a,b")
	case len(streams) > signal.MaxStreams:
		return nil, signal.Refuse(signal.BadRequest, "a session can have at most %d streams", signal.MaxStreams)
	case repeats(streams):
		return nil, signal.Refuse(signal.BadRequest, "streams= names a stream twice")
	}
	return streams, nil
}

// parsePlayoutDelay reads playout-delay=DURATION, and returns zero if it is absent.
func parsePlayoutDelay(query url.Values) (time.Duration, error) {
	if !query.Has("playout-delay") {
		return 0, nil
	}
	text := strings.TrimSpace(strings.Join(query["playout-delay"], ","))
	delay, err := time.ParseDuration(text)
	if err != nil || delay < signal.MinPlayoutDelay || delay > signal.MaxPlayoutDelay {
		return 0, signal.Refuse(signal.BadRequest, "playout-delay=%.20q is not a duration from %v to %v with a unit, such as 300ms", text, signal.MinPlayoutDelay, signal.MaxPlayoutDelay)
	}
	return delay, nil
}

// parseRank reads a sender's priority and trail. A priority that is mistyped must not pass for none, which would replace the sender on air.
func parseRank(rawQuery string) (signal.Rank, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return signal.Rank{}, signal.Refuse(signal.BadRequest, "the query is malformed")
	}
	trail, err := parseTrail(query)
	if err != nil {
		return signal.Rank{}, err
	}
	own := query.Has("encoder")
	if own && slices.ContainsFunc(query["encoder"], func(value string) bool { return value != "own" }) {
		return signal.Rank{}, signal.Refuse(signal.BadRequest, "encoder=%.20q is not known: write encoder=own if no other connection shares this encoder, or leave it out", strings.Join(query["encoder"], ","))
	}
	for _, given := range query["twins"] {
		if err := signal.CheckName("twins", given); err != nil {
			return signal.Rank{}, err
		}
	}
	if !query.Has("priority") {
		for key, values := range query {
			if resemblesPriority(key) || strings.Contains(strings.ToLower(strings.Join(values, ",")), "priority=") {
				return signal.Rank{}, signal.Refuse(signal.BadRequest, "%.20q seems to hold a mistyped priority: write ?priority=N, or &priority=N after another key", key)
			}
		}
		return signal.Rank{Trail: trail, OwnEncoder: own, Twins: query.Get("twins")}, nil
	}
	text := strings.TrimSpace(strings.Join(query["priority"], ","))
	priority, err := strconv.Atoi(text)
	if err != nil || priority < -signal.MaxPriority || priority > signal.MaxPriority {
		return signal.Rank{}, signal.Refuse(signal.BadRequest, "priority=%.20q is not a whole number from %d to %d", text, -signal.MaxPriority, signal.MaxPriority)
	}
	return signal.Rank{Priority: priority, StandsBy: true, Trail: trail, OwnEncoder: own, Twins: query.Get("twins")}, nil
}

// parseTrail reads trail=DURATION. It requires a unit, since a bare number could be seconds or milliseconds.
func parseTrail(query url.Values) (signal.Trail, error) {
	if !query.Has("trail") {
		return signal.Trail{}, nil
	}
	text := strings.TrimSpace(strings.Join(query["trail"], ","))
	length, err := time.ParseDuration(text)
	if err != nil || length < 0 || length > signal.MaxTrail {
		return signal.Trail{}, signal.Refuse(signal.BadRequest, "trail=%.20q is not a duration from 0 to %.0fm with a unit, such as 800ms or 1.5s", text, signal.MaxTrail.Minutes())
	}
	return signal.Trail{Stated: true, Length: length}, nil
}

// parseLabels reads a sender's own label, and that of the sender with which it is not to share an origin.
func parseLabels(query url.Values) (label, apartFrom string, err error) {
	for _, given := range slices.Concat(query["label"], query["apart-from"]) {
		if err := signal.CheckName("label", given); err != nil {
			return "", "", err
		}
	}
	return query.Get("label"), query.Get("apart-from"), nil
}

// resemblesPriority reports whether a key is prio, or has the letters of priority but for one slip.
// Other unknown keys are ignored, since a proxy or an encoder may add its own.
func resemblesPriority(key string) bool {
	key = strings.ToLower(key)
	missing, extra := "priority", 0
	for _, letter := range key {
		before, after, found := strings.Cut(missing, string(letter))
		if missing = before + after; !found && unicode.IsLetter(letter) {
			extra++
		}
	}
	return key == "prio" || max(len(missing), extra) <= 1
}

// items returns a list that is given with commas, by repeating the key, or both.
func items(query url.Values, key string) []string {
	joined := strings.Join(query[key], ",")
	if joined == "" {
		return nil
	}
	list := strings.Split(joined, ",")
	for i, item := range list {
		list[i] = strings.TrimSpace(item)
	}
	return list
}

// number returns the list's item i, or nil if it is empty or the list is.
func number(key string, list []string, i int) (*uint32, error) {
	if len(list) == 0 || list[i] == "" {
		return nil, nil
	}
	n, err := strconv.ParseUint(list[i], 10, 32)
	if err != nil {
		return nil, signal.Refuse(signal.BadRequest, "%s=%.20q is not a whole number from 0 to 4294967295", key, list[i])
	}
	return new(uint32(n)), nil
}

// sighting returns the list's item i, which is NAME:TIMESTAMP:MILLISECONDS, or zero if it is empty or the list is.
// In seen=, the word "playing" may take the place of the milliseconds.
func sighting(key string, list []string, i int) (media.Sighting, error) {
	if len(list) == 0 || list[i] == "" {
		return media.Sighting{}, nil
	}
	var numbers []uint32
	parts := strings.Split(list[i], ":")
	playing := key == "seen" && parts[len(parts)-1] == "playing"
	if playing {
		parts[len(parts)-1] = "0"
	}
	for _, part := range parts {
		if n, err := strconv.ParseUint(part, 10, 32); err == nil {
			numbers = append(numbers, uint32(n))
		}
	}
	if len(parts) != 3 || len(numbers) != 3 || !media.PublicationName(numbers[0]).Valid() {
		return media.Sighting{}, signal.Refuse(signal.BadRequest, "%s=%.40q is not NAME:TIMESTAMP:MILLISECONDS, with an odd CSRC as the name and each number under 2^32", key, list[i])
	}
	age := time.Duration(numbers[2]) * time.Millisecond
	if playing {
		age = media.StillPlaying
	}
	return media.Sighting{Name: media.PublicationName(numbers[0]), Timestamp: numbers[1], Age: age}, nil
}

func checkNames(broadcast string, streams ...string) error {
	for _, stream := range streams {
		if err := signal.CheckName("stream", stream); err != nil {
			return err
		}
	}
	return signal.CheckName("broadcast", broadcast)
}
