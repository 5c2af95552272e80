package run

import (
	"io"
	"net"
	"net/netip"
	"time"

	"spillway.example/spillway/lab/link"
)

// serve handles each of a listener's connections and then closes it, until the listener is closed.
func serve(listener net.Listener, handle func(net.Conn)) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer caller.Close()
			handle(caller)
		}()
	}
}

// splice copies both ways between a caller and a TCP port, over a link, until either side closes.
func splice(caller io.ReadWriter, target netip.AddrPort, over link.Settings) {
	time.Sleep(2 * over.Delay) // the handshake
	callee, err := net.Dial("tcp", target.String())
	if err != nil {
		return
	}
	go func() {
		defer callee.Close()
		over.Copy(callee, caller)
	}()
	over.Copy(caller, callee)
}
