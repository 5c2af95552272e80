package sim

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() { schedules["session-flood"] = schedule{sessionFlood, 2} }

// sessionFlood sends a door more requests about sessions than the edge's path has packets: for made-up sessions, and for one real one.
// Nobody may freeze, and requests about another session must still be answered.
func sessionFlood(w *world) {
	const callers = 60
	l, fits := w.statedLayout(1)
	w.start(l)
	seated, door := w.seatCalmly(fits*0.6), w.door(w.frontDoors[0])
	newCaller := func() *http.Client { return httpClient(w.newClient(simnet.Path{Delay: 5 * time.Millisecond})) }
	open := func() string {
		offer := dial.NewLocal(identity()).Offer([]dial.Line{{Formats: []dial.Format{{Name: "VP8", PayloadType: 96}}}})
		signaller := dial.Signaller{Client: newCaller()}
		return must(signaller.Post(context.Background(), door+"/whep/"+broadcast+"/"+streamName, offer)).Location
	}
	request := func(caller *http.Client, method, url string) int {
		reply, err := caller.Do(must(http.NewRequestWithContext(context.Background(), method, url, nil)))
		if err != nil {
			panic(err)
		}
		defer reply.Body.Close()
		must(io.Copy(io.Discard, reply.Body))
		return reply.StatusCode
	}
	replayed, other, until := open(), open(), now()+3*time.Second
	for i := range callers {
		go func(caller *http.Client) {
			for now() < until {
				url := replayed
				if i%2 == 0 {
					url = fmt.Sprintf("%s/session/%s/%d-%d", door, w.edges[0].name, i, now())
				}
				request(caller, http.MethodDelete, url)
			}
		}(newCaller())
	}
	for caller := newCaller(); now() < until; time.Sleep(200 * time.Millisecond) {
		if status := request(caller, http.MethodGet, other); status != http.StatusNoContent {
			w.failf("a request about another session got status %d at %v", status, now())
		}
	}
	time.Sleep(2 * time.Second)
	w.neverFreeze(seated, since(0))
}
