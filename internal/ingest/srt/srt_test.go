package srt

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
)

func TestOnlyAnEncoderWithThePassphraseAndOurConsentConnects(t *testing.T) {
	const address, passphrase = "cup/game?languages=en,es&token=abc", "a-long-passphrase"
	for _, c := range []struct {
		ours, theirs, id string
		refusal          *signal.Refusal
		want             string
	}{
		{id: address, want: address},
		{ours: passphrase, theirs: passphrase, id: "#!::u=truck,r=" + address + ",m=publish", want: address},
		{id: address, refusal: signal.Refuse(signal.Revoked, "no"), want: "refused"},
		{ours: passphrase, theirs: passphrase + "?", id: address, want: "passphrase is wrong"},
		{ours: passphrase, id: address, want: "has no SRT passphrase"},
		{theirs: passphrase, id: address, want: "has no --srt-passphrase"},
		{id: "#!::m=request,r=" + address, want: "plays none"},
	} {
		listener, outcome := testkit.Must(Listen("127.0.0.1:0", c.ours, 0)), make(chan string, 1)
		go func() {
			_, answer, err := listener.Next()
			if err != nil {
				outcome <- err.Error()
				return
			}
			switch call, err := answer(); {
			case err != nil:
				outcome <- err.Error()
			case c.refusal != nil:
				call.End(t.Context(), c.refusal)
				outcome <- "refused"
			default:
				_, err := call.Accept()
				outcome <- fmt.Sprint(call.Address(), " ", err)
			}
		}()
		config := gosrt.DefaultConfig()
		config.StreamId, config.Passphrase = c.id, c.theirs
		conn, err := gosrt.Dial("srt", listener.Addr().String(), config)
		if err == nil {
			conn.Close()
		}
		listener.Close()
		if got := <-outcome; !strings.Contains(got, c.want) || (err == nil) != (got == address+" <nil>") {
			t.Errorf("%+v: the gateway has %q, and the caller %v", c, got, err)
		}
	}
}

func TestASecondGatewayCannotShareAPort(t *testing.T) {
	first := testkit.Must(Listen("127.0.0.1:0", "", 0))
	defer first.Close()
	if second, err := Listen(first.Addr().String(), "", 0); err == nil {
		second.Close()
		t.Error("both listen")
	}
}

func FuzzStreamID(f *testing.F) {
	f.Add("#!::r=cup/game?languages=en,es&token=abc,m=publish")
	f.Fuzz(func(t *testing.T, id string) {
		if address, _ := parseStreamID(id); !strings.Contains(id, address) {
			t.Errorf("%q is not part of %q", address, id)
		}
	})
}

func connect(t *testing.T, latency time.Duration) (feed.Call, feed.Buffered, gosrt.Conn) {
	t.Helper()
	listener := testkit.Must(Listen("127.0.0.1:0", "", latency))
	dialled := make(chan gosrt.Conn, 1)
	go func() { dialled <- testkit.Must(gosrt.Dial("srt", listener.Addr().String(), gosrt.DefaultConfig())) }()
	_, answer, err := listener.Next()
	call := testkit.Must(testkit.Must(answer, err)())
	source := testkit.Must(call.Accept()).(feed.Buffered)
	encoder := <-dialled
	t.Cleanup(func() {
		encoder.Close()
		call.End(t.Context(), nil)
		listener.Close()
	})
	return call, source, encoder
}

func TestAnEncodersPacketsCountAsTheyArrive(t *testing.T) {
	_, source, encoder := connect(t, 5*time.Second)
	for began := time.Now(); time.Since(began) <= source.Silence(); time.Sleep(10 * time.Millisecond) {
		if _, err := encoder.Write(make([]byte, 188)); err != nil || time.Since(began) > 30*time.Second {
			t.Fatal("nothing has counted as arrived:", err)
		}
	}
}

func TestTheLibrarysOwnRefusalsAreReported(t *testing.T) {
	listener, refusals := testkit.Must(Listen("127.0.0.1:0", "", 0)), make(chan error, 1)
	defer listener.Close()
	listener.Refused = func(err error) { refusals <- err }
	go func() { _, _, _ = listener.Next() }()
	caller := testkit.Must(net.Dial("udp", listener.Addr().String()))
	defer caller.Close()
	conclusion := make([]byte, 64) // of a handshake that never began
	conclusion[0], conclusion[19] = 0x80, 4
	copy(conclusion[36:], "\xff\xff\xff\xff")
	testkit.Must(caller.Write(conclusion))
	select {
	case err := <-refusals:
		if signal.AsRefusal(err).Reason != signal.BadRequest {
			t.Error(err)
		}
	case <-time.After(30 * time.Second):
		t.Error("no refusal was reported")
	}
}

// All of a frame's packets fall due at once, before the gateway can read one. See journal/bugs/srt-loses-large-frames.md.
func TestAFrameOfTwoMegabytesFitsTheQueue(t *testing.T) {
	testkit.Slow(t)
	const packets, size = 1500, 7 * 188
	accepted, _, encoder := connect(t, 120*time.Millisecond)
	for range packets {
		testkit.Must(encoder.Write(make([]byte, size)))
		time.Sleep(100 * time.Microsecond)
	}
	time.Sleep(time.Second)
	time.AfterFunc(time.Second, accepted.Interrupt)
	if kept, _ := io.Copy(io.Discard, accepted.(io.Reader)); kept < packets*size {
		t.Errorf("only %d of %d packets were kept", kept/size, packets)
	}
}

func TestTheBufferHoldsTheLongestLatencyAtTheHighestBitrate(t *testing.T) {
	accepted, _, _ := connect(t, 0) // a caller may ask for more
	var stats gosrt.Statistics
	accepted.(*call).conn.Stats(&stats)
	if packets := stats.Instantaneous.PktRecvBufSize; packets*7*188*8 < 5*feed.MaxMbit*1e6 {
		t.Errorf("it holds only %d packets", packets)
	}
}
