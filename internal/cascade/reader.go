package cascade

import (
	"bytes"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
)

// Reading, opening and copying a datagram takes as long as all that the tree does with it. So while a relay's feed is heavy,
// a goroutine of its own does that part. It also keeps the socket from overflowing during the tree's long steps (journal/relay-intake.md).
const (
	// A reader hands over what it has once that is batchDatagrams, or the socket is empty. It then naps, which is far cheaper than waking for each train.
	batchDatagrams, readerNap = 256, 500 * time.Microsecond
	// waitingBatches are at least 64 ms of the feed. Beyond that the reader waits for the tree, and the socket overflows.
	waitingBatches = 128
)

// arrival is a link's message, or else a handshake's datagram. Its bytes are its own.
type arrival struct {
	link *secureLink
	data []byte
	from *udp.Path // of a handshake's
}

type batch struct {
	arrivals  []arrival
	datagrams int
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

// reader reads the node's socket, and has the links' receiving halves, until it is stopped.
type reader struct {
	batches chan *batch // closed once it has stopped
	stop    chan struct{}
}

func (n *Node) startReader() *reader {
	r := &reader{batches: make(chan *batch, waitingBatches), stop: make(chan struct{})}
	go func() {
		defer close(r.batches)
		for {
			select {
			case <-r.stop:
				return
			default:
			}
			began := mono.Now()
			b, emptied := n.readBatch()
			n.load.reader.Add(int64(mono.Now().Sub(began)))
			if len(b.arrivals) > 0 {
				r.batches <- b
				n.nudge()
			} else {
				b.recycle()
			}
			if emptied {
				n.socket.Nap(readerNap)
			}
		}
	}()
	return r
}

func (n *Node) readBatch() (b *batch, emptied bool) {
	b = spareBatches.Get().(*batch)
	for b.datagrams < batchDatagrams && !emptied {
		read := n.socket.Read(func(from udp.Path, datagram []byte) {
			if isHandshake(datagram) {
				b.arrivals = append(b.arrivals, arrival{data: bytes.Clone(datagram), from: new(from)})
				return
			}
			n.links.open(from, datagram, func(l *secureLink, message []byte) {
				b.arrivals = append(b.arrivals, arrival{link: l, data: bytes.Clone(message)})
			})
		})
		b.datagrams, emptied = b.datagrams+read, read == 0
	}
	return b, emptied
}

func (b *batch) recycle() {
	clear(b.arrivals)
	b.arrivals, b.datagrams = b.arrivals[:0], 0
	spareBatches.Put(b)
}

// needsReader reports whether a relay's feed is heavy, and it has a second core.
func (n *Node) needsReader() bool {
	return n.intake.heavy.Load() && min(n.config.Workers, n.config.Host.Cores()) > 1
}

// steerReader starts or stops a relay's reader. The caller has the turn.
func (n *Node) steerReader(wanted bool) {
	switch {
	case wanted && n.reader == nil:
		n.reader = n.startReader()
	case !wanted && n.reader != nil:
		close(n.reader.stop)
		for b := range n.reader.batches {
			n.takeBatch(b)
		}
		n.reader = nil
	}
}

// takeFromReader gives the tree the reader's next batch, if there is one, and returns how many datagrams that was.
func (n *Node) takeFromReader() (datagrams int) {
	select {
	case b := <-n.reader.batches:
		return n.takeBatch(b)
	default:
		return 0
	}
}

func (n *Node) takeBatch(b *batch) (datagrams int) {
	defer b.recycle()
	now := mono.Now()
	for _, a := range b.arrivals {
		if a.link == nil {
			n.links.receiveHandshake(now, *a.from, a.data)
		} else {
			a.link.settle()
			n.relay.ReceiveOwned(now, a.link.id, a.data)
		}
	}
	return b.datagrams
}

// wait returns once there may be work for the tree, or d has passed. Only the node's goroutine calls it.
func (n *Node) wait(d time.Duration) {
	if n.reader == nil {
		n.socket.Wait(d)
	} else if len(n.reader.batches) == 0 {
		select {
		case <-n.nudged:
		case <-time.After(d):
		}
	}
}

// wake ends the current wait, or the next one.
func (n *Node) wake() {
	n.socket.Wake()
	n.nudge()
}

func (n *Node) nudge() {
	select {
	case n.nudged <- struct{}{}:
	default:
	}
}
