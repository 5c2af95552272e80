package packager

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// maxWait is how long a request is held for something that has not come: twice the longest segment.
	maxWait = 8 * time.Second
	// continuous is the parameter that asks for live playlists without discontinuities, and whose dates are the timeline. Our player needs both.
	continuous = "continuous"
	// hold is the parameter that asks for video and audio without a hole at a short break between senders. See hls.Playlist.BridgeBreaks.
	hold = "hold"
	// lineage is the parameter by which the index ties a player to one history of senders. See hls.Lineage.
	lineage = "lineage"
	// behind is the parameter that has a live playlist leave out that many of the newest segments.
	behind = "behind"
	// early is the parameter that holds a live playlist back while it is too short for Chromium's own player, which would give up for good.
	// It gives the second of the timeline until which that applies.
	early = "early"
	// with is the parameter that asks for a layer's muxed playlist, and names its audio: opus, aac or none.
	with = "with"
	// ahead is the parameter that takes that many seconds off a live playlist's dates. The index fixes it, since packagers' clocks differ and their playlists must not.
	ahead = "ahead"

	// A cache may keep the answer to a blocking reload, since its address names a moment. Any other playlist is soon out of date.
	cacheBlocking, cacheCurrent = "public, max-age=6", "public, max-age=1"
	// A browser asks again for a muxed playlist each time, and says which it has. A shared cache need not, or it would not spare the packager.
	cacheMuxed = "public, max-age=0, s-maxage=1"
)

var errNothingNew = signal.Refuse(signal.Unavailable, "the packager has had too little of the stream in the last %v", maxWait)

var errAboveLimit = errors.New("the layers that " + frontdoor.MaxLayerParameter + " allows are not in the codec that HLS carries of this stream")

// compressed has a handler's answers sent with gzip, as Apple asks of playlists. Its options are constants, which cannot fail.
var compressed, _ = gzhttp.NewWrapper(gzhttp.MinSize(0), gzhttp.EnableZstd(false), gzhttp.CompressionLevel(gzip.BestSpeed))

// ServePlaylist implements frontdoor.Packager.
func (p *Packager) ServePlaylist(w http.ResponseWriter, r *http.Request, request frontdoor.PlaylistRequest) (err error) {
	ctx, cancel := context.WithTimeout(r.Context(), maxWait)
	defer cancel()
	var text []byte
	caching := cacheCurrent
	name, recorded := strings.CutPrefix(request.Name, recordedPrefix)
	switch rendition, known := hls.RenditionOf(name); {
	case !slices.Contains([]string{"", hls.Opus.String(), hls.AAC.String()}, request.Query.Get("audio")):
		err = signal.Refuse(signal.BadRequest, "audio= must be opus or aac")
	case request.Name == "index.m3u8":
		text, err = p.liveIndex(ctx, withDefaultAudio(w, r, request), isPagesPlayer(w, r), isChromiumsPlayer(w, r), knowsQueryVariables(w, r))
	case request.Name == "recording.m3u8":
		if address := p.fullerRecording(ctx, request); address != "" {
			w.Header().Set("Cache-Control", cacheCurrent)
			http.Redirect(w, r, address, http.StatusFound)
			return nil
		}
		text, err = p.recordedIndex(ctx, withDefaultStills(w, r, withDefaultAudio(w, r, request)), isPagesPlayer(w, r))
	case known && recorded:
		text, err = p.recordedPlaylist(request, rendition)
	case known && request.Query.Has(with):
		text, err = p.muxedPlaylist(ctx, w, r, request, rendition)
		caching = cacheMuxed
	case known:
		var playlist *hls.Playlist
		if playlist, err = p.livePlaylist(ctx, request, rendition, 0); err == nil {
			text = playlist.Text(p.addresses(request))
		}
		if request.Query.Has("_HLS_msn") {
			caching = cacheBlocking
		}
	default:
		err = signal.Refuse(signal.NotFound, "a stream's playlists are index.m3u8 and recording.m3u8")
	}
	if err == nil {
		p.playlistsServed.Add(1)
		compressed(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			p.respond(w, r, "application/vnd.apple.mpegurl", caching, text)
		}))(w, r)
	}
	return err
}

// withDefaultAudio has an index offer only AAC to a browser's own player. Chromium's would change codecs as it adapts, and fail.
func withDefaultAudio(w http.ResponseWriter, r *http.Request, request frontdoor.PlaylistRequest) frontdoor.PlaylistRequest {
	w.Header().Add("Vary", "Sec-Fetch-Dest") // and every playlist varies by Accept-Encoding
	if !request.Query.Has("audio") && isBrowsersPlayer(r) {
		request.Query.Set("audio", hls.AAC.String())
	}
	return request
}

// withDefaultStills has an index offer stills only to browsers, which leave out the pictures that take no time. Other players would show those again.
func withDefaultStills(w http.ResponseWriter, r *http.Request, request frontdoor.PlaylistRequest) frontdoor.PlaylistRequest {
	w.Header().Add("Vary", "User-Agent")
	if !request.Query.Has(stills) && !strings.HasPrefix(r.UserAgent(), "Mozilla/") {
		request.Query.Set(stills, "0")
	}
	return request
}

func isBrowsersPlayer(r *http.Request) bool {
	element := r.Header.Get("Sec-Fetch-Dest")
	return element == "video" || element == "audio" || isChromiumsLoader(r)
}

// isChromiumsLoader knows Chromium's own player without HTTPS, where a browser sends no Sec- headers. It refuses encodings in
// words that no other browser uses, and a script cannot set that header.
func isChromiumsLoader(r *http.Request) bool {
	return r.Header.Get("Sec-Fetch-Dest") == "" && strings.HasSuffix(r.Header.Get("Accept-Encoding"), "identity;q=1, *;q=0")
}

// isPagesPlayer reports whether a page's script asks, such as hls.js. Without HTTPS, a browser shows that only across origins.
func isPagesPlayer(w http.ResponseWriter, r *http.Request) bool {
	w.Header().Add("Vary", "Origin")
	destination := r.Header.Get("Sec-Fetch-Dest")
	return destination == "empty" || destination == "" && r.Header.Get("Origin") != "" && !isChromiumsLoader(r)
}

// isChromiumsPlayer goes by a header that no other browser sends.
func isChromiumsPlayer(w http.ResponseWriter, r *http.Request) bool {
	w.Header().Add("Vary", "Sec-CH-UA-Mobile")
	return isBrowsersPlayer(r) && r.Header.Get("Sec-CH-UA-Mobile") != "" || isChromiumsLoader(r)
}

// liveStream returns a stream whose playlists are up to date.
func (p *Packager) liveStream(id media.StreamID) (*stream, error) {
	if !p.tree.Ready() {
		return nil, signal.Refuse(signal.Unfed, "the packager reaches no origin")
	}
	p.fetch(id)
	if s := p.stream(id); s != nil {
		return s, nil
	}
	if err := p.tree.Doubt(id); err != nil {
		return nil, err
	}
	return nil, signal.Refuse(signal.NotLive, "%v is not live", id)
}

func (p *Packager) liveIndex(ctx context.Context, request frontdoor.PlaylistRequest, forPage, forChromium, withVariable bool) ([]byte, error) {
	soon, cancel := context.WithTimeout(ctx, firstSegmentTakes)
	defer cancel()
	s, err := p.liveStream(request.Stream)
	if err != nil {
		return nil, err
	}
	p.fetchCommentaries(ctx, request.Stream)
	var offers []hls.Offer
	var newest, skip media.Position
	if !s.await(ctx, func(state *hls.Stream) bool {
		all := state.Offers()
		offers, newest, skip, err = hls.Within(all, state.Allowed(request.Layers)), state.Newest(), state.RestartSkip(), state.Unsupported()
		if err == nil && state.Bars(request.Layers) {
			err = errAboveLimit
		}
		return len(offers) > 0 && offers[0].Rendition.IsVideo() == all[0].Rendition.IsVideo() || err != nil
	}) {
		return nil, errNothingNew
	}
	if err != nil {
		return nil, signal.Refuse(signal.UnsupportedCodec, "%v", err)
	}
	shifts, write := url.Values{}, hls.Index
	if forChromium { // which cannot choose an audio track, and so gets no commentaries
		shifts, write = muxedShifts(soon, s, hls.PreferAudio(offers, request.Query.Get("audio"))), hls.MuxedIndex
	} else if request.Query.Get("audio") == hls.AAC.String() {
		s.await(soon, (*hls.Stream).MomentForAAC)
	}
	s.read(func(state *hls.Stream) {
		if seconds := state.SecondsAhead(); seconds != 0 && request.Query.Get(continuous) != "1" {
			shifts.Set(ahead, strconv.Itoa(seconds))
		}
	})
	if !forPage && !forChromium { // those take a new initialisation section anywhere
		fixMaps(offers, shifts)
	}
	if withVariable && request.Query.Has("token") {
		shifts.Set(define, "token")
	}
	if offers[0].Rendition.IsVideo() && !forChromium {
		offers = append(offers, p.commentaries(request, newest)...)
	}
	// HLS wants a discontinuity at the same moment in every rendition, and a commentary's sender changes at moments of its own.
	// hls.js can stop for good if a discontinuity's audio comes before its video.
	if offers[len(offers)-1].Commentary != "" || forPage {
		request.Query.Set(continuous, "1")
		shifts.Set(hold, "1")
	}
	index := write(hls.PreferAudio(offers, request.Query.Get("audio")), func(offer hls.Offer) string {
		address := url.URL{Path: offer.Rendition.Playlist()}
		query := keep(request.Query, "token", frontdoor.MaxLayerParameter, continuous)
		query.Set(lineage, offer.Lineage)
		query.Set(signingKey, p.keys.currentName())
		maps.Copy(query, shifts)
		if offer.Commentary != "" {
			address.Path = "../" + offer.Commentary + "/" + address.Path
		}
		address.RawQuery = query.Encode()
		return address.String()
	})
	return hls.AppendRestartSkip(index, skip), nil
}

// commentaries returns the renditions of the commentaries that go with a stream, and that the viewer may hear. Each language is offered once.
func (p *Packager) commentaries(request frontdoor.PlaylistRequest, main media.Position) (offers []hls.Offer) {
	live, audioOnly := p.Live()
	var names []string
	for _, id := range live {
		if id.Broadcast == request.Stream.Broadcast && request.Scope.Allows(id.Stream) == nil {
			names = append(names, id.Stream)
		}
	}
	offered := map[string]bool{}
	for _, c := range frontdoor.Commentaries(request.Stream.Broadcast, names, audioOnly) {
		s := p.stream(media.StreamID{Broadcast: request.Stream.Broadcast, Stream: c.Stream})
		if s == nil || c.Of != "" && c.Of != request.Stream.Stream || offered[c.Language] {
			continue
		}
		s.read(func(state *hls.Stream) {
			if !state.InStepWith(main) {
				return
			}
			for _, offer := range state.Offers() {
				offer.Commentary, offer.Language, offered[c.Language] = c.Stream, c.Language, true
				offers = append(offers, offer)
			}
		})
	}
	return offers
}

// keep returns the named parameters of a query.
func keep(query url.Values, names ...string) url.Values {
	kept := maps.Clone(query)
	maps.DeleteFunc(kept, func(name string, _ []string) bool { return !slices.Contains(names, name) })
	return kept
}

// livePlaylist waits for what the request asks for. While it has time, it also waits for the playlist to go beyond the number that the player has had.
func (p *Packager) livePlaylist(ctx context.Context, request frontdoor.PlaylistRequest, rendition hls.Rendition, had int64) (*hls.Playlist, error) {
	target, err := readTarget(request.Query)
	if err != nil {
		return nil, err
	}
	segmentsBehind, err := strconv.Atoi(cmp.Or(request.Query.Get(behind), "0"))
	if err != nil || segmentsBehind < 0 || segmentsBehind > hls.MaxBehind {
		return nil, signal.Refuse(signal.BadRequest, "behind= must be from 0 to %d segments", hls.MaxBehind)
	}
	secondsAhead, err := strconv.ParseInt(cmp.Or(request.Query.Get(ahead), "0"), 10, 31)
	if err != nil {
		return nil, signal.Refuse(signal.BadRequest, "ahead= must be a number of seconds; take this playlist's address from index.m3u8")
	}
	s, err := p.liveStream(request.Stream)
	if err != nil {
		return nil, err
	}
	id := request.Query.Get(lineage)
	if id == "" {
		return nil, signal.Refuse(signal.BadRequest, "lineage= is missing; take this playlist's address from index.m3u8")
	}
	muxed := request.Query.Has(with)
	audio, known := audioNames[cmp.Or(request.Query.Get(with), noAudio)]
	if !known || audio != hls.NoAudio && !rendition.IsVideo() {
		return nil, signal.Refuse(signal.BadRequest, "with= must be none, or for a playlist of video opus or aac")
	}
	if until, err := strconv.ParseInt(request.Query.Get(early), 10, 64); err == nil {
		s.await(ctx, func(state *hls.Stream) bool {
			return state.HasEnoughForChromium(rendition, audio, segmentsBehind) || hls.Time(state.Newest()).Unix() >= until
		})
	}
	var playlist hls.Playlist
	var progress hls.Progress
	if !s.await(ctx, func(state *hls.Stream) bool {
		now := mono.Now()
		if progress = state.Progress(now, rendition, id, target.Behind(segmentsBehind)); progress != hls.Reached {
			return progress != hls.Waiting
		}
		if !muxed {
			playlist = state.Playlist(now, rendition, id, segmentsBehind)
		} else if view := state.Muxed(rendition, id, audio); view.Playable() {
			playlist = view.Playlist(now, segmentsBehind)
		}
		return playlist.Entries != nil && (playlist.Ended || playlist.Newest() > had)
	}) && playlist.Entries == nil {
		return nil, errNothingNew
	}
	if progress == hls.Foreign {
		return nil, signal.Refuse(signal.NotFound, "this packager cannot continue the playlist; ask another, or start again from index.m3u8")
	}
	if progress == hls.Stopped {
		return nil, signal.Refuse(signal.NotFound, "the sender no longer sends this layer; take another, or start again from index.m3u8")
	}
	if s.read(func(state *hls.Stream) { err = checkLayer(state.Allowed(request.Layers), request, rendition) }); err != nil {
		if !request.Narrowed { // the sender's layers may have changed since its index, and players take a 403 as final
			err = signal.Refuse(signal.NotFound, "%s; start again from index.m3u8", signal.AsRefusal(err).Detail)
		}
		return nil, err
	}
	if progress == hls.TooFar {
		return nil, signal.Refuse(signal.BadRequest, "_HLS_msn is more than two segments ahead of the playlist")
	}
	if request.Query.Get(continuous) == "1" {
		playlist.DropDiscontinuities()
	}
	if request.Query.Get(hold) == "1" {
		playlist.BridgeBreaks(rendition)
	}
	playlist.SetBack(media.Position(secondsAhead) * media.Second)
	return &playlist, applyAddress(&playlist, rendition, request.Query)
}

// checkLayer refuses a rendition that is above the layers which a request may have.
func checkLayer(allowed []hls.Rendition, request frontdoor.PlaylistRequest, rendition hls.Rendition) error {
	if request.Layers == 0 || !rendition.IsVideo() || slices.Contains(allowed, rendition) {
		return nil
	}
	return signal.Refuse(signal.Forbidden, "%v is not among the layers up to %s=%d", rendition, frontdoor.MaxLayerParameter, request.Layers-1)
}

// readTarget reads the parameters of a blocking reload.
func readTarget(query url.Values) (hls.Target, error) {
	if !query.Has("_HLS_msn") && !query.Has("_HLS_part") {
		return hls.Target{}, nil
	}
	number, err := strconv.ParseUint(query.Get("_HLS_msn"), 10, 62)
	target := hls.Target{Number: int64(number), Part: -1}
	if err == nil && query.Has("_HLS_part") {
		number, err = strconv.ParseUint(query.Get("_HLS_part"), 10, 16)
		target.Part = int(number)
	}
	if err != nil {
		return target, signal.Refuse(signal.BadRequest, "_HLS_msn must be a segment's number, and _HLS_part, which needs it, a part's")
	}
	return target, nil
}
