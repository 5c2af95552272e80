package run

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"

	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/scenario"
)

// callLine carries the calls of one node to another. While it is cut it holds
// back what either says and closes nothing, as a network that drops packets would.
type callLine struct {
	caller, callee string
	listener       net.Listener

	mu     sync.Mutex
	cuts   int // those in force
	mended sync.Cond
}

// layCallLines puts a line between every two nodes, if the scenario cuts any, and otherwise between those that a zone link joins.
func (n *network) layCallLines(s *scenario.Scenario, plan *launch.Fleet) error {
	cuts := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.From == scenario.FromPeers })
	for _, caller := range plan.Nodes {
		for _, callee := range plan.All {
			over, far := zoneLink(s, plan, caller, callee)
			if caller == callee || !cuts && !far {
				continue
			}
			line, err := openCallLine(caller.Name, callee.Name, callee.Link, over)
			if err != nil {
				return err
			}
			n.lines = append(n.lines, line)
			caller.Argv = append(caller.Argv, "--call-via", fmt.Sprintf("%s=%v", callee.Name, line.listener.Addr()))
		}
	}
	return nil
}

// cutCalls cuts the lines between the nodes and all others.
func (n *network) cutCalls(nodes []string) undo {
	var mends []func()
	for _, line := range n.lines {
		if slices.Contains(nodes, line.caller) != slices.Contains(nodes, line.callee) {
			mends = append(mends, line.cut())
		}
	}
	return func() error {
		for _, mend := range mends {
			mend()
		}
		return nil
	}
}

func openCallLine(caller, callee string, target netip.AddrPort, over link.Settings) (*callLine, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	line := &callLine{caller: caller, callee: callee, listener: listener}
	line.mended.L = &line.mu
	go serve(listener, func(near net.Conn) { splice(heldConn{near, line}, target, over) })
	return line, nil
}

func (l *callLine) cut() (mend func()) {
	l.change(func() { l.cuts++ })
	return func() { l.change(func() { l.cuts-- }) }
}

func (l *callLine) close() {
	l.listener.Close()
	l.change(func() { l.cuts = 0 })
}

func (l *callLine) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	l.mended.Broadcast()
}

func (l *callLine) awaitWhole() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.cuts > 0 {
		l.mended.Wait()
	}
}

// heldConn is a caller's connection, on which nothing passes while its line is cut.
type heldConn struct {
	io.ReadWriter
	line *callLine
}

func (c heldConn) Read(data []byte) (int, error) {
	defer c.line.awaitWhole()
	return c.ReadWriter.Read(data)
}

func (c heldConn) Write(data []byte) (int, error) {
	c.line.awaitWhole()
	return c.ReadWriter.Write(data)
}
