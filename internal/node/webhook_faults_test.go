package node

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// backEnd receives webhooks on the simulated machine.
type backEnd struct {
	events  []webhook.Payload
	down    bool
	onEvent func()
	rebuff  func(http.ResponseWriter) // if it is set, it answers the next request
}

func (c *cluster) newBackEnd() *backEnd {
	b := &backEnd{onEvent: func() {}}
	server := &http.Server{ReadTimeout: ample, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rebuff := b.rebuff; rebuff != nil {
			b.rebuff = nil
			rebuff(w)
			return
		}
		var event webhook.Payload
		if b.down || json.NewDecoder(r.Body).Decode(&event) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if b.onEvent(); !slices.ContainsFunc(b.events, func(had webhook.Payload) bool { return had.ID == event.ID }) {
			b.events = append(b.events, event)
		}
	})}
	listener := testkit.Must(virtual.Machine().Listen(netip.MustParseAddrPort("127.0.0.1:80")))
	go func() { _ = server.Serve(listener) }()
	c.Cleanup(func() { server.Close() })
	return b
}

func (*backEnd) configure(config *Config) { config.Webhook = "http://127.0.0.1/hook" }

func (b *backEnd) has(kind webhook.Type) bool {
	return slices.ContainsFunc(b.events, func(event webhook.Payload) bool { return event.Type == kind })
}

// live returns the streams that are live by the manual's rules.
func (b *backEnd) live() []string {
	live := map[string]bool{}
	for _, event := range slices.SortedFunc(slices.Values(b.events), func(a, b webhook.Payload) int { return a.Timestamp.Compare(b.Timestamp) }) {
		live[event.Data.Stream] = event.Data.Live
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(live)), func(stream string) bool { return !live[stream] })
}

func TestALoneOriginKeepsItsUnsentWebhooksByDefault(t *testing.T) {
	restartWithUnsentWebhooks(t, func(*Config) {})
}

func TestAnOriginThatIsGivenAStateDirectoryKeepsItsUnsentWebhooks(t *testing.T) {
	directory := t.TempDir()
	restartWithUnsentWebhooks(t, func(config *Config) { config.StateDir = directory })
}

func restartWithUnsentWebhooks(t *testing.T, change func(*Config)) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		receiver := c.newBackEnd()
		receiver.down = true
		n := c.add("all", "origin,edge", receiver.configure)
		sender := c.publish(n, "game", 0)
		time.Sleep(time.Second)
		sender.Close()
		c.eventually("two events wait", func() bool { return n.webhooks.Stats().Pending == 2 })
		<-n.Drain()
		n.Close()
		c.nodes, receiver.down = nil, false
		c.add("all", "origin,edge", receiver.configure, change)
		if time.Sleep(time.Minute); len(receiver.events) < 2 {
			t.Errorf("%d of 2 events have outlasted the restart", len(receiver.events))
		}
	})
}

func TestAStreamWhoseAudioGoesOnHasNotEnded(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		receiver := c.newBackEnd()
		n := c.add("all", "origin,edge", receiver.configure)
		sender := c.publish(n, "game", 32*link.Kbit)
		c.eventually("the start is delivered", func() bool { return receiver.has(webhook.Started) })
		viewer := c.watch(n, "/whep/cup/game")
		testkit.Must(0, sender.SetLayerStopped(0, true))
		if c.play(viewer, 25*time.Second); receiver.has(webhook.Ended) {
			t.Error("the back end hears of an end while the audio plays")
		}
	})
}

func TestAnIdleOriginsDeathDelaysNoEnd(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		receiver := c.newBackEnd()
		n, idle := c.add("all", "origin,edge", receiver.configure), c.add("idle", "origin", receiver.configure)
		sender := c.publishAt(n, "all", "game", 0)
		idle.Close()
		time.Sleep(20 * time.Second)
		sender.Restart(time.Hour, false)
		crashed := time.Now()
		for !receiver.has(webhook.Ended) && time.Since(crashed) < time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(crashed); took > 17*time.Second {
			t.Errorf("the end came after %.0f s", took.Seconds())
		}
	})
}

func TestAStreamEndsInAFleetWithoutEdgesWhileAnOriginIsDead(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		receiver := c.newBackEnd()
		n, idle := c.add("busy", "origin", receiver.configure), c.add("idle", "origin", receiver.configure)
		c.add("packager", "packager")
		sender := c.publishAt(n, "busy", "game", 0)
		idle.Close()
		time.Sleep(20 * time.Second)
		sender.Restart(time.Hour, false)
		if time.Sleep(17 * time.Second); !receiver.has(webhook.Ended) {
			t.Error("the end has not come")
		}
	})
}

func TestAStreamEndsAlthoughItsOnlyOriginDiesAsItsStartIsDelivered(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		receiver, disk, diskAtDeath := c.newBackEnd(), t.TempDir(), t.TempDir()
		receiver.onEvent = sync.OnceFunc(func() { testkit.Must(0, os.CopyFS(diskAtDeath, os.DirFS(disk))) })
		n := c.add("all", "origin,edge", receiver.configure, func(c *Config) { c.StateDir = disk })
		time.Sleep(5 * time.Second) // until it accepts tokens
		sender := c.publish(n, "game", 0)
		c.eventually("the start is delivered", func() bool { return receiver.has(webhook.Started) })
		sender.Close()
		n.Close()
		c.nodes = nil
		c.add("all", "origin,edge", receiver.configure, func(c *Config) { c.StateDir = diskAtDeath })
		if time.Sleep(15 * time.Second); !receiver.has(webhook.Ended) {
			t.Error("the stream stays live for the back end")
		}
	})
}

// The origins look at different moments, so one counts some of these outages as ends and the other does not.
func TestEveryStreamEndsAlthoughOriginsCountedItsOutageDifferently(t *testing.T) {
	t.Parallel()
	for victim := range 2 {
		virtual.Test(t, func(t *testing.T) {
			c := newCluster(t)
			receiver := c.newBackEnd()
			host := c.add("host", "origin,edge")
			first := c.add("first", "origin", receiver.configure)
			time.Sleep(250 * time.Millisecond)
			origins := []*Node{first, c.add("second", "origin", receiver.configure)}
			var cameras []*senders.Sender
			for i := range 8 {
				cameras = append(cameras, c.publishAt(host, "host", fmt.Sprint("camera", i), 0))
			}
			time.Sleep(2 * time.Second)
			for i, camera := range cameras {
				testkit.Must(0, camera.SetLayerStopped(0, true))
				time.AfterFunc(12700*time.Millisecond+time.Duration(i)*150*time.Millisecond, func() { testkit.Must(0, camera.SetLayerStopped(0, false)) })
			}
			time.Sleep(50 * time.Second)
			origins[victim].Close()
			for _, camera := range cameras {
				camera.Close()
			}
			time.Sleep(45 * time.Second)
			if live := receiver.live(); len(live) > 0 {
				t.Errorf("%v stay live for the back end", live)
			}
		})
	}
}

func TestAnIdleFarOriginDelaysNoStart(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, "the start took over 1 s") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		receiver := c.newBackEnd()
		home := c.add("a-home", "origin,edge", receiver.configure, paths.to(c, "far"))
		c.add("far", "origin", receiver.configure)
		paths["a-home>far"].delay = func() time.Duration { return 600 * time.Millisecond }
		time.Sleep(3 * time.Second)
		c.publishAt(home, "a-home", "game", 0)
		if time.Sleep(time.Second); !receiver.has(webhook.Started) {
			t.Error("the start took over 1 s")
		}
		c.eventually("the start is sent", func() bool { return receiver.has(webhook.Started) })
	})
}

func TestAReceiverThatAsksForAPauseGetsItsEventsAfterwards(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		b := c.newBackEnd()
		b.rebuff = func(w http.ResponseWriter) {
			w.Header().Set("Retry-After", "20")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		origin := c.add("all", "origin,edge", b.configure)
		c.publish(origin, "game", 0)
		c.eventually("the first attempt is made", func() bool { return b.rebuff == nil })
		asked := time.Now()
		c.publish(origin, "cam1", 0)
		if time.Sleep(19*time.Second - time.Since(asked)); len(b.events) > 0 {
			t.Errorf("it got %v during the pause", b.events)
		}
		if time.Sleep(2 * time.Second); len(b.live()) != 2 {
			t.Errorf("it has only %v afterwards", b.events)
		}
	})
}
