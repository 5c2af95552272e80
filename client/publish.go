package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
)

// ErrPublisherClosed is returned by a publisher after Close.
var ErrPublisherClosed = publish.ErrClosed

// payloadBytes keeps packets within 1,200 bytes, which every path carries.
const payloadBytes = 1200 - publish.Overhead

// PublishOptions describe a stream. The zero value is one layer of H.264 without sound.
type PublishOptions struct {
	Token string
	// Codec is "H264" or "H265", without B-frames; "VP8"; or "AV1".
	Codec string
	// Layers is the number of simulcast layers, up to 3. Spillway ranks them by what they carry.
	Layers int
	// LayerCodecs, if set, takes the place of Codec and Layers with a codec for each layer: up to 3 layers in each codec, and 6 in all.
	// Every viewer gets the cheapest codec that it plays.
	LayerCodecs []string
	// Audio adds Opus.
	Audio bool
	// Trail is the most by which the pictures can be later than those of any other sender of the stream. A takeover by this sender skips
	// that much, so that viewers see nothing twice. Give zero if the program captures the picture itself.
	// Leave it nil if the endpoint has a trail= parameter, or for the server's default of 2.5 s.
	Trail *time.Duration
	// OwnEncoder says that no other publisher is fed by the same encoder. A sender with a priority can then
	// be asked for keyframes at once, even when its origin cannot reach a majority of the fleet's voters.
	OwnEncoder bool
	// Doors are the base URLs of other front doors, tried when the endpoint's does not answer.
	// Spillway names more in its answers.
	Doors []string
	// Wait keeps trying while the server is unreachable or busy, until the context ends.
	Wait bool
	// HTTPClient makes the requests, as in [WatchOptions].
	HTTPClient *http.Client
	// OnLost, if set, hears why a session has ended or an attempt to replace it has failed.
	// The publisher carries on. It is called from another goroutine, and must not call the publisher.
	OnLost func(err error)
}

// Picture is one coded frame of one layer.
type Picture struct {
	Layer int
	// Captured is when the picture was taken: the same for all its layers, and on the same
	// clock as the sound. The zero value means now.
	Captured time.Time
	// Data is an Annex B access unit, a VP8 frame, or an AV1 temporal unit whose OBUs have sizes. A keyframe in Annex B must bring its parameter sets.
	Data []byte
}

// Publisher sends one stream. It repairs lost packets, and when its origin dies, hangs or
// drains it publishes again through another front door. It is safe for concurrent use.
type Publisher struct {
	core     *publish.Publisher
	formats  []codec.Format // by layer
	options  PublishOptions
	requests keyframeRequests
}

// Publish opens a stream at a WHIP endpoint, such as https://example.com/whip/cup/game. It returns
// once media can flow; the context bounds only that wait. A refusal is returned as a [*RefusedError].
func Publish(ctx context.Context, endpoint string, options PublishOptions) (*Publisher, error) {
	options.Layers = cmp.Or(options.Layers, 1)
	if len(options.LayerCodecs) > 0 {
		options.Layers = len(options.LayerCodecs)
	} else if options.Layers < 1 || options.Layers > media.MaxLayers {
		return nil, fmt.Errorf("a stream has 1 to %d layers, not %d", media.MaxLayers, options.Layers)
	}
	endpoint, err := options.addedTo(endpoint)
	if err != nil {
		return nil, err
	}
	p := &Publisher{options: options, requests: keyframeRequests{encoder: make(chan struct{}, 1)}}
	config := publish.Config{
		Endpoint: endpoint, Doors: options.Doors, Signaller: signaller(options.HTTPClient, options.Token),
		Audio: options.Audio, Observer: publishEvents{p}, Began: p.requests.begin,
	}
	for layer := range options.Layers {
		format := dial.Format{Name: cmp.Or(options.Codec, "H264")}
		if len(options.LayerCodecs) > 0 {
			format.Name = options.LayerCodecs[layer]
		}
		config.Layers = append(config.Layers, publish.Layer{RID: strconv.Itoa(layer), Codec: format.Codec()})
		p.formats = append(p.formats, codec.FormatOf(format.Codec()))
	}
	if p.core, err = publish.Dial(ctx, config, options.Wait); err != nil {
		return nil, err
	}
	return p, nil
}

// addedTo returns the endpoint with the options that travel in its query.
func (o PublishOptions) addedTo(endpoint string) (string, error) {
	added := url.Values{}
	if o.Trail != nil {
		added.Set("trail", o.Trail.String())
	}
	if o.OwnEncoder {
		added.Set("encoder", "own")
	}
	if len(added) == 0 {
		return endpoint, nil
	}
	address, err := url.Parse(endpoint)
	if err != nil {
		return "", err
	}
	address.RawQuery = strings.TrimPrefix(address.RawQuery+"&"+added.Encode(), "&")
	return address.String(), nil
}

// KeyframeRequests yields when the encoder should make a keyframe on every layer: at the start of each session, whose
// layers send nothing until they have one; and, at least 2 s after it last yielded, when the server asks or a
// picture could not be sent. Requests that are not yet received count as one.
func (p *Publisher) KeyframeRequests() <-chan struct{} { return p.requests.encoder }

// WriteVideo sends a picture without blocking, and does not keep its data. Pictures written between two sessions
// are dropped. It fails on a picture that cannot be sent, whose layer then waits for a keyframe. It also fails after
// Close, and once the stream has no session and a server has refused it another for good.
func (p *Publisher) WriteVideo(picture Picture) error {
	if picture.Layer < 0 || picture.Layer >= p.options.Layers {
		return fmt.Errorf("there is no layer %d in a stream of %d", picture.Layer, p.options.Layers)
	}
	session, payloads := p.core.Session(), p.formats[picture.Layer].Pack(picture.Data, payloadBytes)
	if len(payloads) == 0 || len(payloads) > media.MaxFramePayloads {
		if session != nil && len(picture.Data) > 0 {
			session.Break(picture.Layer)
			p.requests.answered(picture.Layer)
			p.requests.need(picture.Layer)
		}
		return fmt.Errorf("a picture of %d bytes is empty, over %d packets, or not in its codec's format", len(picture.Data), media.MaxFramePayloads)
	}
	key := p.formats[picture.Layer].IsKey(payloads)
	if key && session != nil {
		p.requests.answered(picture.Layer)
	}
	if session != nil {
		session.WriteVideo(picture.Layer, cmp.Or(picture.Captured, time.Now()), key, payloads)
	}
	return p.core.Err()
}

// WriteAudio is WriteVideo for one Opus packet, whose first sample was captured at the given time.
func (p *Publisher) WriteAudio(captured time.Time, packet []byte) error {
	if !p.options.Audio || len(packet) == 0 || len(packet) > media.MaxPayload {
		return fmt.Errorf("sound needs the Audio option and packets of 1 to %d bytes", media.MaxPayload)
	}
	if session := p.core.Session(); session != nil {
		session.WriteAudio(cmp.Or(captured, time.Now()), packet)
	}
	return p.core.Err()
}

// Close ends the stream, waiting a second at most for the server.
func (p *Publisher) Close() { p.core.Close() }

// publishEvents keeps the core's callbacks out of Publisher's method set.
type publishEvents struct{ *Publisher }

func (e publishEvents) Published(string)                         {}
func (e publishEvents) KeyframeRequested(_ mono.Time, layer int) { e.requests.need(layer) }
func (e publishEvents) NACKed(int)                               {}
func (e publishEvents) Sent(int)                                 {}

func (e publishEvents) Lost(err error) {
	if e.options.OnLost != nil {
		e.options.OnLost(err)
	}
}
