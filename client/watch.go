// Package client publishes to and watches a Spillway broadcast, or any WHIP or WHEP server.
//
// A [Viewer] yields only frames that can be decoded, in the sender's order and
// never twice. When its edge dies or drains it moves to another by itself, and
// carries on from a keyframe.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
	"spillway.example/spillway/internal/rtc/transport"
)

// RefusedError is a server's refusal, or a viewer's own reason for having no picture.
// Its Reason is stable, such as "full", "not-live" or "unauthorized".
type RefusedError = dial.RefusedError

// ViewerStats are a viewer's figures over all its sessions.
type ViewerStats = viewer.Stats

// ErrClosed is returned by a viewer after Close.
var ErrClosed = errors.New("the viewer is closed")

// WatchOptions adjust a viewer. The zero value watches the best layers that fit, with sound.
type WatchOptions struct {
	Token string
	// Layers are the highest wanted, 0 being the lowest: one for all streams, or one for each.
	Layers []int
	// Doors are the base URLs of other front doors, tried when the endpoint's does not answer.
	// Spillway names more in its answers.
	Doors []string
	// Wait keeps asking while the broadcast is not live, full or unreachable, until the context ends.
	Wait bool
	// Mute leaves out the sound.
	Mute bool
	// AV1 and H265 say that the program can decode those. It then gets the cheapest codec that the stream has.
	AV1, H265 bool
	// TCP takes the media over TCP from the start. Otherwise TCP is used when UDP gets no answer.
	TCP bool
	// OnRefusal hears why there is no picture while the viewer keeps trying: each refusal, and within 3 s its own reasons
	// "door-busy", "no-connection", "link-too-thin" and "packet-loss". It also hears "not-live", with no Status, of a session in which
	// only some streams have a sender, and likewise "unavailable" if some must wait for a keyframe. It is called on a goroutine of its own.
	OnRefusal func(*RefusedError)
	// HTTPClient makes the requests; nil means a copy of http.DefaultClient that pings its HTTP/2 connections. In your own,
	// set the transport's HTTP2.SendPingTimeout: without pings, a connection that died with the network is used for ever.
	HTTPClient *http.Client
}

func signaller(client *http.Client, token string) dial.Signaller {
	if client == nil {
		client = dial.DefaultClient()
	}
	return dial.Signaller{Client: client, Token: token}
}

// Viewer is a running subscription. It is safe for concurrent use.
type Viewer struct {
	driver   *watchDriver
	core     *viewer.Viewer // owned by driver.loop
	messages messageFilter
}

// Watch subscribes at a WHEP endpoint, such as https://example.com/whep/cup/game, or
// https://example.com/whep/cup?streams=game,cam1 for several streams. It returns once media can
// flow; the context bounds only that wait. A refusal is returned as a [*RefusedError].
func Watch(ctx context.Context, endpoint string, options WatchOptions) (*Viewer, error) {
	config, err := options.config(endpoint)
	if err != nil {
		return nil, err
	}
	v := &Viewer{messages: messageFilter{readers: map[string]timed.Reader{}}}
	v.driver = newWatchDriver(signaller(options.HTTPClient, options.Token))
	v.driver.onRefusal = options.OnRefusal
	v.core = viewer.New(config, v.driver, v.driver)
	v.driver.start(v.core)
	select {
	case <-v.driver.connected:
		return v, nil
	case <-v.driver.life.Done():
		return nil, context.Cause(v.driver.life)
	case <-ctx.Done():
	}
	v.Close()
	if setback := v.driver.setback; setback != nil {
		return nil, fmt.Errorf("%w; the last attempt: %w", ctx.Err(), setback)
	}
	return nil, ctx.Err()
}

func (o WatchOptions) config(endpoint string) (viewer.Config, error) {
	target, err := viewer.ParseTarget(endpoint, o.Doors)
	if err == nil && len(o.Layers) > 0 {
		target, err = target.WithLayers(o.Layers)
	}
	if err != nil {
		return viewer.Config{}, err
	}
	streams := len(target.Streams())
	offer := viewer.NewOffer(streams, streams)
	if o.Mute {
		offer = viewer.NewOffer(streams, 0)
	}
	if o.H265 {
		offer = offer.With(media.H265)
	}
	if o.AV1 {
		offer = offer.With(media.AV1)
	}
	identity, err := transport.NewIdentity()
	return viewer.Config{
		Target: target, Offer: offer, Options: dial.Options{TCP: o.TCP},
		Identity: identity, Patient: o.Wait, Lines: true, Seed: rand.Uint64(),
	}, err
}

// Next waits for the next frame of any stream. It goes on waiting through a move to
// another edge. It fails when the context ends, after Close, and when the viewer has
// lost its session and a server refuses it another for good, as it does once the token is revoked.
//
// A caller that falls four seconds behind loses frames up to the next keyframe.
func (v *Viewer) Next(ctx context.Context) (Frame, error) {
	for v.driver.life.Err() == nil {
		if err := ctx.Err(); err != nil {
			return Frame{}, err
		}
		if frame, ok := v.driver.frames.take(); ok {
			frame.Messages = v.messages.newIn(frame)
			return frame, nil
		}
		select {
		case <-v.driver.frames.ready:
		case <-v.driver.life.Done():
		case <-ctx.Done():
		}
	}
	return Frame{}, context.Cause(v.driver.life)
}

// Stats returns the viewer's figures so far.
func (v *Viewer) Stats() (stats ViewerStats) {
	v.driver.loop.Do(func(now mono.Time) {
		stats = v.core.Stats(now)
		stats.Skipped += v.driver.frames.skips()
	})
	return stats
}

// Close leaves the broadcast and frees the viewer's seat, waiting a second at most for the server.
func (v *Viewer) Close() {
	var left chan struct{}
	v.driver.loop.Do(func(mono.Time) {
		v.core.Close()
		left = v.driver.left
	})
	v.driver.end(ErrClosed)
	if left != nil {
		<-left
	}
}
