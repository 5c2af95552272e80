package origin

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"testing"

	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

// obsOffer has the shape that OBS's source gives a simulcast offer: one SSRC for three rids, and no RTX.
var obsOffer = strings.ReplaceAll(`v=0
o=rtc 1 0 IN IP4 127.0.0.1
s=-
t=0 0
a=group:BUNDLE 0 1
a=setup:actpass
a=ice-ufrag:abcd
a=ice-pwd:abcdefghijklmnopqrstuv
a=fingerprint:sha-256 `+strings.Repeat("AB:", 31)+`AB
m=audio 9 UDP/TLS/RTP/SAVPF 111
c=IN IP4 0.0.0.0
a=mid:0
a=sendonly
a=ssrc:100 cname:obs
a=rtcp-mux
a=rtpmap:111 opus/48000/2
m=video 9 UDP/TLS/RTP/SAVPF 96
c=IN IP4 0.0.0.0
a=mid:1
a=extmap:1 urn:ietf:params:rtp-hdrext:sdes:mid
a=extmap:2 urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id
a=sendonly
a=ssrc:101 cname:obs
a=rid:0 send
a=rid:1 send
a=rid:2 send
a=simulcast:send 0;1;2
a=rtcp-mux
a=rtpmap:96 H264/90000
a=rtcp-fb:96 nack
a=rtcp-fb:96 nack pli
a=fmtp:96 profile-level-id=42e01f;packetization-mode=1;level-asymmetry-allowed=1
`, "\n", "\r\n")

func startOrigin(t *testing.T) *Origin {
	t.Helper()
	loopback, log := netip.MustParseAddrPort("127.0.0.1:0"), slog.New(slog.DiscardHandler)
	ring, err := secret.Parse(secret.Generate())
	if err != nil {
		t.Fatal(err)
	}
	node, err := cascade.Start(cascade.Config{
		Name: "origin", Tier: cascade.Origin, Listen: loopback, Keys: cascade.Keys{Current: ring.PSKName, Lookup: ring.PSK}, Log: log,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	endpoint, err := transport.Listen(transport.Config{Addr: loopback, Shards: 1, Log: log})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { endpoint.Close() })
	return New(Config{Endpoint: endpoint, Cascade: node, Permits: withoutVoters()})
}

func request(stream int, offer string) signal.PublishRequest {
	return signal.PublishRequest{Stream: media.StreamID{Broadcast: "cup", Stream: fmt.Sprint("cam", stream)}, Offer: offer}
}

func wantRefusal(t *testing.T, err error, reason signal.Reason) {
	t.Helper()
	if refusal, ok := errors.AsType[*signal.Refusal](err); !ok || refusal.Reason != reason {
		t.Fatalf("got %v, want %s", err, reason)
	}
}

// OBS gives up unless the answer accepts every layer.
func TestOBSOfferIsAcceptedWhole(t *testing.T) {
	o := startOrigin(t)
	grant, err := o.Publish(request(1, obsOffer))
	if err != nil || !strings.Contains(grant.Answer, "a=simulcast:recv 0;1;2\r\n") || o.config.Endpoint.Session(grant.Session) == nil {
		t.Fatalf("got %+v, %v", grant, err)
	}
}

func TestFullThenDraining(t *testing.T) {
	o := startOrigin(t)
	_, err := o.Publish(request(0, "v=0"))
	wantRefusal(t, err, signal.BadOffer)

	var grants []signal.Grant
	for err = nil; err == nil && len(grants) <= MaxSenders; {
		var grant signal.Grant
		if grant, err = o.Publish(request(len(grants), obsOffer)); err == nil {
			grants = append(grants, grant)
		}
	}
	if wantRefusal(t, err, signal.Full); len(grants) != MaxSenders/2 {
		t.Errorf("%d streams were admitted", len(grants))
	}

	for range 2 {
		if err := o.Drain(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	for _, grant := range grants {
		if o.config.Endpoint.Session(grant.Session) != nil {
			t.Fatal("a session outlived the drain")
		}
	}
	_, err = o.Publish(request(0, obsOffer))
	wantRefusal(t, err, signal.Draining)
}
