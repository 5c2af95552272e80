package transport

import (
	"context"
	"errors"
	"os"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/handshake"
)

// mostRepeats is how many repeats of its hello a peer gets an answer to. A client that doubles its wait from 50 ms makes fewer before the HandshakeLimit.
// A repeat can be a thirtieth the size of our flight, and a check does not prove where it came from.
const mostRepeats = 8

// shakeLean answers a viewer's flights on this one goroutine. A flight that goes unanswered is repeated, ever more rarely.
func (d *DTLS) shakeLean(live *liveHandshake) (*Keys, error) {
	conn, limit := handshake.Server(d.config.Steps()), mono.Now().Add(HandshakeLimit)
	timer, wait, answered := time.NewTimer(HandshakeLimit), HandshakeLimit, 0
	defer timer.Stop()
	for !conn.Done() {
		flight := live.pipe.nextFlight(timer.C, live.ctx.Done())
		if err := context.Cause(live.ctx); err != nil {
			return nil, err
		}
		if mono.Now() >= limit {
			return nil, os.ErrDeadlineExceeded
		}
		event, err := receiveAll(conn, flight)
		switch {
		case conn.Done() && err == nil:
		case err != nil:
			d.send(conn.Goodbye())
			return nil, err
		case flight == nil:
			wait *= 2
		case event == handshake.Advanced:
			wait = FlightInterval
		case event == handshake.Nothing, answered == mostRepeats:
			continue
		default:
			answered++
		}
		if ours := conn.Flight(); ours != nil {
			d.send(ours)
		}
		timer.Reset(min(wait, limit.Sub(mono.Now())))
	}
	keys, err := NewKeys(conn, conn.Profile(), false)
	goodbye := conn.Goodbye()
	conn.Settle()
	d.mu.Lock()
	d.state = leanState{conn}
	d.mu.Unlock()
	d.send(goodbye)
	return keys, err
}

func receiveAll(conn *handshake.Conn, datagrams [][]byte) (most handshake.Event, err error) {
	for _, datagram := range datagrams {
		var event handshake.Event
		if event, err = conn.Receive(datagram); err != nil {
			break
		}
		most = max(most, event)
	}
	return most, err
}

// leanState is the association of a lean handshake.
type leanState struct{ *handshake.Conn }

func (s leanState) endedBy(alerts *pipe, _ *DTLSConfig) bool {
	alerts.takeTurn()
	_, err := receiveAll(s.Conn, alerts.flight)
	s.Settle()
	return errors.Is(err, handshake.ErrPeerClosed)
}
