package packager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/recording"
)

const (
	// recordedPrefix begins the names of a recording's media playlists.
	recordedPrefix = "recorded-"
	// recorder is the parameter by which the index ties a player to one packager's recording. Each packager numbers the segments that it has.
	recorder = "recorder"
	// stills is the parameter by which the index says whether a replay fills the pauses of its video with stills, or with gaps if it is 0.
	stills = "stills"
	// onlyCodec is the parameter by which the index keeps a player to the takes of one codec.
	onlyCodec = "codec"
	// maxDiskRequests bounds the requests that wait for the disk, so that one which hangs leaves room for the live viewers.
	maxDiskRequests = 256
)

// archive reads recordings for viewers.
type archive struct {
	log      *slog.Logger
	failures rate.Sometimes
	waiting  chan struct{}
	reads    singleflight.Group
	replays  *replays
}

func newArchive(log *slog.Logger) *archive {
	return &archive{log: log, failures: rate.Sometimes{Interval: 10 * time.Second}, waiting: make(chan struct{}, maxDiskRequests), replays: newReplays()}
}

// fromDisk runs a read, or shares the result of one with the same key that is under way. It gives up on a disk that hangs.
func fromDisk[T any](a *archive, key string, read func() (T, error)) (value T, err error) {
	select {
	case a.waiting <- struct{}{}:
	default:
		return value, signal.Refuse(signal.Busy, "too many requests are waiting for the recording's disk")
	}
	done := make(chan singleflight.Result, 1)
	go func() {
		result := <-a.reads.DoChan(key, func() (any, error) { return read() })
		<-a.waiting
		done <- result
	}()
	var result singleflight.Result
	select {
	case result = <-done:
	case <-time.After(maxWait):
		result.Err = fmt.Errorf("the disk has not answered for %v", maxWait)
	}
	if result.Err != nil {
		a.failures.Do(func() { a.log.Error("a recording cannot be read", "error", result.Err) })
		return value, signal.Refuse(signal.Unavailable, "the recording cannot be read; the packager's log says why")
	}
	return result.Val.(T), nil
}

// recordedFile returns nil and no error if there is no such file.
func (p *Packager) recordedFile(id media.StreamID, name string) ([]byte, error) {
	return fromDisk(p.archive, id.String()+"/"+name, func() ([]byte, error) {
		data, err := p.recorder.ReadFile(id, name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, p.recorder.CheckDisk()
		}
		return data, err
	})
}

// clip is the part of a recording that a request asks for.
type clip struct {
	*recording.Recording
	ended bool // it will not grow
	whole *recording.Recording
}

// readSpan returns the times that a request gives as from= and to=, or zero times.
func readSpan(query url.Values) (from, to time.Time, err error) {
	var limits [2]time.Time
	for i, name := range []string{"from", "to"} {
		if text := query.Get(name); text != "" && limits[i].UnmarshalText([]byte(text)) != nil {
			return from, to, signal.Refuse(signal.BadRequest, "%s= must be a time such as 2030-06-01T18:00:00Z", name)
		}
	}
	return limits[0], limits[1], nil
}

// codecNamed returns zero for a name that is none's.
func codecNamed(name string) media.Codec {
	for codec := range media.CodecLimit {
		if cmaf.Carries(codec) && codec.String() == name {
			return codec
		}
	}
	return 0
}

func (p *Packager) readClip(request frontdoor.PlaylistRequest) (clip, error) {
	if p.archive == nil {
		return clip{}, signal.Refuse(signal.NotFound, "this packager keeps no recordings")
	}
	if name := request.Query.Get(recorder); name != "" && name != p.config.Name {
		return clip{}, signal.Refuse(signal.NotFound, "the address is that of another packager's recording; ask that one, or start again from recording.m3u8")
	}
	from, to, err := readSpan(request.Query)
	if err != nil {
		return clip{}, err
	}
	whole, err := fromDisk(p.archive, request.Stream.String(), func() (*recording.Recording, error) { return p.recorder.Read(request.Stream) })
	if err != nil {
		return clip{}, err
	}
	over := true
	if s := p.stream(request.Stream); s != nil {
		s.read(func(state *hls.Stream) { over = state.Over(mono.Now()) })
	}
	c := clip{whole.OfCodec(codecNamed(request.Query.Get(onlyCodec))).Between(from, to), true, whole}
	if c.Empty() {
		return clip{}, signal.Refuse(signal.NotFound, "this packager has no recording of %v at that time", request.Stream)
	}
	if !to.IsZero() && whole.IsFinalUntil(to) {
		return c, nil
	}
	c.ended = over && !p.endings.mayGoOn(request.Stream, whole.End())
	return c, nil
}

// recordedIndex offers only the first codec's takes, unless a page's script asks. Those can change their decoder.
func (p *Packager) recordedIndex(ctx context.Context, request frontdoor.PlaylistRequest, byScript bool) ([]byte, error) {
	c, err := p.readClip(request)
	if err == nil && !byScript && !request.Query.Has(continuous) && c.FirstCodec() != 0 {
		request.Query.Set(onlyCodec, c.FirstCodec().String())
		c, err = p.readClip(request)
	}
	if refusal, ok := errors.AsType[*signal.Refusal](err); ok && refusal.Reason == signal.NotFound && !request.Query.Has(recorder) {
		return nil, cmp.Or(p.doubtRecording(ctx, request.Stream.Broadcast), err)
	} else if err != nil {
		return nil, err
	}
	offers, err := p.recordedOffers(request, c)
	if err == nil && request.Layers > 0 && c.FirstCodec() != 0 && !slices.ContainsFunc(offers, func(o hls.Offer) bool { return o.Rendition.IsVideo() }) {
		return nil, signal.Refuse(signal.UnsupportedCodec, "%v", errAboveLimit)
	}
	query := keep(request.Query, "token", frontdoor.MaxLayerParameter, "from", "to", stills, onlyCodec)
	query.Set(recorder, p.config.Name)
	query.Set(signingKey, p.keys.currentName())
	return hls.Index(hls.PreferAudio(hls.Within(offers, rankedUpTo(request)), request.Query.Get("audio")), func(offer hls.Offer) string {
		address := url.URL{Path: recordedPrefix + offer.Rendition.Playlist(), RawQuery: query.Encode()}
		return address.String()
	}), err
}

func (p *Packager) recordedOffers(request frontdoor.PlaylistRequest, c clip) ([]hls.Offer, error) {
	key := fmt.Sprintf("%v?%s %v", request.Stream, keep(request.Query, "from", "to", onlyCodec).Encode(), request.Layers)
	return fromDisk(p.archive, key, func() ([]hls.Offer, error) {
		shown, err := c.shownTo(request)
		if err != nil {
			return nil, err
		}
		return shown.Offers()
	})
}

// shownTo returns the clip with its layers ranked, if the request may not have all of them.
func (c clip) shownTo(request frontdoor.PlaylistRequest) (*recording.Recording, error) {
	if request.Layers == 0 {
		return c.Recording, nil
	}
	return c.Ranked(request.Layers)
}

// rankedUpTo returns the video renditions that a request may have of what is shown to it.
func rankedUpTo(request frontdoor.PlaylistRequest) []hls.Rendition {
	return []hls.Rendition{0, 1, 2}[:min(cmp.Or(request.Layers, media.MaxLayers), media.MaxLayers)]
}

func (p *Packager) recordedPlaylist(request frontdoor.PlaylistRequest, rendition hls.Rendition) ([]byte, error) {
	c, err := p.readClip(request)
	if err != nil {
		return nil, err
	}
	if err := checkLayer(rankedUpTo(request), request, rendition); err != nil {
		return nil, err
	}
	delta := request.Query.Has(hls.SkipParameter)
	key := fmt.Sprintf("%v %v %v %v %v %s %s", request.Stream, rendition, request.Layers, c.ended, delta, nameOfKey(p.keys.named(request.Query.Get(signingKey))), keep(request.Query, "from", "to", stills, onlyCodec).Encode())
	if text := p.archive.replays.get(key, c.whole); text != nil {
		return text, nil
	}
	if request.Query.Get(stills) == "0" {
		c.Recording = c.WithoutStills()
	}
	// Listing a recording of days takes the processor a while, so the viewers who ask meanwhile share the result.
	return fromDisk(p.archive, fmt.Sprintf("%p %s", c.whole, key), func() ([]byte, error) {
		shown, err := c.shownTo(request)
		if err != nil {
			return nil, err
		}
		playlist := shown.Playlist(rendition, c.ended, p.config.RecordFor > 0 || c.HasExpired())
		playlist.OfferDeltas(delta)
		text := playlist.Text(p.addresses(request))
		p.archive.replays.put(key, c.whole, text)
		return text, nil
	})
}
