package sim

import (
	"context"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["migrate-under-requests"] = schedule{migrateUnderRequests, 6}
	schedules["migrate-before-an-ice-restart"] = schedule{migrateBeforeAnICERestart, 3}
}

// iceRestart is the header of one.
var iceRestart = http.Header{"Content-Type": {"application/trickle-ice-sdpfrag"}, "If-Match": {"*"}}

// askAbout sends a request about a viewer's session to a node's door, and returns the reply.
func (w *world) askAbout(v *watcher, client *http.Client, door *server, method, body string, header http.Header) (status int, reply string) {
	_, path, _ := strings.Cut(strings.TrimPrefix(v.location, "http://"), "/")
	request := must(http.NewRequestWithContext(context.Background(), method, w.door(door)+"/"+path, strings.NewReader(body)))
	maps.Copy(request.Header, header)
	response, err := client.Do(request)
	if err != nil {
		w.failf("%s does not answer: %v", door.name, err)
		return 0, ""
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// migrateUnderRequests reads sessions' URLs all the time, while their edges are stopped and at once started again.
func migrateUnderRequests(w *world) {
	w.startMigrating(between(w, 2, 3), func(l *layout) { l.doors = 1 })
	crowd := w.seatOn(w.edges[0], 3)
	for _, v := range crowd {
		client := httpClient(w.newClient(simnet.Path{Delay: time.Millisecond}))
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				if status, _ := w.askAbout(v, client, w.frontDoors[0], http.MethodGet, "", nil); status == http.StatusNotFound {
					w.failf("viewer %d was told at %v that it has no session", v.id, now())
				}
			}
		}()
	}
	for range 2 {
		oneOf(w, w.kill, w.drain)(w.edge(crowd[0].edgeAt(now())))()
		time.Sleep(4 * time.Second)
	}
}

// migrateBeforeAnICERestart asks an edge to restart ICE for a session that it has lost while it is cut from the fleet.
func migrateBeforeAnICERestart(w *world) {
	w.startMigrating(3)
	v := w.seatOn(w.edges[0], 1)[0]
	w.cut(w.edges[0], nodes)
	time.Sleep(between(w, time.Second, 8*time.Second))
	const restart = "a=ice-ufrag:again\r\na=ice-pwd:anotherpasswordofthepeer\r\n"
	if status, _ := w.askAbout(v, httpClient(w.newClient(simnet.Path{Delay: time.Millisecond})), w.edges[0], http.MethodPatch, restart, iceRestart); status != http.StatusServiceUnavailable {
		w.failf("an edge that has lost a session answers its ICE restart with %d", status)
	}
}
