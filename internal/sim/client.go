package sim

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"spillway.example/spillway/internal/sim/simnet"
)

// certificateFile and keyFile are every door's, in the directory that a run is started in.
const certificateFile, keyFile = "door.crt", "door.key"

// httpClient returns a client with connections of its own, as each browser has.
func httpClient(machine *simnet.Machine) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return machine.Dial(ctx, address) },
		// A handshake's cost is charged by the model, so the quickest will do.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP256}},
	}}
}
