package calibrate

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/rtc/udp"
)

const (
	// awaitReceivers is how long the sender waits for them.
	awaitReceivers = 15 * time.Minute
	// linger is how long either side goes on after its end, to tell the other.
	linger = 5 * requestEvery

	// paceEvery is the time between two rounds of sends.
	paceEvery = time.Millisecond
	// longestCatchUp bounds the burst with which a worker that was held up makes up for it.
	longestCatchUp = 10 * time.Millisecond
	// longestTrain is about what an edge sends a viewer of 6 Mbit/s at a time, in packets.
	longestTrain = 32
)

// Sender is the machine whose path is measured.
type Sender struct {
	Ring        *secret.Ring
	Addr        netip.AddrPort
	Receivers   int
	Hold        time.Duration // for how long the path is kept full, for each quantity
	CeilingMbit int
	Progress    io.Writer // must not block
}

// sending is a Sender at work.
type sending struct {
	Sender
	sockets  []*udp.Socket // one for each worker
	stranger sync.Once

	mu       sync.Mutex
	consents *consents
	search   *search
}

// Send waits for the receivers, and measures the path to them.
func (s Sender) Send(ctx context.Context) (Result, error) {
	run := &sending{Sender: s, consents: newConsents(s.Ring.Keys(secret.Calibration), s.Receivers), search: newSearch(s.Hold, s.CeilingMbit)}
	for range min(runtime.GOMAXPROCS(0), s.Receivers*flowsPerReceiver) {
		// Sends are expected to fail while the path is overfilled, so they are not logged.
		socket, err := udp.Listen(s.Addr, udp.Options{ReusePort: true, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			return Result{}, err
		}
		defer socket.Close()
		run.sockets = append(run.sockets, socket)
	}
	var workers sync.WaitGroup
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	for i := range run.sockets {
		workers.Go(func() { run.work(working, i) })
	}
	err := run.await(ctx)
	if err == nil {
		err = run.measure(ctx)
	}
	result := run.end(err)
	time.Sleep(linger)
	stop()
	workers.Wait()
	return result, err
}

func (s *sending) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, awaitReceivers, fmt.Errorf("the receivers did not all ask within %v", awaitReceivers))
	defer cancel()
	return s.repeat(ctx, requestEvery, func(now mono.Time) (bool, error) { return s.consents.begin(now), nil })
}

func (s *sending) measure(ctx context.Context) error {
	return s.repeat(ctx, sampleEvery, func(now mono.Time) (bool, error) {
		if f := s.consents.lapsing(); now >= f.until {
			return false, fmt.Errorf("the receiver at %v has stopped asking for traffic", f.to.Peer.Addr())
		}
		latest := s.consents.sample()
		showProgress(s.Progress, s.search, latest, s.sentBytes())
		err := s.search.observe(latest)
		return s.search.stage == Finished, err
	})
}

// repeat calls step at intervals, with the lock held, until it is done or fails.
func (s *sending) repeat(ctx context.Context, every time.Duration, step func(mono.Time) (done bool, err error)) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(every):
		}
		s.mu.Lock()
		done, err := step(mono.Now())
		s.mu.Unlock()
		if done || err != nil {
			return err
		}
	}
}

// end stops the traffic, and sets what the receivers are told.
func (s *sending) end(err error) Result {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.consents.state = failed
		return Result{}
	}
	result := Result{Findings: s.search.findings, Hold: s.Hold, SentBytes: s.sentBytes()}
	s.consents.state, s.consents.flags = succeeded, result.Flags()
	return result
}

func (s *sending) sentBytes() (bytes uint64) {
	for _, socket := range s.sockets {
		stats := socket.Stats()
		bytes += stats.Bytes + stats.Datagrams*wireHeaders
	}
	return bytes
}

// order returns what may be sent now: so many packets a second of a size, shared among the flows.
func (s *sending) order(now mono.Time) (flows []*flow, rate float64, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.consents.state != running || now >= s.consents.lapsing().until {
		return nil, 0, 0
	}
	return s.consents.flows, s.search.offered, s.search.quantity.datagramSize()
}

func (s *sending) answer(socket *udp.Socket, from udp.Path, datagram []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if reply := s.consents.answer(mono.Now(), from, datagram); reply != nil {
		copy(socket.Queue(from, len(reply)), reply)
	} else if len(datagram) > 0 && datagram[0] == byte(kindRequest) {
		s.stranger.Do(func() {
			fmt.Fprintf(s.Progress, "Ignoring %v, whose requests are not signed with this cluster secret.\n", from.Peer.Addr())
		})
	}
}

// work answers the requests that reach one socket, and sends the traffic of that worker's share of the flows.
func (s *sending) work(ctx context.Context, worker int) {
	socket, filler := s.sockets[worker], make([]byte, largeDatagram)
	rand.Read(filler) // so that no tunnel can compress it
	var (
		numbers = map[*flow]uint64{}
		owed    float64 // packets
		turn    int
	)
	for last := mono.Now(); ctx.Err() == nil; {
		socket.Read(func(from udp.Path, datagram []byte) { s.answer(socket, from, datagram) })
		now, pause := mono.Now(), requestEvery/10
		if all, rate, size := s.order(now); rate > 0 {
			flows := all[worker*len(all)/len(s.sockets) : (worker+1)*len(all)/len(s.sockets)]
			owed += rate * float64(len(flows)) / float64(len(all)) * min(now.Sub(last), longestCatchUp).Seconds()
			for pause = paceEvery; owed >= 1; turn++ {
				f, count := flows[turn%len(flows)], min(int(owed), longestTrain)
				for train := socket.QueueTrain(f.to, size, count*size); len(train) > 0; train = train[size:] {
					numbers[f]++
					copy(train[:size], filler)
					putTraffic(train, f.id, numbers[f])
				}
				owed -= float64(count)
			}
		}
		socket.Flush()
		last = now
		time.Sleep(now.Add(pause).Sub(mono.Now()))
	}
}
