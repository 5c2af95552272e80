package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

// machines tests the model itself, which needs the simulation's runtime.
func machines(w *world) {
	w.checkProcessor()
	w.checkPath("bits", simnet.Path{Bitrate: 8 * 1042 * 100, Queue: 100 * time.Millisecond})
	w.checkPath("packets", simnet.Path{Packets: 100, Queue: 100 * time.Millisecond})
	w.checkTCP()
}

func (w *world) newMachine(path simnet.Path, costs simnet.Costs) (*simnet.Machine, netip.AddrPort) {
	addr := w.newClient(path).Addr()
	return w.network.Add(addr, path, costs), netip.AddrPortFrom(addr, 1)
}

func (w *world) expectNear(what string, got, want float64) {
	if math.Abs(got-want) > 0.03*want {
		w.failf("%s: %v, and not about %v", what, got, want)
	}
}

// checkProcessor has a shard and a crowd of handshakes compete for a core, which is paused for a while.
func (w *world) checkProcessor() {
	const sends, flights, cost, pause = 300, 100, time.Millisecond, time.Second
	m, addr := w.newMachine(simnet.Path{}, simnet.Costs{Send: cost, Flight: cost})
	port, began := must(m.Bind(addr, false)), now()
	var all sync.WaitGroup
	all.Go(func() {
		for range sends {
			port.Send(addr, []byte{1}, 1)
		}
	})
	for i := range flights {
		all.Go(func() { port.SendOne(addr, bytes.Repeat([]byte{22}, 1+i)) })
	}
	time.Sleep(50 * time.Millisecond)
	m.Pause()
	time.Sleep(pause)
	m.Resume()
	all.Wait()
	w.expectNear("the time that the work took", (now() - began - pause).Seconds(), ((sends + flights) * cost).Seconds())
	w.expectNear("the process's time", m.Usage().Busy.Seconds(), ((sends + flights) * cost).Seconds())
	w.expectNear("the shard's time", port.ThreadTime().Seconds(), (sends * cost).Seconds())
}

// checkPath offers a path that passes 100 datagrams a second ten times that.
func (w *world) checkPath(scarce string, path simnet.Path) {
	from, _ := w.newMachine(path, simnet.Costs{})
	to, addr := w.newMachine(simnet.Path{}, simnet.Costs{})
	got := 0
	to.Open(addr.Port(), func(netip.AddrPort, []byte) { got++ })
	socket := from.Open(0, nil)
	for range 2000 {
		socket.Send(addr, make([]byte, 1000))
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Second)
	w.expectNear("datagrams through a path short of "+scarce, float64(got), 210)
}

// checkTCP sends over a lossy path, to a process that is then killed.
func (w *world) checkTCP() {
	server, addr := w.newMachine(simnet.Path{Delay: 10 * time.Millisecond, Loss: 0.2}, simnet.Costs{})
	client, listener := w.newClient(simnet.Path{}), must(server.Listen(addr))
	conn := must(client.Dial(context.Background(), addr.String()))
	sent := make([]byte, 100_000)
	for i := range sent {
		sent[i] = byte(i / 251)
	}
	must(conn.Write([]byte("never read")))
	time.Sleep(20 * time.Second)
	must(must(listener.Accept()).Write(sent))
	idle := must(client.Dial(context.Background(), addr.String()))
	must(listener.Accept())
	server.Kill()
	if _, err := io.ReadAll(idle); err != nil {
		w.failf("an idle connection ended with %v", err)
	}
	if got, err := io.ReadAll(conn); !bytes.Equal(got, sent) || !errors.Is(err, syscall.ECONNRESET) {
		w.failf("read %d of %d bytes, and then %v", len(got), len(sent), err)
	}
	if _, err := client.Dial(context.Background(), addr.String()); !errors.Is(err, syscall.ECONNREFUSED) {
		w.failf("dialling a dead process gave %v", err)
	}
}
