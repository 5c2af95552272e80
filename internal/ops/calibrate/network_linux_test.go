package calibrate

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ops/status"
)

type outcome struct {
	result              Result
	flags               Flags // as the receiver was told them
	sendErr, receiveErr error
}

// onLoopback runs both sides. It must be called in a network of the test's own.
func onLoopback(sending, receiving context.Context, progress io.Writer) (o outcome) {
	ring, addr := testkit.Must(secret.Parse(secret.Generate())), netip.MustParseAddrPort("127.0.0.1:5004")
	sending, cancel := context.WithTimeout(sending, 4*time.Minute)
	defer cancel()
	var sides sync.WaitGroup
	sides.Go(func() {
		o.result, o.sendErr = Sender{Ring: ring, Addr: addr, Receivers: 1, Hold: 8 * time.Second, CeilingMbit: 60, Progress: progress}.Send(sending)
	})
	o.flags, o.receiveErr = Receiver{Ring: ring, Sender: addr, Progress: io.Discard}.Receive(receiving)
	sides.Wait()
	return o
}

func TestARealTokenBucketIsEmptiedAndMeasured(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if !testkit.OwnNetwork(t, "tc qdisc add dev lo root tbf rate 20mbit burst 15mb limit 200kb") {
		return
	}
	o := onLoopback(t.Context(), t.Context(), t.Output())
	if o.sendErr != nil || o.receiveErr != nil || o.flags != o.result.Flags() || o.flags.Mbit < 15 || o.flags.Mbit > 20 || o.result.Findings[Bits].Burst == 0 {
		t.Errorf("%+v", o)
	}
}

func TestAViewerStopsACalibrationAtEitherEnd(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if !testkit.OwnNetwork(t, "") {
		return
	}
	guarded := func() context.Context {
		var viewers atomic.Int64
		admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(status.Node{Name: "edge-1", Audience: status.Audience{Viewers: int(viewers.Load())}})
		}))
		t.Cleanup(admin.Close)
		ctx := testkit.Must(Guard(t.Context(), status.Client{URL: admin.URL}))
		time.AfterFunc(3*time.Second, func() { viewers.Store(1) })
		return ctx
	}
	says := func(err error, text string) bool { return err != nil && strings.Contains(err.Error(), text) }
	if o := onLoopback(guarded(), t.Context(), t.Output()); !says(o.sendErr, "drain edge-1") || !says(o.receiveErr, "without a result") {
		t.Errorf("at the sender: %v; %v", o.sendErr, o.receiveErr)
	}
	if o := onLoopback(t.Context(), guarded(), t.Output()); !says(o.receiveErr, "drain edge-1") || !says(o.sendErr, "has stopped asking") {
		t.Errorf("at the receiver: %v; %v", o.sendErr, o.receiveErr)
	}
}

func TestAMachineThatIsSendingIsNotCalibrated(t *testing.T) {
	t.Parallel()
	const network = `ip link add name near up type veth peer name far
		ip link set far up
		ip address add 10.9.0.1/24 dev near
		ip neighbour add 10.9.0.2 lladdr 02:00:00:00:00:02 dev near`
	if !testkit.OwnNetwork(t, network) {
		return
	}
	noNode := status.Client{URL: "127.0.0.1:8081"}
	if _, err := Guard(t.Context(), noNode); err != nil {
		t.Errorf("while it is idle: %v", err)
	}
	viewer := testkit.Must(net.Dial("udp", "10.9.0.2:9"))
	defer viewer.Close()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = viewer.Write(make([]byte, 50_000))
		}
	}()
	if _, err := Guard(t.Context(), noNode); err == nil || !strings.Contains(err.Error(), "near is already sending") {
		t.Errorf("while it sends: %v", err)
	}
}
