package sim

import (
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

var (
	thin   = stream{frameRate: 10, bitrates: [...]int{32_000, 48_000, 64_000}}
	middle = stream{frameRate: 30, bitrates: [...]int{150_000, 400_000, 1_000_000}}
	home   = simnet.Path{Delay: 20 * time.Millisecond, Loss: 0.002}
)

func twoEdges(s stream, feedback time.Duration, path simnet.Path) layout {
	return layout{origins: 1, edges: 2, stream: s, feedback: feedback, viewerPath: home, costs: measured, path: path}
}

// settle seats the first viewers of a collapse, which is played at full size.
func (w *world) settle(count int) audience {
	first := w.arrive(count, 10*time.Second)
	time.Sleep(15 * time.Second)
	return first
}

// collapseKillOne takes away one of two edges for 2 s, with processor time and packets both short.
func collapseKillOne(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: 23_000, Queue: 20 * time.Millisecond})
	l.costs, l.seats, l.maxMbit = slower(measured, 3, 3), 1750, 105
	w.start(l)
	_, others := w.settle(1400).split(w.edges[0])
	killed := now()
	restart := w.kill(w.edges[0])
	time.Sleep(2 * time.Second)
	restart()
	time.Sleep(30 * time.Second)
	w.keepPicture(others, since(killed), freeze)
}

// collapseSurge brings 2.5 times the viewers to paths that cannot carry them.
func collapseSurge(w *world) {
	w.start(twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: 8000, Queue: 60 * time.Millisecond}))
	first, began := w.settle(440), now()
	w.arrive(640, 5*time.Second)
	time.Sleep(30 * time.Second)
	w.keepPicture(first, since(began), longestStall)
}

// collapseCrowd brings a crowd whose requests alone take about a third of the paths' packets, and takes it away again.
func collapseCrowd(w *world) {
	packets := between(w, 4000, 9000)
	w.start(twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: float64(packets), Queue: between(w, 20*time.Millisecond, 100*time.Millisecond)}))
	first, began := w.settle(packets/between(w, 15, 20)), now()
	crowd := w.arrive(packets/between(w, 3, 5), 5*time.Second)
	time.Sleep(15 * time.Second)
	w.leave(crowd)
	time.Sleep(5 * time.Second)
	w.keepPicture(first, since(began), freeze)
}

// collapseRequests brings a crowd whose requests alone are more than the paths carry.
func collapseRequests(w *world) {
	w.start(twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: 2500, Queue: 60 * time.Millisecond}))
	first, began := w.settle(130), now()
	w.arrive(3000, 4*time.Second)
	time.Sleep(6 * time.Second)
	w.keepPicture(first, since(began), longestStall)
}

// collapseGoodbyes has a crowd that was mostly refused leave a small path at once, and close its connections.
func collapseGoodbyes(w *world) {
	w.start(twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: 4500, Queue: 60 * time.Millisecond}))
	first := w.settle(240)
	crowd := w.arrive(1300, 5*time.Second)
	time.Sleep(20 * time.Second)
	first, left := first.watchingAt(now()), now()
	w.leave(crowd)
	for _, v := range crowd {
		v.signaller.Client.CloseIdleConnections()
	}
	time.Sleep(5 * time.Second)
	w.keepPicture(first, since(left), freeze)
}

// collapseStatedRate brings a crowd to paths that run out of packets before the edges reach their --max-mbit.
func collapseStatedRate(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: 4000, Queue: 60 * time.Millisecond})
	l.maxMbit = 20
	w.start(l)
	first, began := w.settle(240), now()
	w.arrive(1000, 5*time.Second)
	time.Sleep(10 * time.Second)
	w.keepPicture(first, since(began), longestStall)
}

// collapseMovers takes away one of two edges for 2 s. The other has processor time to spare, and a nearly full path.
func collapseMovers(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: 6000, Queue: 20 * time.Millisecond})
	l.seats = 1500
	w.start(l)
	_, others := w.settle(565).split(w.edges[0])
	others, killed := others.watchingAt(now()), now()
	restart := w.kill(w.edges[0])
	time.Sleep(2 * time.Second)
	restart()
	time.Sleep(8 * time.Second)
	w.keepPicture(others, since(killed), freeze)
}

// coldMovers kills an edge beside one that has just come back with a few viewers, and whose path carries under half of them all.
// The excess is due a refusal, not a picture that stops.
func coldMovers(w *world) {
	w.start(twoEdges(thin, 400*time.Millisecond, simnet.Path{}))
	restart := w.kill(w.edges[1])
	time.Sleep(3 * time.Second)
	w.settle(400)
	restart()
	w.edges[1].machine.SetPath(simnet.Path{Packets: 3500, Queue: 60 * time.Millisecond})
	time.Sleep(3 * time.Second)
	w.arrive(20, 2*time.Second)
	time.Sleep(5 * time.Second)
	killed := now()
	w.kill(w.edges[0])
	time.Sleep(15 * time.Second)
	moved := span{killed + time.Second, now()}
	w.expect(w.viewers, 0.01, "seated on the edge that is left, and then sent away", func(v *watcher) bool {
		return len(v.framesIn(moved)) > 0 && !v.watchesAt(now())
	})
}

// tokenBucket brings a crowd that keeps asking to a path which passes bursts above its rate.
func tokenBucket(w *world) { w.crowdTokenBucket(20 * time.Second) }

// longTokenBucket has it ask for longer than the edge keeps to the rate that it has found.
func longTokenBucket(w *world) { w.crowdTokenBucket(time.Minute) }

func (w *world) crowdTokenBucket(watchFor time.Duration) {
	path := simnet.Path{Bitrate: 20e6, Queue: 120 * time.Millisecond, Burst: 240 * time.Millisecond}
	l := twoEdges(stream{frameRate: 30, bitrates: [...]int{240_000, 240_000, 240_000}}, 100*time.Millisecond, path)
	l.edges = 1
	w.start(l)
	w.arrive(52, 4*time.Second)
	time.Sleep(9 * time.Second)
	w.arrive(120, 3*time.Second)
	time.Sleep(15 * time.Second)
	settled := now()
	time.Sleep(watchFor)
	w.expect(w.viewers, 0.01, "still seated and sent away 15 s after the crowd came", func(v *watcher) bool {
		return len(v.framesIn(since(settled))) > 0 && !v.watchesAt(now())
	})
}

// coldFlood brings five times what its path carries to an edge that is empty, and so knows nothing of that path.
func coldFlood(w *world) {
	w.arrive(5*w.startSmall(packets, 1), time.Second)
	time.Sleep(8 * time.Second)
}

// coldRush brings all viewers at once to edges that have just started, on slow cores.
func coldRush(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{})
	l.costs = slower(measured, between[time.Duration](w, 3, 8), between[time.Duration](w, 2, 6))
	w.start(l)
	w.arrive(between(w, 600, 1500), between(w, 200*time.Millisecond, 2*time.Second))
	time.Sleep(5 * time.Second)
}

// collapseSteady has no fault, and paths that carry only the lower layers.
func collapseSteady(w *world) {
	w.start(twoEdges(middle, time.Second/17, simnet.Path{Packets: 20_000, Queue: 60 * time.Millisecond}))
	first, began := w.settle(300), now()
	time.Sleep(45 * time.Second)
	w.keepPicture(first, since(began), freeze)
}

// collapseHTTPS brings 8,000 viewers to one core in 10 s, each on a connection of its own.
func collapseHTTPS(w *world) {
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{})
	l.edges, l.https, l.costs = 1, true, slower(measured, 6, 1)
	l.costs.TLS = 2 * time.Millisecond // RSA
	w.start(l)
	first, began := w.settle(300), now()
	w.arrive(8000, 10*time.Second)
	time.Sleep(15 * time.Second)
	w.keepPicture(first, since(began), freeze)
}
