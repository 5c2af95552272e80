package field

import (
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/check"
)

var (
	leakSessions = flag.Int("sessions", 900, "how many sessions each round of the leak test makes")
	floodLength  = flag.Duration("flood", 15*time.Second, "how long each flood goes on between the two looks at the heap")
)

// footprint is what an edge holds.
type footprint struct{ seats, sessions, goroutines, heap int }

func (s stage) footprint(edge *launch.Node) footprint {
	number := func(text, name string) int {
		match := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindStringSubmatch(text)
		if match == nil {
			s.Fatalf("the edge does not report %s", name)
		}
		n, _ := strconv.Atoi(match[1])
		return n
	}
	metrics := s.get(edge.Admin + "/metrics")
	profile := edge.Admin + "/debug/pprof/heap?gc=1&debug=1"
	s.get(profile) // pools give their contents up at the second collection
	// Gathering the metrics starts a varying number of goroutines, which they count too.
	goroutines := number(s.get(edge.Admin+"/debug/pprof/goroutine?debug=1"), "goroutine profile: total")
	return footprint{
		seats: number(metrics, "spillway_viewers"), sessions: number(metrics, "spillway_sessions"),
		goroutines: goroutines, heap: number(s.get(profile), "# HeapAlloc ="),
	}
}

// whenThereIsTime comes back while the edge turns it away for want of anything but seats, as it does on a busy machine.
func whenThereIsTime(visit func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(time.Second + rand.N(time.Second)) {
		err := visit()
		refusal, refused := errors.AsType[*dial.RefusedError](err)
		busy := refused && refusal.Temporary() && refusal.Limit != string(signal.Seats) || errors.Is(err, syscall.ECONNRESET)
		if !busy || time.Now().After(deadline) {
			return err
		}
	}
}

func TestSessionsLeaveNothingBehind(t *testing.T) {
	s := onOwn(t, launch.Config{Origins: 1, Edges: 1, Seats: *leakSessions})
	s.publish(`frame_rate: 2, layers: [{rate: 3kbit}]`)
	s.await("a live stream", patience, s.live)
	edge := s.fleet.Node("edge-1")
	browser := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	call := dial.Call{
		Signaller: dial.Signaller{Client: browser, Token: s.fleet.ViewToken},
		URL:       edge.HTTP + "/whep/" + s.broadcast + "/game", Lines: plainLines,
	}
	connectThen := func(end func(*dial.Conn)) func() error {
		return func() error {
			granted, err := dial.Ask(t.Context(), call)
			if err != nil {
				return err
			}
			conn, err := granted.Connect(t.Context(), patience)
			if err == nil {
				end(conn)
			}
			return err
		}
	}
	leave, vanish := connectThen((*dial.Conn).Close), connectThen((*dial.Conn).Abandon)
	neverConnect := func() error {
		_, err := call.Signaller.Post(t.Context(), call.URL, s.plainOffer())
		return err
	}
	tethered := regexp.MustCompile(`rpc\.awaitClose`)
	for _, node := range []*launch.Node{edge, s.fleet.Node("origin-1")} {
		s.await("the idle connection that each node keeps to the other", patience, func() bool {
			return tethered.MatchString(s.get(node.Admin + "/debug/pprof/goroutine?debug=1"))
		})
	}
	// A round ends when its seats and goroutines are gone again.
	cold := s.footprint(edge)
	round := func() (after footprint) {
		var visitors errgroup.Group
		for i := range *leakSessions {
			visitors.Go(func() error { return whenThereIsTime([]func() error{leave, vanish, neverConnect}[i%3]) })
			time.Sleep(5 * time.Millisecond)
		}
		s.must(visitors.Wait())
		s.await("seats and goroutines to be freed", 2*patience, func() bool {
			time.Sleep(time.Second)
			after = s.footprint(edge)
			return after.seats == 0 && after.sessions == 0 && after.goroutines <= cold.goroutines
		})
		return after
	}
	// The runtime keeps a descriptor for every goroutine of its peak, and maps keep their
	// buckets, so the heap that must not grow is the one that has seen such a round before.
	first, second := round(), round()
	t.Logf("cold %+v, then %+v and %+v", cold, first, second)
	if second.heap > first.heap*11/10 {
		t.Error("the heap grew by more than a tenth")
	}
}

// The floods take about a core, so they run beside each other and not beside the tests whose links must keep time.
func TestFloodsGrowNoMemory(t *testing.T) {
	// An unfinished session is kept until it times out, so the heap is level only after that long.
	const warmUp = 15 * time.Second
	for conduct, rogues := range map[audience.Conduct]int{
		audience.FloodNACKs: 4, audience.FloodPLIs: 10, audience.Garbage: 4, audience.HalfHandshake: 40,
	} {
		t.Run(conduct.String(), func(t *testing.T) {
			s := onOwn(t, launch.Config{Origins: 1, Edges: 1, Seats: 1000})
			s.publish(`layers: [{rate: 60kbit}]`)
			v := s.watch(0)
			v.awaitFirst()
			s.flood(conduct, rogues)
			edge := s.fleet.Node("edge-1")

			time.Sleep(warmUp)
			early := s.leastFootprint(edge, rogues+1)
			time.Sleep(*floodLength)
			late := s.leastFootprint(edge, rogues+1)
			t.Logf("%+v, then %+v", early, late)
			if late.heap > early.heap*21/20 {
				t.Error("the heap grew by more than a twentieth")
			}
			v.neverMoved()
		})
	}
}

// flood adds viewers who misbehave until the test ends.
func (s stage) flood(conduct audience.Conduct, rogues int) {
	s.Helper()
	crowd, _ := s.crowd()
	for id := range rogues {
		s.seat(crowd, audience.Spec{Profile: check.Profile{ID: id}, Conduct: conduct})
		time.Sleep(50 * time.Millisecond) // so that their retries do not come in waves
	}
}

// leastFootprint looks several times, to leave out whatever was passing through. It looks only while every
// client has one seat: with fewer the flood has ended, and a client that retried early has two for some seconds.
func (s stage) leastFootprint(edge *launch.Node, clients int) footprint {
	s.Helper()
	least := footprint{heap: math.MaxInt}
	for range 4 {
		var now footprint
		s.await("a session for each client", patience, func() bool {
			now = s.footprint(edge)
			return now.sessions == clients
		})
		if now.heap < least.heap {
			least = now
		}
		time.Sleep(500 * time.Millisecond)
	}
	return least
}
