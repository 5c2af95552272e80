package node

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func TestAReplacedSenderStopsAndOneWithAPriorityStandsBy(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one, two := c.add("one", "origin"), c.add("two", "origin")
		c.add("edge", "edge")
		start := func(origin string, priority *int) (*senders.Sender, error) {
			sender, err := senders.Start(c.Context(),
				senders.Options{Doors: []string{one.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
				senders.Config{Stream: "game", Origin: origin, Priority: priority, Layers: []senders.Layer{{Rate: 200 * link.Kbit}}})
			if err == nil {
				c.Cleanup(sender.Close)
			}
			return sender, err
		}
		becomes := func(n *Node, state signal.SenderState) {
			c.eventually(n.plan.Name+" has a sender that is "+string(state), func() bool {
				all := n.report().Senders
				return len(all) == 1 && all[0].State == state
			})
		}
		wantReplaced := func(err error) {
			if refusal, ok := errors.AsType[*dial.RefusedError](err); !ok || refusal.Reason != string(signal.Replaced) {
				t.Fatalf("got %v", err)
			}
		}

		first := testkit.Must(start("one", nil))
		becomes(one, signal.OnAir)
		second := testkit.Must(start("two", nil))
		c.eventually("the first sender has stopped", func() bool { return first.Err() != nil })
		wantReplaced(first.Err())

		testkit.Must(start("one", new(-1)))
		becomes(one, signal.StandingBy)
		becomes(two, signal.OnAir)
		second.Close()
		becomes(one, signal.OnAir)

		testkit.Must(start("two", new(1)))
		becomes(two, signal.OnAir)
		becomes(one, signal.StandingBy)
		_, err := start("one", nil)
		wantReplaced(err)
	})
}

func TestASenderThatKeepsApartWaitsForAnOriginOfItsOwn(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one := c.add("one", "origin")
		c.add("edge", "edge")
		start := func(query string) error {
			publisher, err := client.Publish(c.Context(), one.self.URL+"/whip/cup/game?origin=one&"+query, client.PublishOptions{Token: c.token(token.Publish, "cup")})
			if err == nil {
				c.Cleanup(func() { publisher.Close() })
			}
			return err
		}
		testkit.Must(0, start("priority=1&apart"))
		c.eventually("one that gives no picture bars nobody", func() bool { return start("priority=3&apart") == nil })
		live := testkit.Must(senders.Start(c.Context(),
			senders.Options{Doors: []string{one.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
			senders.Config{Stream: "game", Priority: new(1), FrameRate: 15, Layers: []senders.Layer{{Rate: 200 * link.Kbit}}, Keyframes: senders.Keyframes{Every: time.Second}}))
		c.Cleanup(live.Close)
		c.stays("beside a live sender it is refused", 3*time.Second, func() bool {
			refusal, ok := errors.AsType[*dial.RefusedError](start("priority=2&apart"))
			return ok && refusal.Temporary()
		})
		testkit.Must(0, start("priority=1&apart")) // as after a lost session
		two := c.add("two", "origin")
		c.eventually("it is taken", func() bool { return start("priority=2&apart") == nil })
		c.eventually("the second origin has it", func() bool { return len(two.report().Senders) == 1 })
	})
}

func TestASenderKeepsApartOnlyFromTheLabelThatItNames(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		only := c.add("only", "origin,edge")
		start := func(query string) error {
			publisher, err := client.Publish(c.Context(), only.self.URL+"/whip/cup/game?priority=1&"+query, client.PublishOptions{Token: c.token(token.Publish, "cup")})
			if err == nil {
				c.Cleanup(publisher.Close)
			}
			return err
		}
		testkit.Must(0, errors.Join(start("label=a1&apart-from=a2"), start("label=a1&apart-from=a2"), start("label=b1&apart-from=b2")))
		for query, want := range map[string]string{"label=a2&apart-from=a1": "unavailable", "label=a%20b": "bad-request"} {
			if refusal, ok := errors.AsType[*dial.RefusedError](start(query)); !ok || refusal.Reason != want {
				t.Errorf("%s: %v", query, refusal)
			}
		}
	})
}

func TestAMistypedPriorityIsRefused(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		for _, query := range []string{"priority", "priority=high", "priority=1.5", "priority=1001", "priority=1&priority=2", "priority=1;origin=all"} {
			c.expect(c.do(http.MethodPost, n.self.URL+"/whip/cup/game?"+query, viewerOffer,
				"Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Publish, "cup")), 400, signal.BadRequest)
		}
	})
}

func TestTheOfferAfterALimitIsToldOfItAtAnyOrigin(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one, two := c.add("one", "origin"), c.add("two", "origin")
		c.add("edge", "edge")
		sender := testkit.Must(senders.Start(c.Context(),
			senders.Options{Doors: []string{one.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
			senders.Config{Stream: "game", Origin: "one", FrameRate: 1, Keyframes: senders.Keyframes{Every: time.Second}, Layers: []senders.Layer{{Rate: 21_000 * link.Kbit}}}))
		defer sender.Close()
		c.eventually("it is closed for its frames", func() bool { return sender.Err() != nil })
		offer := func() response {
			return c.do(http.MethodPost, two.self.URL+"/whip/cup/game?origin=two", viewerOffer,
				"Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Publish, "cup"))
		}
		c.expect(offer(), http.StatusRequestEntityTooLarge, signal.TooLarge)
		c.expect(offer(), http.StatusBadRequest, signal.BadOffer) // past the limit, since the offer is a viewer's
	})
}

// cutWire passes nothing, either way, while it is cut.
type cutWire struct {
	dial.Wire
	receiver dial.Receiver
	cut      *bool
}

func (w *cutWire) Send(to transport.Candidate, datagram []byte) {
	if !*w.cut {
		w.Wire.Send(to, datagram)
	}
}

func (w *cutWire) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	if !*w.cut {
		w.receiver.Receive(now, from, datagram)
	}
}

func TestAPublisherThatWasAwayDoesNotDisplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		cut, open := false, dial.DefaultWire
		dial.DefaultWire = func(loop *dial.Loop, receiver dial.Receiver) dial.Wire {
			w := &cutWire{receiver: receiver, cut: &cut}
			w.Wire = open(loop, w)
			return w
		}
		older := testkit.Must(senders.Start(c.Context(),
			senders.Options{Doors: []string{n.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
			senders.Config{Stream: "game", Layers: []senders.Layer{{Rate: 200 * link.Kbit}}}))
		c.Cleanup(older.Close)
		onAir := func(s status.Sender) bool { return s.State == signal.OnAir }
		c.eventually("the older is on air", func() bool { return slices.ContainsFunc(n.report().Senders, onAir) })
		cut, dial.DefaultWire = true, open
		newer := c.publish(n, "game", 0)
		c.eventually("the older is refused its next session", func() bool { return older.Err() != nil })
		if refusal, ok := errors.AsType[*dial.RefusedError](older.Err()); !ok || refusal.Reason != string(signal.Replaced) || newer.Err() != nil {
			t.Errorf("the older got %v, and the newer %v", older.Err(), newer.Err())
		}
	})
}

func TestAMalformedResumeIsRefused(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		for _, resume := range []string{"SESSION", ",5", "SESSION,-1", "SESSION,1.5", "SESSION,99999999999999999", "a/b,5", "SESSION:0", "SESSION:x", ":5", "&waited=-1"} {
			c.expect(c.do(http.MethodPost, n.self.URL+"/whip/cup/game?resume="+resume, viewerOffer,
				"Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Publish, "cup")), 400, signal.BadRequest)
		}
	})
}
