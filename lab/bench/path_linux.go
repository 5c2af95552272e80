package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"time"

	"spillway.example/spillway/lab/bench/card"
	"spillway.example/spillway/lab/bench/floor"
	"spillway.example/spillway/lab/run"
)

const (
	floorTime = 3 * time.Second
	// queuesPerCore is how many threads poll the card for each of the edge's cores. They do more for a packet than it does.
	queuesPerCore = 2
)

// order is a trial for another process to play.
type order struct {
	Bench *bench
	Run   runSpec
	Round int
}

// measureOnCard has the lab's program play a trial in a network namespace of its own, since a process cannot move into one.
func (b *bench) measureOnCard(ctx context.Context, r runSpec, round int, t *Trial) error {
	input, err := json.Marshal(order{b, r, round})
	if err != nil {
		return err
	}
	var complaint bytes.Buffer
	cmd := card.Isolated(ctx, b.Programs.Lab, CardCommand)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaint
	output, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("in a user and network namespace: %w %s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return json.Unmarshal(output, t)
}

// PlayOnCard is the other end of measureOnCard: it reads an order, and writes the trial.
func PlayOnCard(ctx context.Context, in io.Reader, out io.Writer) error {
	var o order
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	s, err := o.Bench.scenario(o.Run, o.Round)
	if err != nil {
		return err
	}
	cores := s.Fleet.Edges * s.Fleet.EdgeCores
	device, err := card.Open(queuesPerCore*cores, !o.Run.NoOffload)
	if err != nil {
		return err
	}
	defer device.Close()
	nat := run.NAT{Inside: card.Inside, Outside: card.Outside}
	if o.Run.Ring {
		if nat.XDP, err = card.Name, device.AddRings(cores); err != nil {
			return err
		}
	}
	t := &Trial{Name: o.Bench.name(o.Run, o.Round)}
	err = o.Bench.measure(ctx, o.Run, o.Round, nat, t)
	if err := cmp.Or(err, device.Check()); err != nil {
		t.Void = append(t.Void, err.Error())
	}
	return json.NewEncoder(out).Encode(t)
}

// measureFloor returns the least cost of a viewer-second, for so many viewers on a core.
func measureFloor(ctx context.Context, viewers int, nat run.NAT, offload bool) (time.Duration, error) {
	if nat == (run.NAT{}) {
		loopback := netip.AddrFrom4([4]byte{127, 0, 0, 1})
		nat = run.NAT{Inside: loopback, Outside: loopback}
	}
	return floor.Measure(ctx, floor.Config{Viewers: viewers, Duration: floorTime, Bind: nat.Inside, Call: nat.Outside, Coalesce: offload})
}
