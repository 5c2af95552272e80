package run

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

const (
	// A shard that lags so far, or takes so much of its machine's memory, has made the run void, and may
	// soon be unable to write its record. Its unread packets fill the kernel's memory too.
	saturatedLag    = 5 * time.Second
	saturatedMemory = 0.5
)

// counters is a machine's use since it was started.
type counters struct {
	busy, stolen, disk               map[int]time.Duration // by core
	lab                              time.Duration
	memoryUsed, memoryTotal          int64
	sent, received, packets, dropped int64
	backlogDropped                   int64 // on loopback, before any socket could count them
}

// load keeps the account of a whole machine.
type load struct {
	account          record.Machine
	device           string
	cores, edgeCores []int
	spinners         spinners
	last             counters
	backlogDropped   int64 // in the run
}

func newLoad(m *scenario.Machine, address netip.Addr) (*load, error) {
	cores, err := allowedCores(0)
	if err != nil {
		return nil, err
	}
	device, err := deviceWith(address)
	if err != nil {
		return nil, fmt.Errorf("this is not %s: %w", m.Host, err)
	}
	return &load{account: record.Machine{Host: m.Host, Nodes: m.Nodes, Speed: m.Speed, Cores: len(cores)}, device: device, cores: cores}, nil
}

// deviceWith returns the name of the interface that has an address.
func deviceWith(address netip.Addr) (string, error) {
	devices, err := net.Interfaces()
	if err != nil {
		return "", err
	}
	for _, device := range devices {
		own, _ := device.Addrs() // an interface that has just gone has none
		has := slices.ContainsFunc(own, func(a net.Addr) bool {
			prefix, _ := netip.ParsePrefix(a.String())
			return prefix.Addr() == address
		})
		if has || (address.IsLoopback() && device.Flags&net.FlagLoopback != 0) {
			return device.Name, nil
		}
	}
	return "", fmt.Errorf("no interface has the address %v", address)
}

// follow samples the machine once a second. It makes a crowd leave that is beyond hope.
func (l *load) follow(ctx context.Context, start time.Time, c *crowd) {
	eachSecond(ctx, start, func(now record.Millis) {
		l.sample(now)
		if c == nil || l.account.GaveUp != "" {
			return
		}
		_, resident, _ := usage(os.Getpid())
		if lag := c.audience.Health("").Lag; lag.Duration() > saturatedLag {
			l.account.GaveUp = fmt.Sprintf("at %v, when it lagged by %v", now, lag)
		} else if l.last.memoryTotal > 0 && float64(resident) > saturatedMemory*float64(l.last.memoryTotal) {
			l.account.GaveUp = fmt.Sprintf("at %v, when it took %d MB", now, resident/1e6)
		}
		if l.account.GaveUp != "" {
			c.giveUp()
		}
	})
}

func (l *load) sample(now record.Millis) {
	next, err := readCounters(l.device)
	if err != nil {
		return
	}
	l.spinners.discount(next.busy)
	next.lab = ownCPU()
	if a, second := &l.account, now-record.Second; l.last.busy != nil {
		a.Busy.Add(second, growth(l.last.busy, next.busy, l.cores))
		a.EdgeBusy.Add(second, growth(l.last.busy, next.busy, l.edgeCores))
		a.Stolen.Add(second, growth(l.last.stolen, next.stolen, l.cores))
		a.Disk.Add(second, growth(l.last.disk, next.disk, l.cores))
		a.Lab.Add(second, (next.lab - l.last.lab).Milliseconds())
		a.Memory.Raise(second, next.memoryUsed/1e6)
		a.Sent.Add(second, next.sent-l.last.sent)
		a.Received.Add(second, next.received-l.last.received)
		a.Packets.Add(second, next.packets-l.last.packets)
		a.Dropped += next.dropped - l.last.dropped
		l.backlogDropped += next.backlogDropped - l.last.backlogDropped
	}
	l.last = next
}

// close completes the account with the machine's viewers.
func (l *load) close(viewers []record.Viewer) record.Machine {
	l.account.Viewers, l.account.EdgeCores = len(viewers), len(l.edgeCores)
	for _, v := range viewers {
		for _, session := range v.Sessions {
			if session.Edge != "" && !slices.Contains(l.account.Nodes, session.Edge) {
				l.account.Crossed++
			}
		}
	}
	return l.account
}
