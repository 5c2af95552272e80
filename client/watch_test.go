package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"
	pionmedia "github.com/pion/webrtc/v4/pkg/media"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
)

// otherServer is a WHEP server that shares no code with Spillway: Pion's full ICE agent and PeerConnection.
type otherServer struct {
	role     webrtc.DTLSRole
	profile  dtls.SRTPProtectionProfile
	tcp      bool
	hideSSRC bool
	offered  atomic.Bool
	deleted  atomic.Bool
}

// picture is an H.264 access unit of several packets. Every tenth is a keyframe.
func picture(number int) []byte {
	slice := append([]byte{0, 0, 0, 1, 0x41, 0x88}, bytes.Repeat([]byte{byte(number%200 + 10)}, 3000)...)
	if number%10 != 0 {
		return slice
	}
	slice[4] = 0x65
	return append([]byte{0, 0, 0, 1, 0x67, 0x42, 0xe0, 0x1f, 0xda, 0, 0, 0, 1, 0x68, 0xce, 0x3c, 0x80}, slice...)
}

func (s *otherServer) start(t *testing.T) (url string) {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetSRTPProtectionProfiles(s.profile)
	if s.tcp {
		mux := webrtc.NewICETCPMux(nil, testkit.Must(net.Listen("tcp4", "127.0.0.1:0")), 64)
		t.Cleanup(func() { mux.Close() })
		settings.SetICETCPMux(mux)
		settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeTCP4})
	}
	testkit.Must(0, settings.SetAnsweringDTLSRole(s.role))
	peer := testkit.Must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { peer.Close() })
	track := testkit.Must(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264}, "video", "game"))
	testkit.Must(peer.AddTrack(track))
	go func() {
		for number := 0; t.Context().Err() == nil; number++ {
			_ = track.WriteSample(pionmedia.Sample{Data: picture(number), Duration: 10 * time.Millisecond})
			time.Sleep(10 * time.Millisecond)
		}
	}()

	mux := http.NewServeMux()
	mux.HandleFunc("DELETE /game/whep/1", func(http.ResponseWriter, *http.Request) { s.deleted.Store(true) })
	mux.HandleFunc("POST /game/whep", func(w http.ResponseWriter, r *http.Request) {
		offer := string(testkit.Must(io.ReadAll(r.Body)))
		if s.offered.Swap(true) { // the answer was slow, and a second offer would hang the one peer
			<-r.Context().Done()
			return
		}
		w.Header().Set("Location", "whep/1")
		w.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(w, s.answer(t, peer, offer))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/game/whep"
}

func (s *otherServer) answer(t *testing.T, peer *webrtc.PeerConnection, offer string) string {
	testkit.Must(0, peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer}))
	gathered := webrtc.GatheringCompletePromise(peer)
	testkit.Must(0, peer.SetLocalDescription(testkit.Must(peer.CreateAnswer(nil))))
	<-gathered
	answer := peer.LocalDescription().SDP
	if s.hideSSRC {
		answer = regexp.MustCompile(`a=ssrc.*\n`).ReplaceAllString(answer, "")
	}
	if s.tcp { // a UDP candidate that swallows everything, as behind a firewall
		silent := testkit.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		t.Cleanup(func() { silent.Close() })
		_, port, _ := net.SplitHostPort(silent.LocalAddr().String())
		answer += "a=candidate:9 1 udp 2130706431 127.0.0.1 " + port + " typ host\r\n"
		// After an instant answer TCP has under 100 ms, a race that package viewer runs in virtual time.
		time.Sleep(200 * time.Millisecond)
	}
	return answer
}

func TestWatchesOtherServers(t *testing.T) {
	for name, server := range map[string]*otherServer{
		"passive, GCM":           {role: webrtc.DTLSRoleServer, profile: dtls.SRTP_AEAD_AES_128_GCM},
		"active, CM":             {role: webrtc.DTLSRoleClient, profile: dtls.SRTP_AES128_CM_HMAC_SHA1_80},
		"no SSRCs in the answer": {role: webrtc.DTLSRoleClient, profile: dtls.SRTP_AEAD_AES_128_GCM, hideSSRC: true},
		"UDP blocked":            {role: webrtc.DTLSRoleServer, profile: dtls.SRTP_AEAD_AES_128_GCM, tcp: true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			viewer, err := client.Watch(ctx, server.start(t), client.WatchOptions{})
			if err != nil {
				t.Fatal(err)
			}
			first := testkit.Must(viewer.Next(ctx))
			number := int(first.Data[len(first.Data)-1]) - 10
			for frame, end := first, number+25; number < end; frame, number = testkit.Must(viewer.Next(ctx)), number+1 {
				if !first.Key || frame.Key != (number%10 == 0) || !bytes.Equal(frame.Data, picture(number)) {
					t.Fatalf("frame %d is not what was sent", number)
				}
			}
			time.Sleep(100 * time.Millisecond) // so that frames are waiting
			ended, end := context.WithCancel(ctx)
			end()
			if _, err := viewer.Next(ended); !errors.Is(err, context.Canceled) {
				t.Errorf("with a context that has ended: %v", err)
			}
			if stats := viewer.Stats(); !stats.Playing || stats.TCP != server.tcp || stats.Sessions != 1 {
				t.Errorf("stats: %+v", stats)
			}
			viewer.Close()
			if _, err := viewer.Next(ctx); !errors.Is(err, client.ErrClosed) || !server.deleted.Load() {
				t.Errorf("after Close: %v; session deleted: %t", err, server.deleted.Load())
			}
		})
	}
}

func TestWatchSaysWhyItWasRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "1")
		http.Error(w, `{"reason": "not-live", "detail": "nobody sends game"}`, http.StatusConflict)
	}))
	defer server.Close()
	for _, wait := range []bool{false, true} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err := client.Watch(ctx, server.URL+"/whep/cup/game", client.WatchOptions{Wait: wait})
		cancel()
		refusal, ok := errors.AsType[*client.RefusedError](err)
		if !ok || refusal.Reason != "not-live" || refusal.RetryAfter != time.Second || errors.Is(err, context.DeadlineExceeded) != wait {
			t.Errorf("waiting %t: %v", wait, err)
		}
	}
}
