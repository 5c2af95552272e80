package run

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"sync"
	"time"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// carriageInterval is how often edges are asked which streams they take. They keep one for longer than that.
const carriageInterval = 4 * time.Second

var carriedStream = regexp.MustCompile(`spillway_stream_live\{stream="[^"/]*/([^"]*)"`)

// followCarriage notes which streams each edge takes, and what the links of the idle edge bring it.
func (f *fleet) followCarriage(ctx context.Context, start time.Time, idle string) {
	var all sync.WaitGroup
	for _, n := range f.nodes {
		all.Go(func() {
			for at := carriageInterval; n.Role == string(scenario.Edge) && sleepUntil(ctx, start.Add(at)); at += carriageInterval {
				n.sampleCarriage(ctx, record.ToMillis(at))
			}
		})
	}
	if n := f.nodes[idle]; n != nil {
		var last int64
		eachSecond(ctx, start, func(now record.Millis) {
			total := f.network.received(idle)
			n.mu.Lock()
			defer n.mu.Unlock()
			if last > 0 {
				n.account.IdleBytes.Add(now-record.Second, total-last)
			}
			last = total
		})
	}
	all.Wait()
}

// sampleCarriage notes nothing if the edge does not answer in time.
func (n *node) sampleCarriage(ctx context.Context, now record.Millis) {
	ctx, cancel := context.WithTimeout(ctx, carriageInterval/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.Admin+"/metrics", nil)
	if err != nil {
		return
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if err != nil {
		return
	}
	sample := record.Carriage{At: now}
	for _, match := range carriedStream.FindAllSubmatch(metrics, -1) {
		sample.Streams = append(sample.Streams, string(match[1]))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.account.Carried = append(n.account.Carried, sample)
}

// received counts the bytes that have come from a child's parents, with their IP and UDP headers.
func (n *network) received(child string) (bytes int64) {
	const headers = 28
	for _, l := range n.links {
		if down := l.Counters().Down; l.child == child {
			bytes += down.Bytes + headers*down.Packets
		}
	}
	return bytes
}
