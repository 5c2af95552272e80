package cascade

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

var (
	relayCPUs   = flag.String("relay-cpus", "0", "the processors of BenchmarkRelayLimit's relay, as taskset takes them")
	edgeCounts  = flag.String("edges", "1,10,50", "the numbers of edges that it feeds, one after another")
	streamCount = flag.Int("streams", 8, "how many streams each edge takes; over 8, edges would have to subscribe")
	rateScale   = flag.Float64("scale", 1, "each stream's bitrate, in units of 8 Mbit/s")
	relayOf     = flag.String("relay-of", "", "run as that relay, below these origins")
)

const (
	settleFor, measureFor = 4 * time.Second, 4 * time.Second
	// maxCleanDelay is the most that a frame may take from the origin to an edge that counts as clean.
	maxCleanDelay = 200 * time.Millisecond
)

// BenchmarkRelayLimit runs a relay in a process of its own, and has it feed more and more real edges over loopback. It reports
// the most media that reached clean edges: those that got every frame, intact and in time. docs/reference/performance.md has the command.
func BenchmarkRelayLimit(b *testing.B) {
	debug.SetGCPercent(400)
	if runAsRelay(b) {
		return
	}
	origin := start(b, Config{Name: "origin", Tier: Origin})
	relay, usedBy := spawnRelay(b, origin)
	var sent atomic.Int64
	publishAll(b, origin, *streamCount, *rateScale, &sent)
	var edges []*checker
	var peak float64
	for count := range strings.SplitSeq(*edgeCounts, ",") {
		for ; len(edges) < testkit.Must(strconv.Atoi(count)); time.Sleep(time.Duration(*rateScale * float64(*streamCount) * float64(4*time.Millisecond))) {
			edges = append(edges, newChecker())
			start(b, Config{Name: fmt.Sprint("edge-", len(edges)), Tier: Edge, Sink: edges[len(edges)-1], Parents: func() []Peer { return []Peer{relay} }})
		}
		time.Sleep(settleFor)
		usedBefore := usedBy()
		tallies, bytesEach := cleanEdges(edges, &sent, measureFor)
		used, delays := usedBy().since(usedBefore, measureFor), delaysOf(tallies)
		each := 8 * bytesEach / 1e9
		peak = max(peak, each*float64(len(tallies)))
		fmt.Printf("%d of %d edges, %.1f of %.1f Gbit/s, %v, delay %.1f/%.1f ms\n", len(tallies), len(edges), each*float64(len(tallies)), each*float64(len(edges)),
			used, delays[len(delays)/2].Seconds()*1e3, delays[len(delays)*99/100].Seconds()*1e3)
	}
	b.ReportMetric(peak, "Gbit/s")
}

// usage is what a relay has used so far, or in each second.
type usage struct {
	Processor, Tree, Reader float64 // seconds
	Drops, Asked, Memory    uint64  // datagrams, chunks and the peak in MB
}

func (u usage) since(before usage, d time.Duration) usage {
	return usage{(u.Processor - before.Processor) / d.Seconds(), (u.Tree - before.Tree) / d.Seconds(), (u.Reader - before.Reader) / d.Seconds(), u.Drops - before.Drops, u.Asked - before.Asked, u.Memory}
}

func (u usage) String() string {
	return fmt.Sprintf("%.2f cores (the tree %.2f, the reader %.2f), %d MB, %d drops, %d repairs", u.Processor, u.Tree, u.Reader, u.Memory, u.Drops, u.Asked)
}

// spawnRelay returns the relay's address, and a function that asks for its usage.
func spawnRelay(b *testing.B, origins ...*Node) (Peer, func() usage) {
	var peers []Peer
	for _, origin := range origins {
		peers = append(peers, origin.peer())
	}
	cmd := exec.CommandContext(b.Context(), "taskset", "-c", *relayCPUs, os.Args[0], "-test.run=^$", "-test.bench="+b.Name(), "-relay-of", string(testkit.Must(json.Marshal(peers))))
	in, out := testkit.Must(cmd.StdinPipe()), json.NewDecoder(testkit.Must(cmd.StderrPipe()))
	var relay Peer
	if err := cmd.Start(); err != nil || out.Decode(&relay) != nil {
		b.Fatal("the relay did not start: ", err)
	}
	b.Cleanup(func() { _ = cmd.Wait() })
	return relay, func() (u usage) {
		fmt.Fprintln(in)
		if err := out.Decode(&u); err != nil {
			b.Fatal("the relay has ended: ", err)
		}
		return u
	}
}

// runAsRelay reports whether this is the relay's process. That prints its address, and then its usage for each line that it reads.
func runAsRelay(b *testing.B) bool {
	var origins []Peer
	if json.Unmarshal([]byte(*relayOf), &origins) != nil {
		return false
	}
	runtime.GOMAXPROCS(runtime.NumCPU() + 2) // these two are as a node has them
	debug.SetGCPercent(50)
	relay, out := start(b, Config{Name: "relay", Tier: Relay, Parents: func() []Peer { return origins }}), json.NewEncoder(os.Stderr)
	_ = out.Encode(relay.peer())
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var used syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
		tree, _ := relay.Work()
		_ = out.Encode(usage{float64(used.Utime.Nano()+used.Stime.Nano()) / 1e9, tree.Seconds(), float64(relay.load.reader.Load()) / 1e9, relay.SocketStats().ReadDrops, relay.Stats().RepairsAsked, uint64(used.Maxrss >> 10)})
	}
	return true
}

// A frame begins with its checksum, its track's id, its number in that track and the time at which it was sent.
const trackAt, numberAt, timeAt, stampSize = 4, 8, 12, 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func publishAll(t testing.TB, origin *Node, streams int, scale float64, sent *atomic.Int64) {
	for i := range streams {
		p := testkit.Must(origin.Publish(media.StreamID{Stream: strconv.Itoa(i)}, signal.Rank{}))
		attend(t, p)
		go play(t, p, i, scale, sent)
	}
}

// play sends three layers and audio, with frames of uneven sizes and a keyframe every 2 s. Every fourth stream has 60 frames a second, and the others 30.
func play(t testing.TB, p *Publication, stream int, scale float64, sent *atomic.Int64) {
	const ticksPerSecond, ticksPerAudio, keyframeRatio = 300, 6, 4
	ticksPerFrame, noise, phase := 10, rand.NewChaCha8([32]byte{}), 10*rand.IntN(60)
	if stream%4 == 0 {
		ticksPerFrame = 5
	}
	var numbers [media.Tracks]uint32
	began := time.Now().Add(rand.N(time.Second / 30))
	for tick := 0; t.Context().Err() == nil; tick++ {
		send := func(track media.TrackID, key bool, bits float64) {
			data := make([]byte, max(int(bits/8), stampSize))
			_, _ = noise.Read(data)
			binary.BigEndian.PutUint32(data[trackAt:], uint32(stream)<<8|uint32(track))
			binary.BigEndian.PutUint32(data[numberAt:], numbers[track])
			binary.BigEndian.PutUint64(data[timeAt:], uint64(mono.Now()))
			binary.BigEndian.PutUint32(data, crc32.Checksum(data[trackAt:], castagnoli))
			count := (len(data) + media.MaxPayload - 1) / media.MaxPayload
			payloads := slices.Collect(slices.Chunk(data, (len(data)+count-1)/count))
			p.Deliver(&media.Frame{Track: track, Position: media.Position(tick) * media.Second / ticksPerSecond, Key: key, Payloads: payloads}, mono.Now())
			numbers[track]++
			sent.Add(int64(len(data)))
		}
		time.Sleep(time.Until(began.Add(time.Duration(tick) * time.Second / ticksPerSecond)))
		if tick%ticksPerAudio == 0 {
			send(media.Audio, true, 96e3*ticksPerAudio/ticksPerSecond)
		}
		if tick%ticksPerFrame != 0 {
			continue
		}
		for layer, bitrate := range []float64{0.3e6, 1.5e6, 6e6} {
			key, size := tick == 0 || (tick+phase)%(2*ticksPerSecond) == 0, 0.47+rand.Float64()
			if key {
				size = keyframeRatio
			}
			send(media.TrackID(layer), key, size*scale*bitrate*float64(ticksPerFrame)/ticksPerSecond)
		}
	}
}

// tally is what one edge has had since it was last asked.
type tally struct {
	bytes, faults int
	delays        []time.Duration // of a sample of the frames
}

// checker is a sink that checks each frame's bytes, order and delay.
type checker struct {
	mu    sync.Mutex
	tally tally
	next  map[uint32]uint32 // by track
}

func newChecker() *checker { return &checker{next: map[uint32]uint32{}} }

func (*checker) Begin(media.StreamID) {}
func (*checker) End(media.StreamID)   {}

func (c *checker) Frame(now mono.Time, _ media.StreamID, frame *media.Frame) {
	stamp := frame.Payloads[0]
	sum := crc32.Checksum(stamp[trackAt:], castagnoli)
	for _, payload := range frame.Payloads[1:] {
		sum = crc32.Update(sum, castagnoli, payload)
	}
	track, number, delay := binary.BigEndian.Uint32(stamp[trackAt:]), binary.BigEndian.Uint32(stamp[numberAt:]), now.Sub(mono.Time(binary.BigEndian.Uint64(stamp[timeAt:])))
	c.mu.Lock()
	defer c.mu.Unlock()
	if sum != binary.BigEndian.Uint32(stamp) || number != c.next[track] || delay > maxCleanDelay {
		c.tally.faults++
	}
	if c.next[track], c.tally.bytes = number+1, c.tally.bytes+frame.Size(); number%7 == 0 {
		c.tally.delays = append(c.tally.delays, delay)
	}
}

// cleanEdges watches for a while. It returns the tallies of the edges that were clean, and the bytes a second that each was due.
func cleanEdges(edges []*checker, sent *atomic.Int64, d time.Duration) (clean []tally, bytesEach float64) {
	return watchEdges(edges, sent, d, 1)
}

// watchEdges is cleanEdges for edges that each take a share of what is sent.
func watchEdges(edges []*checker, sent *atomic.Int64, d time.Duration, share float64) (clean []tally, bytesEach float64) {
	takeTallies(edges)
	began, before := time.Now(), sent.Load()
	time.Sleep(d)
	bytes, seconds := share*float64(sent.Load()-before), time.Since(began).Seconds()
	return slices.DeleteFunc(takeTallies(edges), func(t tally) bool { return t.faults > 0 || float64(t.bytes) < 0.9*bytes }), bytes / seconds
}

func takeTallies(edges []*checker) (tallies []tally) {
	for _, c := range edges {
		c.mu.Lock()
		tallies, c.tally = append(tallies, c.tally), tally{}
		c.mu.Unlock()
	}
	return tallies
}
