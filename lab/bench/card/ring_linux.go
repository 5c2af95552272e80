package card

import (
	"encoding/binary"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"spillway.example/spillway/internal/rtc/xdp/standin"
)

const (
	// drainers share the frames of one ring by their ports. Each does several times the sender's work for a packet.
	drainers = 3
	drainGap = 200_000 // ns
	// framesPerTurn bounds how long a drainer keeps frames from the sender.
	framesPerTurn = 512

	// Where things lie in a ring's frame, which has no virtio header.
	virtioSize            = 10
	ringIPAt              = ipAt - virtioSize
	ringUDPAt, ringDataAt = ringIPAt + 20, ringIPAt + 28
)

// AddRings gives the card so many send rings in shared memory, for the nodes that this process starts.
func (c *Card) AddRings(count int) (err error) {
	if c.ringDir, err = os.MkdirTemp("/dev/shm", "spillway-rings"); err != nil {
		return err
	}
	for i := range count {
		queue, err := standin.Create(c.ringDir)
		if err != nil {
			return err
		}
		r := &ring{Queue: queue}
		for part := range drainers {
			c.polling.Go(func() { c.drain(r, part, c.queues[(i+part)%len(c.queues)]) })
		}
	}
	return os.Setenv(standin.Variable, c.ringDir)
}

type ring struct {
	*standin.Queue
	mu      sync.Mutex
	drained [drainers]uint64
	done    uint64
}

// drain passes on one part of a ring's frames.
func (c *Card) drain(r *ring, part, queue int) {
	t := train{card: c, queue: queue}
	for at := uint64(0); !c.closed.Load(); {
		count := min(r.Published.Load()-uint32(at), framesPerTurn)
		for range count {
			d := r.Descriptors[at%standin.Slots]
			if frame := r.Frames[d.Addr:][:d.Len]; int(binary.BigEndian.Uint16(frame[ringUDPAt+2:]))%drainers == part {
				t.add(frame)
			}
			at++
		}
		t.send()
		if r.complete(part, at); count < framesPerTurn {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: drainGap}, nil)
		}
	}
}

// complete gives back the frames that every drainer has passed.
func (r *ring) complete(part int, at uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drained[part] = at
	for end, reaped := slices.Min(r.drained[:]), r.Reaped.Load(); r.done < end && uint32(r.done)-reaped < standin.Slots; r.done++ {
		r.Completions[r.done%standin.Slots] = r.Descriptors[r.done%standin.Slots].Addr
	}
	r.Taken.Store(uint32(r.done))
	r.Completed.Store(uint32(r.done))
}

// train joins the frames of one flow on their way back, as a receiving card would, so that the viewers cost little.
type train struct {
	card           *Card
	queue          int
	head           [virtioSize + ringDataAt]byte
	parts          [][]byte // the head, and then the datagrams where they lie
	segment, bytes int
}

func (t *train) add(frame []byte) {
	ip, data := frame[ringIPAt:ringUDPAt], frame[ringDataAt:]
	if be := binary.BigEndian; checksum(ip) != 0 || int(be.Uint16(ip[2:])) != len(frame)-ringIPAt || int(be.Uint16(frame[ringUDPAt+4:])) != len(frame)-ringUDPAt {
		t.card.refused.Add(1)
		return
	}
	const ends = 12 // two addresses and two ports
	count := len(t.parts) - 1
	if count > 0 && (count == 64 || len(data) > t.segment || t.bytes != count*t.segment || t.bytes+len(data) > 65_000 ||
		[ends]byte(t.head[sourceAt:]) != [ends]byte(frame[sourceAt-virtioSize:])) {
		t.send()
	}
	if len(t.parts) == 0 {
		copy(t.head[virtioSize:], frame)
		t.parts, t.segment, t.bytes = append(t.parts, t.head[:]), len(data), 0
	}
	t.parts, t.bytes = append(t.parts, data), t.bytes+len(data)
}

func (t *train) send() {
	if len(t.parts) == 0 {
		return
	}
	be, ip := binary.BigEndian, t.head[ipAt:]
	mirror(t.head[:])
	be.PutUint16(ip[2:], uint16(28+t.bytes))
	be.PutUint16(ip[24:], uint16(8+t.bytes))
	be.PutUint16(ip[10:], 0)
	be.PutUint16(ip[10:], checksum(ip[:20]))
	copy(t.head[:], []byte{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, 0, ringDataAt, 0, 0, 0, ringUDPAt, 0, 6, 0})
	if len(t.parts) > 2 {
		t.head[1] = unix.VIRTIO_NET_HDR_GSO_UDP_L4
		binary.LittleEndian.PutUint16(t.head[4:], uint16(t.segment))
	}
	if _, err := unix.Writev(t.queue, t.parts); err != nil {
		t.card.refused.Add(1)
	}
	t.parts = t.parts[:0]
}

// checksum is IPv4's, which is zero over a header that is right. It shares no code with the sender's.
func checksum(header []byte) uint16 {
	var sum uint32
	for ; len(header) > 0; header = header[2:] {
		sum += uint32(binary.BigEndian.Uint16(header))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum>>16 + sum)
}
