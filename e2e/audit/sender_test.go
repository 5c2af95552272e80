//go:build audit

package audit

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"
)

const (
	frameInterval = 40 * time.Millisecond
	soundInterval = 20 * time.Millisecond
	packetSize    = 1180
)

// habits describe a sender.
type habits struct {
	stack
	stream    string
	token     string // in place of the fleet's
	priority  int    // 0 gives none
	layers    int
	keyEvery  time.Duration
	heavy     bool // about 0.7, 2 and 6 Mbit/s
	vp8       bool
	sound     bool
	deaf      bool // ignores keyframe requests
	unaligned bool // each layer has its keyframes at other instants
	oneSize   bool // its layers differ only in bitrate
}

type span struct{ from, to time.Duration }

type request struct {
	at                 time.Duration
	layer, publication int
}

// sender publishes one stream, again and again if need be, and records what it sends and is sent.
type sender struct {
	habits
	fleet    *fleet
	restarts chan time.Duration // how long to stay away

	mu       sync.Mutex
	origin   string
	sent     []truth
	packets  []packet
	requests []request
	nacked   int
	up       []span
	refusals []string
}

func (f *fleet) publish(h habits, origin string) *sender {
	s := &sender{habits: h, fleet: f, restarts: make(chan time.Duration, 1), origin: origin}
	ctx := f.t.Context()
	go func() {
		// Two senders of one stream number their publications apart.
		for number := 1000*h.priority + 1; ctx.Err() == nil; number++ {
			time.Sleep(s.publishOnce(ctx, number))
		}
	}()
	return s
}

func (s *sender) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *sender) currentOrigin() (origin string) {
	s.locked(func() { origin = s.origin })
	return origin
}

// restart abandons the session without a word, and publishes again after a while.
func (s *sender) restart(after time.Duration, origin string) {
	s.locked(func() { s.origin = origin })
	s.restarts <- after
}

// track is one layer, or the sound, of one publication.
type track struct {
	*webrtc.TrackLocalStaticRTP
	header    rtp.Header // of the next packet, with the timestamp of instant 0
	payloader rtp.Payloader
	last      int
	asked     atomic.Bool
}

func newTrack(codec webrtc.RTPCodecCapability, payloader rtp.Payloader, options ...func(*webrtc.TrackLocalStaticRTP)) *track {
	return &track{
		TrackLocalStaticRTP: must(webrtc.NewTrackLocalStaticRTP(codec, codec.MimeType[:5], "audit", options...)),
		header:              rtp.Header{Version: 2, SequenceNumber: uint16(rand.Uint32()), Timestamp: rand.Uint32()},
		payloader:           payloader,
	}
}

// publishOnce returns how long to wait before the next publication.
func (s *sender) publishOnce(ctx context.Context, number int) time.Duration {
	peer := s.newPeer()
	// An abandoned session goes on listening, since its requests reach the same encoder.
	defer time.AfterFunc(patience/2, func() { _ = peer.Close() })
	video, layers := s.addVideo(peer)
	sound := newTrack(opus, &codecs.OpusPayloader{})
	if s.sound {
		must(peer.AddTransceiverFromTrack(sound, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	}
	doors := s.fleet.doors()
	url := doors[rand.IntN(len(doors))] + "/whip/cup/" + s.stream + "?origin=" + s.currentOrigin()
	if s.priority != 0 {
		url += "&trail=0&priority=" + strconv.Itoa(s.priority) // it makes each picture as it sends it
	}
	answer := call(firstFrameLimit, http.MethodPost, url, cmp.Or(s.token, s.fleet.PublishToken), sdpType, offerOf(peer))
	if answer.status != http.StatusCreated || accept(peer, answer) != nil {
		s.locked(func() { s.refusals = append(s.refusals, now().String()+" "+answer.String()) })
		return 200 * time.Millisecond
	}
	s.locked(func() { s.origin = answer.header.Get("Spillway-Origin") })
	if !within(firstFrameLimit, func() bool { return peer.ConnectionState() == webrtc.PeerConnectionStateConnected }) {
		return 0
	}
	time.Sleep(50 * time.Millisecond) // Pion drops what is written before its SRTP has started
	for layer, t := range layers {
		t.label(video)
		t.asked.Store(true)
		go s.listen(video.Sender(), t, request{layer: layer, publication: number})
	}
	return s.play(ctx, peer, layers, sound, number)
}

func (s *sender) addVideo(peer *webrtc.PeerConnection) (video *webrtc.RTPTransceiver, layers []*track) {
	for layer := range s.layers {
		var options []func(*webrtc.TrackLocalStaticRTP)
		if s.layers > 1 {
			options = append(options, webrtc.WithRTPStreamID("qhf"[layer:layer+1]))
		}
		t := newTrack(h264, &codecs.H264Payloader{}, options...)
		if s.vp8 {
			t = newTrack(vp8, &codecs.VP8Payloader{EnablePictureID: true}, options...)
		}
		if layers = append(layers, t); layer == 0 {
			video = must(peer.AddTransceiverFromTrack(t, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
		} else {
			check(video.Sender().AddEncoding(t))
		}
	}
	return video, layers
}

// label adds the extensions that tell simulcast layers apart, which Pion leaves to its caller.
func (t *track) label(video *webrtc.RTPTransceiver) {
	values := map[string]string{sdp.SDESMidURI: video.Mid(), sdp.SDESRTPStreamIDURI: t.RID()}
	for _, extension := range video.Sender().GetParameters().HeaderExtensions {
		if value := values[extension.URI]; value != "" && t.RID() != "" {
			check(t.header.SetExtension(uint8(extension.ID), []byte(value)))
		}
	}
}

func (s *sender) listen(video *webrtc.RTPSender, t *track, r request) {
	ssrc, read := uint32(video.GetParameters().Encodings[r.layer].SSRC), video.ReadRTCP
	if s.layers > 1 {
		read = func() ([]rtcp.Packet, interceptor.Attributes, error) { return video.ReadSimulcastRTCP(t.RID()) }
	}
	for {
		packets, _, err := read()
		if err != nil {
			return
		}
		r.at = now()
		for _, p := range packets {
			if !slices.Contains(p.DestinationSSRC(), ssrc) {
				continue
			}
			switch p := p.(type) {
			case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
				s.locked(func() { s.requests = append(s.requests, r) })
				t.asked.CompareAndSwap(false, !s.deaf)
			case *rtcp.TransportLayerNack:
				s.locked(func() { s.nacked += len(p.Nacks) })
			}
		}
	}
}

func (s *sender) play(ctx context.Context, peer *webrtc.PeerConnection, layers []*track, sound *track, number int) time.Duration {
	const soundsPerFrame = int(frameInterval / soundInterval)
	first := int(now()/frameInterval) + 1
	s.locked(func() { s.up = append(s.up, span{now(), now()}) })
	for tick := first * soundsPerFrame; ctx.Err() == nil && !ended(peer); tick++ {
		select {
		case away := <-s.restarts:
			return away
		case <-time.After(time.Duration(tick)*soundInterval - now()):
		}
		if s.sound {
			t := truth{s.stream, number, 0, tick, tick, now()}
			s.write(sound, t, soundInterval, append([]byte{0xfc}, t.body(0)...))
		}
		if tick%soundsPerFrame == 0 {
			for layer, t := range layers {
				s.writeFrame(t, truth{s.stream, number, layer, tick / soundsPerFrame, t.last, now()}, first)
			}
		}
	}
	return 0
}

// writeFrame sends about 30, 90 and 270 kbit/s on the three layers.
func (s *sender) writeFrame(t *track, frame truth, first int) {
	age := frame.Index - first
	if s.unaligned {
		age += 17 * frame.Layer
	}
	size := []int{130, 390, 1170}[frame.Layer] * (90 + frame.Index*7%21) / 100
	if s.heavy {
		size *= 24
	}
	if t.asked.Swap(false) || age%int(s.keyEvery/frameInterval) == 0 {
		frame.Reference, size = frame.Index, 8*size
	}
	t.last = frame.Index
	s.write(t, frame, frameInterval, s.picture(frame, size))
	s.locked(func() { s.sent, s.up[len(s.up)-1].to = append(s.sent, frame), now() })
}

func (s *sender) write(t *track, frame truth, interval time.Duration, coded []byte) {
	payloads := t.payloader.Payload(packetSize, coded)
	for i, payload := range payloads {
		p := &rtp.Packet{Header: t.header.Clone(), Payload: payload}
		p.Timestamp += uint32(frame.Index) * uint32(time.Duration(t.Codec().ClockRate)*interval/time.Second)
		p.Marker = i == len(payloads)-1 && t.Kind() == webrtc.RTPCodecTypeVideo
		_ = t.WriteRTP(p) // a dead origin's port refuses
		t.header.SequenceNumber++
		s.locked(func() { s.packets = append(s.packets, newPacket(t.ID()+strconv.Itoa(frame.Layer), p)) })
	}
}
