package transport

import (
	"bytes"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
)

// When a hundred senders make a keyframe at once, a socket's buffer cannot hold the burst, and only root may enlarge it.
// Reading a datagram costs far less than handling it. So a shard that is behind empties its socket into memory first.
// See journal/bugs/keyframes-overflow-an-origins-socket.md.

const (
	// maxSpooled is about 20 MB of full datagrams, and over four times what a socket holds.
	maxSpooled = 1 << 14
	// A spool whose oldest datagram has waited for maxSpoolWait takes no more. That is an overload, and not a burst.
	maxSpoolWait = 250 * time.Millisecond
)

// spool holds datagrams that have been read and not yet handled, oldest first.
type spool []spooled

type spooled struct {
	from   udp.Path
	data   []byte
	readAt mono.Time
}

// readFunc is udp.Socket.Read.
type readFunc func(handle func(from udp.Path, datagram []byte)) int

// fill takes what waits in a socket, within the spool's limits. It stops after longestRun, so that a flood holds up no tick.
func (s *spool) fill(read readFunc) {
	now := mono.Now()
	keep := func(from udp.Path, datagram []byte) { *s = append(*s, spooled{from, bytes.Clone(datagram), now}) }
	for more := len(*s) == 0 || now.Sub((*s)[0].readAt) < maxSpoolWait; more && len(*s) < maxSpooled; {
		more = read(keep) == udp.ReadBatch && mono.Now().Sub(now) < longestRun
	}
}

// drain hands over the oldest datagrams, so many at most.
func (s *spool) drain(most int, handle func(from udp.Path, datagram []byte)) {
	batch := (*s)[:min(most, len(*s))]
	for _, d := range batch {
		handle(d.from, d.data)
	}
	clear(batch)
	*s = (*s)[len(batch):]
}
