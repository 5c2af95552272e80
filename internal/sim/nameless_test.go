package sim

import (
	"net/http"
	"net/url"
	"slices"
	"time"
)

// editedRequests changes each request before it is sent.
type editedRequests struct {
	http.RoundTripper
	edit func(*http.Request)
}

func (e editedRequests) RoundTrip(r *http.Request) (*http.Response, error) {
	e.edit(r)
	return e.RoundTripper.RoundTrip(r)
}

// moveWithoutNames has a viewer move with after= alone, through a door that first asks a paused edge. A keyframe comes while that door waits, and the sender ignores requests.
func moveWithoutNames(w *world) {
	l, _ := w.smallLayout(seats, 3)
	l.deaf, l.group, l.stream.frameRate, l.viewerPath.Delay, l.viewerPath.Loss = true, time.Minute, 50, 5*time.Millisecond, 0
	l.noMigration = true
	w.start(l)
	v := w.seat(1, 1)[0]
	time.Sleep(5 * time.Second)
	own := slices.Index(w.edges, w.edge(v.edgeAt(now())))
	paused, last := w.edges[(own+1)%3], w.edges[(own+2)%3]
	var asked time.Duration
	v.signaller.Client.Transport = editedRequests{v.signaller.Client.Transport, func(r *http.Request) {
		if r.Method != http.MethodPost {
			return
		}
		r.URL.Host = must(url.Parse(w.door(last))).Host
		r.URL.RawQuery = url.Values{"after": r.URL.Query()["after"], "edge": {paused.name}}.Encode()
		asked = now()
		w.pause(paused)
		time.AfterFunc(60*time.Millisecond, func() { w.sender.keyDue = true })
	}}
	w.kill(w.edges[own])
	time.Sleep(5 * time.Second)
	w.expect(w.viewers, 0, "it passed over the keyframe", func(v *watcher) bool { return len(v.framesIn(span{asked, asked + 1900*time.Millisecond})) == 0 })
}

func init() { schedules["move-without-names"] = schedule{moveWithoutNames, 8} }
