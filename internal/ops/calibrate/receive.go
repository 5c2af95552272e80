package calibrate

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/rtc/udp"
)

// awaitSender is how long a receiver goes on asking without a reply.
const awaitSender = 5 * time.Second

// Receiver is a machine that asks a Sender for traffic, and tells it what arrives.
type Receiver struct {
	Ring     *secret.Ring
	Sender   netip.AddrPort
	Progress io.Writer
}

// receiving is a Receiver at work.
type receiving struct {
	Receiver
	keys           keys
	id             [8]byte
	leaving        atomic.Bool
	packets, bytes atomic.Uint64 // since the last line of progress

	mu      sync.Mutex
	latest  reply
	heardAt mono.Time
}

// Receive asks for traffic until the sender has finished, and returns the flags that it has found.
func (r Receiver) Receive(ctx context.Context) (Flags, error) {
	run := &receiving{Receiver: r, keys: r.Ring.Keys(secret.Calibration), heardAt: mono.Now()}
	rand.Read(run.id[:])
	local := netip.IPv6Unspecified()
	if r.Sender.Addr().Is4() {
		local = netip.IPv4Unspecified()
	}
	var flows sync.WaitGroup
	defer flows.Wait()
	asking, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	for i := range time.Duration(flowsPerReceiver) {
		socket, err := udp.Listen(netip.AddrPortFrom(local, 0), udp.Options{Coalesce: true, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			return Flags{}, err
		}
		flows.Go(func() {
			defer socket.Close()
			run.ask(asking, socket, mono.Now().Add(i*requestEvery/flowsPerReceiver))
		})
	}
	flags, err := run.follow(ctx)
	if run.leaving.Store(true); ctx.Err() != nil {
		time.Sleep(linger)
	}
	return flags, err
}

// follow shows progress until the run ends.
func (r *receiving) follow(ctx context.Context) (Flags, error) {
	for shownAt := mono.Now(); ; {
		select {
		case <-ctx.Done():
			return Flags{}, context.Cause(ctx)
		case <-time.After(requestEvery):
		}
		r.mu.Lock()
		latest, silence := r.latest, mono.Now().Sub(r.heardAt)
		r.mu.Unlock()
		switch span := mono.Now().Sub(shownAt); {
		case latest.State == succeeded:
			return latest.Flags, nil
		case latest.State == failed:
			return Flags{}, fmt.Errorf("%v has stopped without a result; its own output says why", r.Sender)
		case latest.State == taken:
			return Flags{}, fmt.Errorf("%v already has all its receivers; for more, start it again with --receivers", r.Sender)
		case silence > awaitSender && latest == reply{}:
			return Flags{}, fmt.Errorf("%v does not answer: start `spillway calibrate` there first, with the same secret, and let UDP reach that port", r.Sender)
		case silence > awaitSender:
			return Flags{}, fmt.Errorf("%v has not answered for %v", r.Sender, awaitSender)
		case span >= progressEvery && latest != reply{}:
			r.show(latest.State, span)
			shownAt = shownAt.Add(span)
		}
	}
}

func (r *receiving) show(state runState, span time.Duration) {
	packets, bytes := float64(r.packets.Swap(0)), float64(r.bytes.Swap(0))
	if state == waiting {
		fmt.Fprintf(r.Progress, "%v is waiting for more receivers\n", r.Sender)
		return
	}
	fmt.Fprintf(r.Progress, "receiving %.1f Mbit/s in %.0f packets/s\n", 8*(bytes+packets*wireHeaders)/1e6/span.Seconds(), packets/span.Seconds())
}

// ask runs one flow, whose first request is due at the given time.
func (r *receiving) ask(ctx context.Context, socket *udp.Socket, due mono.Time) {
	next := request{Receiver: r.id}
	rand.Read(next.Flow[:])
	var packets, bytes uint64 // since the last request
	take := func(_ udp.Path, datagram []byte) {
		if number, ok := parseTraffic(datagram, next.Flow); ok {
			next.Counts.Highest = max(next.Counts.Highest, number)
			packets, bytes = packets+1, bytes+uint64(len(datagram))
		} else if got := new(reply); r.keys.open(kindReply, datagram, got) && got.Flow == next.Flow && got.Cookie.IssuedAt > next.Cookie.IssuedAt {
			next.Cookie = got.Cookie
			r.hear(*got)
		}
	}
	for ctx.Err() == nil {
		read := socket.Read(take)
		if now := mono.Now(); now >= due {
			next.Counts.At, next.Counts.Spilt, next.Leaving = now, socket.Stats().ReadDrops, r.leaving.Load()
			next.Counts.Arrived += packets
			r.packets.Add(packets)
			r.bytes.Add(bytes)
			socket.WriteTo(r.keys.seal(kindRequest, next), udp.Path{Peer: r.Sender})
			packets, bytes, due = 0, 0, now.Add(requestEvery)
		} else if read == 0 {
			socket.Wait(due.Sub(now))
		}
	}
}

func (r *receiving) hear(got reply) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if got.Cookie.IssuedAt > r.latest.Cookie.IssuedAt {
		r.latest, r.heardAt = got, mono.Now()
	}
}
