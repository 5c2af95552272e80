package udp

import (
	"net/netip"
	"time"
	"unique"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendPatience is how long a flush waits for a full send buffer before it drops a train.
const sendPatience = 5 * time.Millisecond

// header is the kernel's struct mmsghdr.
type header struct {
	unix.Msghdr
	length uint32
}

// envelope is all that a header points to.
type envelope struct {
	address rawAddress
	vector  unix.Iovec
	control controlRoom
}

// header returns the header of a message whose control messages, or room for them, are the start of e.control.
func (e *envelope) header(data, controls []byte) header {
	e.vector.Base = &data[0]
	e.vector.SetLen(len(data))
	h := header{Msghdr: unix.Msghdr{Name: &e.address[0], Namelen: uint32(len(e.address)), Iov: &e.vector, Iovlen: 1, Control: unsafe.SliceData(controls)}}
	h.SetControllen(len(controls))
	return h
}

// receiving returns the header that reads a message into a buffer.
func (e *envelope) receiving(buffer []byte) header { return e.header(buffer, e.control.bytes()) }

// sending returns the header that sends a train.
func (e *envelope) sending(t *train) header {
	e.address.set(t.to.Peer)
	controls := e.control.bytes()[:0]
	if t.count > 1 {
		controls = appendControl(controls, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(t.segment))
	}
	if t.to.hasLocal() {
		controls = appendSource(controls, t.to.local.Value())
	}
	return e.header(t.data, controls)
}

// batchCall is recvmmsg or sendmmsg. The socket never blocks, so the call keeps
// its thread instead of making the scheduler wake another.
func batchCall(call uintptr, fd int, headers []header) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

type inbox struct {
	headers   []header
	envelopes []envelope
	buffers   [][]byte
	local     unique.Handle[netip.Addr] // of called
	called    netip.Addr                // by the latest datagram, and nearly always by the next
}

func (in *inbox) init(coalesce bool) {
	count, size := ReadBatch, MaxDatagram
	if coalesce {
		count, size = 8, 1<<16
	}
	*in = inbox{headers: make([]header, count), envelopes: make([]envelope, count), buffers: make([][]byte, count)}
	for i := range count {
		in.buffers[i] = make([]byte, size)
		in.reset(i)
	}
}

func (in *inbox) reset(i int) { in.headers[i] = in.envelopes[i].receiving(in.buffers[i]) }

func (s *system) read(handle func(Path, []byte)) (datagrams int) {
	in := &s.in
	n, _ := batchCall(unix.SYS_RECVMMSG, s.fd, in.headers)
	for i := range n {
		h, e := &in.headers[i], &in.envelopes[i]
		data := in.buffers[i][:h.length]
		segment, called := h.arrival()
		if called != in.called {
			in.called, in.local = called, unique.Make(called)
		}
		for from := (Path{e.address.get(), in.local}); len(data) > 0 && h.Flags&unix.MSG_TRUNC == 0; datagrams++ {
			size := min(segment, len(data))
			handle(from, data[:size:size])
			data = data[size:]
		}
		in.reset(i)
	}
	return datagrams
}

type outbox struct {
	headers   [max(maxTrains, maxTrainDatagrams)]header
	envelopes [max(maxTrains, maxTrainDatagrams)]envelope
}

// send returns how many trains left, and why the next did not.
func (s *system) send(trains []train) (sent int, err error) {
	skipped := s.nearby.toSkip(s.fd, trains)
	for i := range trains {
		if skipped[trains[i].to.Peer.Addr()] {
			trains, err = trains[:i], errAbsent
			break
		}
		s.out.headers[i] = s.out.envelopes[i].sending(&trains[i])
	}
	for waited := false; sent < len(trains); {
		n, errno := batchCall(unix.SYS_SENDMMSG, s.fd, s.out.headers[sent:len(trains)])
		switch {
		case errno == 0:
			sent, waited = sent+n, false
		case errno == unix.EAGAIN && !waited:
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLOUT}}, int(sendPatience.Milliseconds()))
			waited = true
		case errno != unix.EINTR:
			return sent, errno
		}
	}
	return sent, err
}
