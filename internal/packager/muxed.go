package packager

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	noAudio = "none"
	// joined is the parameter that gives a player other addresses than an earlier one in its browser had. Chromium keeps no playlist
	// that replaces a copy in its cache, so the player's reload would have no entity tag. Its values repeat, which bounds a CDN's copies.
	joined, joinedValues = "joined", 60
)

// audioNames are the values of the parameter with.
var audioNames = map[string]hls.Rendition{hls.Opus.String(): hls.Opus, hls.AAC.String(): hls.AAC, noAudio: hls.NoAudio}

// muxedShifts returns the parameters of the muxed playlists for some layers, which are followed by their audio if there is any.
func muxedShifts(ctx context.Context, s *stream, offers []hls.Offer) url.Values {
	layer, shifts := offers[0].Rendition, url.Values{with: {noAudio}, joined: {strconv.FormatInt(time.Now().Unix()%joinedValues, 10)}}
	if last := offers[len(offers)-1].Rendition; layer.IsVideo() && !last.IsVideo() {
		shifts.Set(with, last.String())
	}
	audio, longGroups, newest := audioNames[shifts.Get(with)], false, int64(0)
	s.read(func(state *hls.Stream) {
		longGroups, newest = state.HasLongGroups(layer), state.NewestMuxed(layer, audio)
	})
	// It matters then which segment the player's first playlist ends with, so its request is given the whole time until the next.
	if longGroups {
		s.await(ctx, func(state *hls.Stream) bool { return state.NewestMuxed(layer, audio) != newest })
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

// muxedPlaylist holds a reload until there is a segment that the browser's copy lacks, or for as long as a request may wait.
//
// Chromium's own player takes the time before it plays for a pause. If it has fetched all its segments by then, it reloads
// the playlist once, and gives up unless that has a new one. Only the entity tag tells that reload from a first request.
func (p *Packager) muxedPlaylist(ctx context.Context, w http.ResponseWriter, r *http.Request, request frontdoor.PlaylistRequest, layer hls.Rendition) ([]byte, error) {
	var had int64
	_, _ = fmt.Sscanf(strings.TrimPrefix(r.Header.Get("If-None-Match"), "W/"), `"%d-`, &had) // a first request has had none
	playlist, err := p.livePlaylist(ctx, request, layer, had)
	if err != nil {
		return nil, err
	}
	text := playlist.Text(p.addresses(request))
	w.Header().Set("ETag", fmt.Sprintf(`"%d-%.8x"`, playlist.Newest(), sha256.Sum256(text)))
	r.Header.Del("Range") // which is that of the copy that the browser has
	return text, nil
}
