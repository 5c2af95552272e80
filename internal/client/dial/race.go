package dial

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

// attemptDelay is the time between attempts to connect that RFC 8305 recommends.
const attemptDelay = 250 * time.Millisecond

// racer connects to whichever address of a name answers first. Go's dialer tries those of one family in turn, and gives a dead one of two 15 s.
type racer struct {
	dial   func(ctx context.Context, network, address string) (net.Conn, error)
	lookUp func(ctx context.Context, host string) ([]string, error)
}

// DialContext dials the name as it is. While that has neither succeeded nor failed, it also dials the name's later addresses.
func (r racer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notLiteral := netip.ParseAddr(host); err != nil || notLiteral == nil {
		return r.dial(ctx, network, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var decided sync.Once
	var winner net.Conn
	try := func(address string) error {
		conn, err := r.dial(ctx, network, address)
		if err == nil {
			if decided.Do(func() { winner, conn = conn, nil }); conn != nil {
				conn.Close()
			}
			cancel()
		}
		return err
	}
	others := time.AfterFunc(attemptDelay, func() {
		found, _ := r.lookUp(ctx, host) // the first attempt reports a failure
		for i := 1; i < len(found) && ctx.Err() == nil; i++ {
			go func() { _ = try(net.JoinHostPort(found[i], port)) }() // likewise
			select {
			case <-ctx.Done():
			case <-time.After(attemptDelay):
			}
		}
	})
	defer others.Stop()
	err = try(address)
	if decided.Do(func() {}); winner == nil {
		return nil, err
	}
	return winner, nil
}
