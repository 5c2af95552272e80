package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// valve is the path of one node's calls to another. While it is shut, their bytes wait, as they do in a cut or at a paused process.
type valve struct {
	shutUntil time.Time
	drops     bool                 // calls fail, and never arrive
	delay     func() time.Duration // of each write of the caller's
	back      time.Duration        // of the next write of the other's
}

// valves holds the paths of calls to origins, as "from>to".
type valves map[string]*valve

// to sends a node's calls to some others through valves.
func (v valves) to(c *cluster, targets ...string) func(*Config) {
	return func(config *Config) {
		config.CallVia = map[string]string{}
		for _, target := range targets {
			path := &valve{delay: func() time.Duration { return 0 }}
			listener := testkit.Must(c.host.Listen(netip.MustParseAddrPort(anyPort)))
			c.Cleanup(func() { listener.Close() })
			v[config.Name+">"+target], config.CallVia[target] = path, listener.Addr().String()
			go func() {
				for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
					member, _ := c.nodes[0].fleet.View().Find(target)
					back, err := c.host.Dial(c.Context(), member.Link.String())
					if err != nil {
						front.Close()
						continue
					}
					go path.carry(front, back, func() time.Duration { return path.delay() })
					go path.carry(back, front, func() (d time.Duration) { d, path.back = path.back, 0; return d })
				}
			}()
		}
	}
}

func (v *valve) carry(from, to net.Conn, delay func() time.Duration) {
	defer to.Close()
	buffer := make([]byte, 1<<16)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		time.Sleep(max(delay(), time.Until(v.shutUntil)))
		if v.drops {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

func (v *valve) shut(d time.Duration) { v.shutUntil = time.Now().Add(d) }

// newMessageFleet starts the origins "one" and "two", and two edges as doors.
func newMessageFleet(t *testing.T) (c *cluster, doors []*Node, paths valves) {
	c, paths = newCluster(t), valves{}
	c.add("one", "origin", paths.to(c, "two"))
	c.add("two", "origin", paths.to(c, "one"))
	c.loseNotes()
	return c, []*Node{c.add("a", "edge", paths.to(c, "one", "two")), c.add("b", "edge", paths.to(c, "one", "two"))}, paths
}

// loseNotes has the present nodes miss the datagrams that would get past a valve.
func (c *cluster) loseNotes() {
	for _, n := range c.nodes {
		n.fleet.OnNote(func([]byte) {})
	}
}

// sendGame starts a sender with a priority, and gives it time to go on air or to stand by.
func (c *cluster) sendGame(origin, priority int, changes ...func(*senders.Config)) *senders.Sender {
	config := senders.Config{
		Stream: "game", Origin: c.nodes[origin].plan.Name, Priority: &priority, FrameRate: 15,
		Layers: []senders.Layer{{Rate: 100 * link.Kbit}}, Keyframes: senders.Keyframes{Every: time.Second},
	}
	for _, change := range changes {
		change(&config)
	}
	options := senders.Options{Doors: []string{c.nodes[origin].self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup"), Wait: true}
	sender := testkit.Must(senders.Start(c.Context(), options, config))
	c.Cleanup(sender.Close)
	time.Sleep(3 * time.Second)
	return sender
}

// readMessages has a viewer watch from now on. The function stops it, and returns the messages that it got.
func (c *cluster) readMessages(door *Node) (stop func() []string) {
	ctx, cancel := context.WithCancel(c.Context())
	viewer, done := c.joinGame(door), make(chan []string)
	go func() {
		var got []string
		for frame, err := viewer.Next(ctx); err == nil; frame, err = viewer.Next(ctx) {
			got = append(got, frame.Messages...)
		}
		done <- got
	}()
	time.Sleep(time.Second)
	return func() []string { cancel(); return <-done }
}

// post is one request of a back end's.
type post struct {
	text           string
	sent, answered time.Time
	status         int
}

func (c *cluster) timePost(door *Node, text string) post {
	sent := time.Now()
	status := c.postMessage(door, token.Publish, text).status
	return post{text, sent, time.Now(), status}
}

// checkPosts compares the answers to posts with the messages of a viewer who watched throughout.
func (c *cluster) checkPosts(posts []post, got []string, leastConfirmed int) {
	c.Helper()
	place, confirmed := map[string]int{}, 0
	for i, text := range got {
		if place[text] != 0 {
			c.Fatalf("%q came twice", text)
		}
		place[text] = i + 1
	}
	for _, p := range posts {
		if p.status == http.StatusNoContent {
			confirmed++
		}
		if came := place[p.text] != 0; came != (p.status == http.StatusNoContent) && p.status != http.StatusServiceUnavailable {
			c.Fatalf("%q got %d at %s; it reached the viewer: %v", p.text, p.status, p.answered.Format("04:05.000"), came)
		}
		for _, later := range posts {
			if later.sent.After(p.answered) && place[later.text] != 0 && place[later.text] < place[p.text] {
				c.Fatalf("%q came before %q, which had got %d when it was posted", later.text, p.text, p.status)
			}
		}
	}
	if confirmed < leastConfirmed {
		c.Fatalf("only %d of %d posts were confirmed", confirmed, len(posts))
	}
}

// Three back ends post on the same ticks, at any door. Calls are delayed and held at random, and the primary sender comes and goes.
func TestEveryConfirmedMessageComesOnceAndInOrderUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(24)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) { postUnderFaults(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func postUnderFaults(t *testing.T, random *rand.Rand) {
	const tick = 400 * time.Millisecond
	c, doors, paths := newMessageFleet(t)
	upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	primary, _ := c.sendGame(0, 2), c.sendGame(1, 1)
	changeSenders := func() {
		if primary == nil {
			primary = c.sendGame(0, 2)
		} else {
			primary.Close()
			primary = nil
		}
	}
	stop, calmAt := c.readMessages(doors[0]), time.Now().Add(30*time.Second)
	var posts []post
	var backEnds sync.WaitGroup
	for backEnd := range 3 {
		backEnds.Go(func() {
			for i := 0; time.Now().Before(calmAt); i++ {
				p := c.timePost(doors[random.IntN(2)], fmt.Sprint(backEnd, "-", i))
				posts = append(posts, p)
				time.Sleep(time.Until(time.Now().Truncate(tick).Add(tick)))
			}
		})
	}
	names := []string{"a>one", "a>two", "b>one", "b>two", "one>two", "two>one"}
	for _, name := range names {
		paths[name].delay = func() time.Duration { return upTo(5 * time.Millisecond) }
	}
	for time.Now().Before(calmAt) {
		name, hold := names[random.IntN(len(names))], upTo(6*time.Second)
		t.Logf("%s: %s is shut for %v", time.Now().Format("04:05.000"), name, hold)
		paths[name].shut(hold)
		if time.Sleep(upTo(hold)); random.IntN(3) == 0 {
			t.Logf("%s: the primary comes or goes", time.Now().Format("04:05.000"))
			changeSenders()
		}
		time.Sleep(time.Until(paths[name].shutUntil))
	}
	backEnds.Wait()
	time.Sleep(7 * time.Second)
	changeSenders()
	time.Sleep(8 * time.Second)
	got := stop()
	c.checkPosts(posts, got, 40)
	c.wantMessages(c.joinGame(doors[1]), got[len(got)-1])
}

func TestAStandbyThatMissedAMessageCatchesUp(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, doors, paths := newMessageFleet(t)
		primary, _ := c.sendGame(0, 2), c.sendGame(1, 1)
		c.expect(c.postMessage(doors[0], token.Publish, "0:0"), 204, "")
		paths["b>two"].shut(10 * time.Second)
		paths["one>two"].shut(10 * time.Second)
		time.Sleep(7500 * time.Millisecond) // until their connections have been given up
		c.expect(c.postMessage(doors[1], token.Publish, "1:0"), 204, "")
		time.Sleep(6 * time.Second)
		primary.Close()
		time.Sleep(4 * time.Second)
		c.wantMessages(c.joinGame(doors[0]), "1:0")
	})
}

func TestAnOldMessageOutlivesItsOriginButNotItsStream(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, doors, _ := newMessageFleet(t)
		c.add("three", "origin")
		sender := c.sendGame(0, 1)
		c.expect(c.postMessage(doors[0], token.Publish, "1:0"), 204, "")
		time.Sleep(70 * time.Second)
		c.nodes[0].Close()
		sender.Close()
		sender = c.sendGame(1, 1)
		c.wantMessages(c.joinGame(doors[0]), "1:0")
		sender.Close()
		time.Sleep(62 * time.Second)
		c.sendGame(1, 1)
		c.wantMessages(c.joinGame(doors[0]))
	})
}

// Whichever of a post's calls is held up, it must not take effect after a newer post.
func TestAPostThatWasHeldUpIsNotTakenLater(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, doors, paths := newMessageFleet(t)
		c.sendGame(0, 1)
		stop := c.readMessages(doors[0])
		posts := []post{c.timePost(doors[0], "first")}
		paths["a>one"].delay = func() time.Duration { return 20 * time.Millisecond }
		for i := range 6 {
			time.AfterFunc(time.Duration(i)*15*time.Millisecond, func() { paths["a>one"].shut(4 * time.Second) })
			posts = append(posts, c.timePost(doors[0], fmt.Sprint("old", i)))
			time.Sleep(time.Millisecond)
			posts = append(posts, c.timePost(doors[1], fmt.Sprint("new", i)))
			time.Sleep(5 * time.Second)
		}
		c.checkPosts(posts, stop(), 7)
	})
}

func TestAPostThatWaitedAtAPausedDoorIsRefused(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("all", "origin,edge")
		c.sendGame(0, 1)
		listener := testkit.Must(c.host.Listen(netip.MustParseAddrPort(anyPort)))
		server := door.newServer(door.door)
		guarded := intake.Guard(server, wokenListener{listener}, intake.Pace{})
		door.run(func() error { return server.Serve(guarded) }, func(context.Context) { server.Close() })
		address := "http://" + listener.Addr().String() + "/messages/cup/game"
		c.expect(c.postMessage(door, token.Publish, "1:0"), 204, "")
		c.expect(c.do(http.MethodPost, address, "0:0", "Authorization", "Bearer "+c.token(token.Publish, "cup")), 503, signal.Unavailable)
		c.wantMessages(c.joinGame(door), "1:0")
	})
}

// wokenListener yields connections whose requests have waited for as long as the shipped balancer does.
type (
	wokenListener struct{ net.Listener }
	wokenConn     struct{ net.Conn }
)

func (l wokenListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return wokenConn{conn}, err
}

func (wokenConn) QueuedFor() time.Duration { return 3 * time.Second }

func TestASlowStreamCarriesEveryMessageThatItConfirms(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []float64{1, 0.15} {
		t.Run(fmt.Sprint(frameRate), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				door := c.add("all", "origin,edge")
				c.sendGame(0, 1, func(config *senders.Config) { config.FrameRate, config.Audio = frameRate, 32*link.Kbit })
				stop := c.readMessages(door)
				time.Sleep(8 * time.Second)
				var posts []post
				for i := range 700 {
					posts = append(posts, c.timePost(door, fmt.Sprint(i)))
					time.Sleep(20 * time.Millisecond)
				}
				time.Sleep(10 * time.Second)
				c.checkPosts(posts, stop(), 100)
			})
		})
	}
}

func TestARefusedMessageIsKeptNowhere(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, doors, _ := newMessageFleet(t)
		options := client.PublishOptions{Token: c.token(token.Publish, "cup"), Codec: "VP8", Audio: true}
		audio := testkit.Must(client.Publish(c.Context(), doors[0].self.URL+"/whip/cup/game?origin=one", options))
		for range 250 {
			if err := audio.WriteAudio(time.Now(), []byte{0xf8, 0xff, 0xfe}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond)
		}
		c.expect(c.postMessage(doors[0], token.Publish, "9:9"), 422, signal.UnsupportedCodec)
		audio.Close()
		c.sendGame(1, 1)
		c.wantMessages(c.joinGame(doors[0]))
	})
}

// A back end repeats a post whose answer was lost: at another door, after another message, and after a takeover.
func TestARepeatedPostComesOnce(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, doors, _ := newMessageFleet(t)
		primary, _ := c.sendGame(0, 2), c.sendGame(1, 1)
		stop := c.readMessages(doors[0])
		postAs := func(door int, key, text string) {
			c.expect(c.do(http.MethodPost, doors[door].self.URL+"/messages/cup/game", text, "Authorization", "Bearer "+c.token(token.Publish, "cup"), "Idempotency-Key", key), 204, "")
			time.Sleep(200 * time.Millisecond)
		}
		postAs(0, "a", "goal")
		postAs(0, "b", "1:0")
		postAs(1, "a", "goal")
		primary.Close()
		time.Sleep(6 * time.Second)
		postAs(1, "b", "1:0")
		postAs(1, "c", "goal")
		if got := stop(); !slices.Equal(got, []string{"goal", "1:0", "goal"}) {
			t.Errorf("the viewer got %q", got)
		}
	})
}

// A standby's first keyframe repeats the recent messages, for the viewers who were there before.
func TestANewcomerAtATakeoverGetsOnlyTheLatestMessage(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, doors, _ := newMessageFleet(t)
		primary := c.sendGame(0, 2)
		c.sendGame(1, 1, func(config *senders.Config) { config.Keyframes.Every = time.Minute })
		for _, text := range []string{"1:0", "2:0", "3:0"} {
			c.expect(c.postMessage(doors[0], token.Publish, text), 204, "")
		}
		primary.Close()
		c.eventually("the standby is on air", func() bool {
			return c.nodes[1].origin.MessageState(media.StreamID{Broadcast: "cup", Stream: "game"}).OnAir
		})
		time.Sleep(100 * time.Millisecond)
		c.wantMessages(c.joinGame(doors[0]), "3:0")
	})
}

func TestAnOriginThatIsCutOffConfirmsNoMessage(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		one := c.add("one", "origin", paths.to(c, "two"))
		c.add("two", "origin")
		feed := newTap(one.self.Link)
		c.add("edge", "edge", func(config *Config) { config.Via = map[string]string{"one": feed.address} })
		c.sendGame(0, 2)
		c.sendGame(1, 1)
		paths["one>two"].shut(time.Minute)
		c.expect(c.postMessage(one, token.Publish, "1:0"), 204, "")
		feed.cut = true
		c.expect(c.postMessage(one, token.Publish, "2:0"), 503, signal.Unavailable)
	})
}
