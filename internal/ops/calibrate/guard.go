package calibrate

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"spillway.example/spillway/internal/ops/status"
)

const (
	// guardEvery is how often the machine's node is asked whether it is still idle.
	guardEvery = 250 * time.Millisecond
	// An interface that sends over busyMbit for a second is in use. An idle node and a terminal send far less.
	busyMbit = 1
)

// Guard keeps a calibration from disturbing what this machine serves. It fails if the machine's network is in use, or if the node behind
// the admin listener has work. Otherwise it returns a context that ends, with that cause, once the node gets work.
func Guard(ctx context.Context, admin status.Client) (context.Context, error) {
	if err := checkNode(ctx, admin); err != nil {
		return nil, err
	}
	if err := checkInterfaces(); err != nil {
		return nil, err
	}
	guarded, cancel := context.WithCancelCause(ctx)
	go func() {
		var err error
		for err == nil {
			time.Sleep(guardEvery)
			err = checkNode(guarded, admin)
		}
		cancel(err)
	}()
	return guarded, nil
}

// checkNode returns nil only if the node is known to be idle, or nothing listens at its address.
func checkNode(ctx context.Context, admin status.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	self, err := admin.Self(ctx)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	var node status.Node
	if err == nil {
		node, err = admin.Report(ctx, self.Name)
	}
	if err != nil {
		return fmt.Errorf("cannot tell whether this machine's node has viewers; check --admin and --token: %w", err)
	}
	if node.Viewers > 0 || len(node.Senders) > 0 || node.Children > 0 {
		return fmt.Errorf("%s has %d viewers, %d senders and %d children, whose video a calibration would freeze: run `spillway drain %[1]s` first",
			node.Name, node.Viewers, len(node.Senders), node.Children)
	}
	return nil
}

// checkInterfaces finds the audience of a node whose addresses it has not been told. Only Linux has the counters.
func checkInterfaces() error {
	read := func() (counters procfs.NetDev) {
		if self, err := procfs.Self(); err == nil {
			counters, _ = self.NetDev()
		}
		return counters
	}
	before := read()
	time.Sleep(time.Second)
	for name, is := range read() {
		if mbit := 8 * (float64(is.TxBytes) - float64(before[name].TxBytes)) / 1e6; name != "lo" && mbit > busyMbit {
			return fmt.Errorf("%s is already sending %.1f Mbit/s, which a calibration would disturb: drain this machine's node, or stop what is sending", name, mbit)
		}
	}
	return nil
}
