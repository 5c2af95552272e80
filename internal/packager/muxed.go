package packager

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/packager/hls"
)

const noAudio = "none"

// audioNames are the values of the parameter with.
var audioNames = map[string]hls.Rendition{hls.Opus.String(): hls.Opus, hls.AAC.String(): hls.AAC, noAudio: hls.NoAudio}

// muxedShifts returns the parameters of the muxed playlists for some layers, which are followed by their audio if there is any.
func muxedShifts(ctx context.Context, s *stream, offers []hls.Offer) url.Values {
	layer, shifts := offers[0].Rendition, url.Values{with: {noAudio}}
	if last := offers[len(offers)-1].Rendition; layer.IsVideo() && !last.IsVideo() {
		shifts.Set(with, last.String())
	}
	audio, longGroups := audioNames[shifts.Get(with)], false
	// It matters then which segment the player's first playlist ends with, so its request is given the whole time until the next.
	if s.read(func(state *hls.Stream) { longGroups = state.HasLongGroups(layer) }); longGroups {
		awaitSegment(ctx, s, layer, audio, newestMuxed(s, layer, audio))
	}
	s.read(func(state *hls.Stream) {
		segments := state.BehindForKeyframe(layer, audio)
		if segments > 0 {
			shifts.Set(behind, strconv.Itoa(segments))
		}
		if !state.HasEnoughForChromium(layer, audio, segments) {
			shifts.Set(early, strconv.FormatInt(hls.Time(state.Newest()).Add(maxWait).Unix(), 10))
		}
	})
	return shifts
}

// muxedPlaylist holds a request for the very playlist that the browser has, until there is a newer one.
//
// Chromium's own player takes the time before it plays for a pause. If it has fetched all its segments by then, it reloads
// the playlist once, and gives up unless that has a new one. Only the entity tag tells that reload from a first request.
func (p *Packager) muxedPlaylist(ctx context.Context, w http.ResponseWriter, r *http.Request, request frontdoor.PlaylistRequest, layer hls.Rendition) ([]byte, error) {
	s, err := p.liveStream(request.Stream)
	if err != nil {
		return nil, err
	}
	audio := audioNames[request.Query.Get(with)] // livePlaylist refuses any other name
	newest := newestMuxed(s, layer, audio)
	text, err := p.livePlaylist(ctx, request, layer)
	if err == nil && entityTag(text) == r.Header.Get("If-None-Match") {
		awaitSegment(ctx, s, layer, audio, newest)
		text, err = p.livePlaylist(ctx, request, layer)
	}
	if err == nil {
		w.Header().Set("ETag", entityTag(text))
		r.Header.Del("Range") // which is that of the copy that the browser has
	}
	return text, err
}

func entityTag(text []byte) string { return fmt.Sprintf(`"%.8x"`, sha256.Sum256(text)) }

func newestMuxed(s *stream, layer, audio hls.Rendition) (newest int64) {
	s.read(func(state *hls.Stream) { newest = state.NewestMuxed(layer, audio) })
	return newest
}

// awaitSegment waits until a muxed playlist has another newest segment, or that is overdue.
func awaitSegment(ctx context.Context, s *stream, layer, audio hls.Rendition, had int64) {
	due, cancel := context.WithTimeout(ctx, hls.MaxSegmentLength.Duration())
	defer cancel()
	s.await(due, func(state *hls.Stream) bool { return state.NewestMuxed(layer, audio) != had })
}
