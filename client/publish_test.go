package client_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"

	"spillway.example/spillway/client"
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
