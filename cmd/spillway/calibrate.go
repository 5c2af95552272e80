package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/calibrate"
	"spillway.example/spillway/internal/ops/logqueue"
	"spillway.example/spillway/internal/ops/status"
)

const defaultMediaPort = "5004"

type calibrateCommand struct {
	Edge string `arg:"" optional:"" help:"Receive from the machine at this HOST[:PORT]. Without it, this machine is the one that is measured."`
	secretFlag
	Media string `default:":5004" help:"This machine's media port. It is held throughout, so that no node runs on it, and the measured machine sends from it."`
	Admin string `default:"127.0.0.1:8081" help:"The admin listener of this machine's node, if one is running. The calibration stops if that node has viewers, senders or children."`
	Token string `help:"An admin token, if that listener is not on loopback."`

	Receivers   int           `default:"1" placeholder:"N" help:"How many receiving machines to wait for (default: 1). Each gets an equal share."`
	Hold        time.Duration `default:"2m" help:"How long to keep the path full, once for bits and once for packets. It must outlast any burst allowance."`
	CeilingMbit int           `name:"ceiling-mbit" default:"100000" help:"Send no more Mbit/s than this."`
}

// Help is for kong.
func (*calibrateCommand) Help() string {
	return "Run it without an argument on an edge's machine, before the node is started. Then run it on another machine of yours, " +
		"outside that network, with the first one's public address. The first sends as much as its path carries, which your provider may bill."
}

// Validate is for kong.
func (c *calibrateCommand) Validate() error {
	switch {
	case c.Receivers < 1 || c.Receivers > 32:
		return errors.New("--receivers must be from 1 to 32")
	case c.Hold < 5*time.Second || c.Hold > 3*time.Hour:
		return errors.New("--hold must be from 5s to 3h")
	case c.CeilingMbit < 1:
		return errors.New("--ceiling-mbit must be 1 or more")
	}
	return nil
}

func (c *calibrateCommand) Run(ctx context.Context, progress *logqueue.Queue) error {
	flags, err := c.calibrate(ctx, progress)
	if err != nil {
		return err
	}
	fmt.Fprintln(progress, "Start the edge with:")
	progress.Flush(flushWithin)
	_, err = fmt.Println(flags)
	return err
}

func (c *calibrateCommand) calibrate(ctx context.Context, progress io.Writer) (flags calibrate.Flags, err error) {
	ring, err := c.ring()
	if err != nil {
		return flags, err
	}
	var sender netip.AddrPort
	if c.Edge != "" {
		if sender, err = resolveSender(c.Edge); err != nil {
			return flags, err
		}
	}
	media, port, err := holdPort(c.Media)
	if err != nil {
		return flags, fmt.Errorf("--media: %w", err)
	}
	defer port.Close()
	if ctx, err = calibrate.Guard(ctx, status.Client{URL: c.Admin, Token: c.Token}); err != nil {
		return flags, err
	}
	if sender.IsValid() {
		return calibrate.Receiver{Ring: ring, Sender: sender, Progress: progress}.Receive(ctx)
	}
	fmt.Fprintf(progress, "Waiting for receivers (%d). On each, with the same secret, run: spillway calibrate THIS_MACHINE:%d\n", c.Receivers, media.Port())
	result, err := calibrate.Sender{Ring: ring, Addr: media, Receivers: c.Receivers, Hold: c.Hold, CeilingMbit: c.CeilingMbit, Progress: progress}.Send(ctx)
	if err != nil {
		return flags, err
	}
	fmt.Fprintln(progress, result)
	return result.Flags(), nil
}

// holdPort listens on a media port's TCP side, as a node does before it opens the UDP side. So the two never share the port.
func holdPort(text string) (netip.AddrPort, io.Closer, error) {
	addr, err := node.Resolve(text)
	if err != nil {
		return addr, nil, err
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
	if errors.Is(err, syscall.EADDRINUSE) {
		return addr, nil, fmt.Errorf("%s is in use, probably by a node: drain and stop that first", text)
	} else if err != nil {
		return addr, nil, err
	}
	return netip.AddrPortFrom(addr.Addr(), listener.Addr().(*net.TCPAddr).AddrPort().Port()), listener, nil
}

func resolveSender(text string) (netip.AddrPort, error) {
	full := text
	if _, _, err := net.SplitHostPort(text); err != nil {
		full = net.JoinHostPort(strings.Trim(text, "[]"), defaultMediaPort)
	}
	addr, err := node.Resolve(full)
	if host := addr.Addr(); err == nil && (host.IsGlobalUnicast() || host.IsLoopback()) && addr.Port() != 0 {
		return addr, nil
	}
	return addr, errors.Join(fmt.Errorf("%q is not the address of one machine, such as edge1.example.com or 203.0.113.7:5004", text), err)
}
