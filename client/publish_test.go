package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
)

// strangerOrigin is a WHIP server that shares nothing with Spillway's: a stock Pion
// PeerConnection, with full ICE, which sends RTCP only when the test tells it to.
type strangerOrigin struct {
	*httptest.Server
	tracks  chan *webrtc.TrackRemote
	peer    atomic.Pointer[webrtc.PeerConnection]
	offers  atomic.Int32
	deleted atomic.Bool
}

func startStrangerOrigin(t *testing.T) *strangerOrigin {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	engine := &webrtc.MediaEngine{}
	if err := errors.Join(engine.RegisterDefaultCodecs(), webrtc.ConfigureSimulcastExtensionHeaders(engine)); err != nil {
		t.Fatal(err)
	}
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(&interceptor.Registry{}))
	o := &strangerOrigin{tracks: make(chan *webrtc.TrackRemote, 8)}
	o.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			o.deleted.Store(true)
			return
		}
		offer, _ := io.ReadAll(r.Body)
		answer, err := o.answer(t, api, string(offer))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		w.Header().Set("Location", "/resource")
		w.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(w, answer)
	}))
	t.Cleanup(o.Close)
	return o
}

func (o *strangerOrigin) answer(t *testing.T, api *webrtc.API, offer string) (string, error) {
	o.offers.Add(1)
	peer, err := api.NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		return "", err
	}
	t.Cleanup(func() { peer.Close() })
	o.peer.Store(peer)
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) { o.tracks <- track })
	if err := peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer}); err != nil {
		return "", err
	}
	gathered := webrtc.GatheringCompletePromise(peer)
	answer, err := peer.CreateAnswer(nil)
	if err == nil {
		err = peer.SetLocalDescription(answer)
	}
	if err != nil {
		return "", err
	}
	<-gathered
	return peer.LocalDescription().SDP, nil
}

func receiveSoon[T any](t *testing.T, what string, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(20 * time.Second):
		t.Fatalf("no %s came", what)
	}
	return value
}

// keepWriting sends a keyframe on each layer, and sound, every 20 ms until the publisher ends.
func keepWriting(p *client.Publisher, layers int, keyframe string) {
	for ; p.WriteAudio(time.Time{}, []byte{0xf8, 0xff, 0xfe}) == nil; time.Sleep(20 * time.Millisecond) {
		for layer := range layers {
			_ = p.WriteVideo(client.Picture{Layer: layer, Data: []byte(keyframe)})
		}
	}
}

func TestPublishToAnotherServer(t *testing.T) {
	testkit.Slow(t)
	for _, c := range []struct {
		codec, keyframe string
		layers          int
	}{
		{"H264", "\x00\x00\x01\x67\x42\x00\x00\x01\x68\xce\x00\x00\x01\x65\x88\x84", 3},
		{"VP8", "\x10\x02\x00\x9d\x01\x2a\x10\x00\x10\x00", 1},
	} {
		t.Run(c.codec, func(t *testing.T) {
			t.Parallel()
			origin := startStrangerOrigin(t)
			p, err := client.Publish(t.Context(), origin.URL+"/live?stream=a", client.PublishOptions{Codec: c.codec, Layers: c.layers, Audio: true})
			if err != nil {
				t.Fatal(err)
			}
			defer p.Close()
			receiveSoon(t, "first request", p.KeyframeRequests())
			go keepWriting(p, c.layers, c.keyframe)
			for range c.layers + 1 {
				if track := receiveSoon(t, "track", origin.tracks); strings.HasSuffix(track.Codec().MimeType, c.codec) {
					time.Sleep(2 * time.Second) // sooner, the answer to the last request might serve it
					_ = origin.peer.Load().WriteRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: uint32(track.SSRC())}})
					receiveSoon(t, "request", p.KeyframeRequests())
				}
			}

			time.Sleep(1500 * time.Millisecond)
			if offers := origin.offers.Load(); offers != 1 {
				t.Errorf("a server that merely sends no RTCP got %d offers", offers)
			}
			origin.peer.Load().Close()
			receiveSoon(t, "track of a new session", origin.tracks)

			origin.deleted.Store(false)
			p.Close()
			if err := p.WriteVideo(client.Picture{Data: []byte(c.keyframe)}); !errors.Is(err, client.ErrPublisherClosed) || !origin.deleted.Load() {
				t.Errorf("after Close: %v, deleted %v", err, origin.deleted.Load())
			}
		})
	}
}

func TestALayerSendsNothingFromARefusedPictureToItsNextKeyframe(t *testing.T) {
	t.Parallel()
	const key, delta = "\x00\x00\x01\x65\x88", "\x00\x00\x01\x41\x88"
	for name, refused := range map[string]string{
		"too large":            key + strings.Repeat("x", 3<<20),
		"with length prefixes": "\x00\x00\x00\x03\x65\x88\x84",
	} {
		origin := startStrangerOrigin(t)
		p := testkit.Must(client.Publish(t.Context(), origin.URL+"/live", client.PublishOptions{}))
		defer p.Close()
		receiveSoon(t, "first request", p.KeyframeRequests())
		for len(origin.tracks) == 0 {
			testkit.Must(0, p.WriteVideo(client.Picture{Data: []byte(key + "first")}))
			time.Sleep(20 * time.Millisecond)
		}
		if p.WriteVideo(client.Picture{Data: []byte(refused)}) == nil {
			t.Fatalf("a picture %s was accepted", name)
		}
		for _, data := range []string{delta + "orphan", key + "next"} {
			testkit.Must(0, p.WriteVideo(client.Picture{Data: []byte(data)}))
		}
		for track, payload := <-origin.tracks, ""; !strings.HasSuffix(payload, "next"); {
			packet, _, err := track.ReadRTP()
			if payload = string(testkit.Must(packet, err).Payload); strings.HasSuffix(payload, "orphan") {
				t.Fatalf("a delta followed a picture %s", name)
			}
		}
		receiveSoon(t, "request for a keyframe", p.KeyframeRequests())
	}
}

// doorFunc is a front door without a network.
type doorFunc func(*http.Request) (*http.Response, error)

func (f doorFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAWaitingPublisherKeepsToTheRetryPolicy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(mono.Start.Sub(mono.Now())) // the bubble's clock starts before the program did
		var offers atomic.Int32
		busy := &http.Client{Transport: doorFunc(func(*http.Request) (*http.Response, error) {
			offers.Add(1)
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Retry-After": {"1"}}, Body: http.NoBody}, nil
		})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		options := client.PublishOptions{Wait: true, HTTPClient: busy, Doors: []string{"http://b", "http://c", "http://d"}}
		if _, err := client.Publish(ctx, "http://a/whip/cup/game", options); err == nil || offers.Load() > 15+60 || offers.Load() < 15 {
			t.Errorf("%d offers in a minute, and then %v", offers.Load(), err)
		}
	})
}

func TestAMalformedQueryIsNotSentWithoutItsPriority(t *testing.T) {
	unused := &http.Client{Transport: doorFunc(func(r *http.Request) (*http.Response, error) {
		t.Errorf("an offer went to %v", r.URL)
		return nil, io.EOF
	})}
	for _, query := range []string{"priority=-1;origin=origin-2", "priority=%zz"} {
		if _, err := client.Publish(t.Context(), "http://a/whip/cup/game?"+query, client.PublishOptions{HTTPClient: unused}); err == nil {
			t.Errorf("%s was accepted", query)
		}
	}
}

func TestErrorsQuoteNoTicket(t *testing.T) {
	down := &http.Client{Transport: doorFunc(func(*http.Request) (*http.Response, error) { return nil, io.EOF })}
	_, err := client.Watch(t.Context(), "http://door/whep/cup/game?ticket=credential", client.WatchOptions{HTTPClient: down})
	if err == nil || strings.Contains(err.Error(), "credential") || !strings.Contains(err.Error(), "http://door") {
		t.Errorf("the error is %v", err)
	}
}

func TestAnImpatientViewerWaitsForItsSlowDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		doors := &http.Client{Transport: doorFunc(func(r *http.Request) (*http.Response, error) {
			if r.URL.Host == "down" {
				return nil, io.EOF
			}
			select {
			case <-time.After(1500 * time.Millisecond):
			case <-r.Context().Done():
			}
			return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}, nil
		})}
		_, err := client.Watch(t.Context(), "http://down/whep/cup/game", client.WatchOptions{HTTPClient: doors, Doors: []string{"http://slow"}})
		if _, heard := errors.AsType[*client.RefusedError](err); !heard {
			t.Errorf("it gave up with %v", err)
		}
	})
}

func TestPublishPassesAHungDoorAndABusyOne(t *testing.T) {
	t.Parallel()
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer hung.Close()
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer busy.Close()
	p, err := client.Publish(t.Context(), hung.URL+"/whip/a/b", client.PublishOptions{Doors: []string{busy.URL, startStrangerOrigin(t).URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	for name, err := range map[string]error{
		"an empty picture": p.WriteVideo(client.Picture{}),
		"a missing layer":  p.WriteVideo(client.Picture{Layer: 1, Data: []byte{0, 0, 1, 0x65, 0x88}}),
		"unoffered sound":  p.WriteAudio(time.Now(), []byte{0xf8}),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}

	_, err = client.Publish(t.Context(), busy.URL+"/whip/a/b", client.PublishOptions{})
	if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Status != http.StatusServiceUnavailable {
		t.Errorf("at the busy door alone: %v", err)
	}
}
