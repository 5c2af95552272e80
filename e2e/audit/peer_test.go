//go:build audit

package audit

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"net"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/transport/v5"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"
)

const sdpType = "application/sdp"

// stack is how a PeerConnection is set up.
type stack struct {
	bare  bool // no interceptors: no reports, NACKs or transport-cc
	noRTX bool
	aesCM bool // offers no AES-GCM, so its packets bypass the edge's vector code
}

var (
	quiet       = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	certificate = must(webrtc.GenerateCertificate(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))

	h264 = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264, ClockRate: 90000, SDPFmtpLine: "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f"}
	vp8  = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8, ClockRate: 90000}
	opus = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: 48000, Channels: 2}
)

func (s stack) newPeer(sourceChanged ...func(port int)) *webrtc.PeerConnection {
	media, interceptors := &webrtc.MediaEngine{}, &interceptor.Registry{}
	if s.noRTX {
		check(media.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: h264, PayloadType: 102}, webrtc.RTPCodecTypeVideo))
		check(media.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: vp8, PayloadType: 96}, webrtc.RTPCodecTypeVideo))
		check(media.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: opus, PayloadType: 111}, webrtc.RTPCodecTypeAudio))
	} else {
		check(media.RegisterDefaultCodecs())
	}
	if s.bare {
		check(webrtc.ConfigureSimulcastExtensionHeaders(media))
	} else {
		check(webrtc.RegisterDefaultInterceptorsWithOptions(media, interceptors, webrtc.WithInterceptorLoggerFactory(quiet)))
	}
	settings := webrtc.SettingEngine{LoggerFactory: quiet}
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetRemoteIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	if s.aesCM {
		settings.SetSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80)
	}
	settings.SetNet(roomyNet{must(stdnet.NewNet()), sourceChanged})
	api := webrtc.NewAPI(webrtc.WithMediaEngine(media), webrtc.WithInterceptorRegistry(interceptors), webrtc.WithSettingEngine(settings))
	return must(api.NewPeerConnection(webrtc.Configuration{Certificates: []webrtc.Certificate{*certificate}}))
}

// roomyNet enlarges sockets' receive buffers, so that a client which reads late is still a witness.
type roomyNet struct {
	transport.Net
	sourceChanged []func(port int)
}

// sourceWatch tells of each change of the port from which RTP and RTCP come.
type sourceWatch struct {
	transport.UDPConn
	changed func(port int)
	port    int
}

func (w *sourceWatch) ReadFrom(datagram []byte) (int, net.Addr, error) {
	const rtpVersion = 2
	size, from, err := w.UDPConn.ReadFrom(datagram)
	if source, ok := from.(*net.UDPAddr); ok && size > 0 && datagram[0]>>6 == rtpVersion && source.Port != w.port {
		w.port = source.Port
		w.changed(w.port)
	}
	return size, from, err
}

func (n roomyNet) ListenUDP(network string, address *net.UDPAddr) (transport.UDPConn, error) {
	conn, err := n.Net.ListenUDP(network, address)
	if err == nil && *buffer > 0 {
		err = conn.SetReadBuffer(*buffer)
	}
	for _, changed := range n.sourceChanged {
		conn = &sourceWatch{UDPConn: conn, changed: changed}
	}
	return conn, err
}

// newReceiver returns a peer with video lines and then audio lines.
func (s stack) newReceiver(videos, audios int, sourceChanged ...func(port int)) *webrtc.PeerConnection {
	peer := s.newPeer(sourceChanged...)
	for line := range videos + audios {
		kind := webrtc.RTPCodecTypeVideo
		if line >= videos {
			kind = webrtc.RTPCodecTypeAudio
		}
		must(peer.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
	}
	return peer
}

func offerOf(peer *webrtc.PeerConnection) string {
	gathered := webrtc.GatheringCompletePromise(peer)
	check(peer.SetLocalDescription(must(peer.CreateOffer(nil))))
	<-gathered
	return peer.LocalDescription().SDP
}

func accept(peer *webrtc.PeerConnection, answer reply) error {
	return peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.body})
}

func ended(peer *webrtc.PeerConnection) bool {
	state := peer.ConnectionState()
	return state == webrtc.PeerConnectionStateClosed || state == webrtc.PeerConnectionStateFailed
}
