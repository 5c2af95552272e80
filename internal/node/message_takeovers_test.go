package node

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// keepPosting has a back end post at a door. The function stops it, and returns its posts.
func (c *cluster) keepPosting(door *Node, every time.Duration) (stop func() []post) {
	stopped, done := false, make(chan []post)
	go func() {
		var posts []post
		for ; !stopped; time.Sleep(every) {
			posts = append(posts, c.timePost(door, fmt.Sprint(len(posts))))
		}
		done <- posts
	}()
	return func() []post { stopped = true; return <-done }
}

// Three senders with long groups pause, crash and come back, while a back end posts.
func TestEveryConfirmedMessageOutlastsItsSendersFaults(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(16)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) { postWhileSendersFail(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func postWhileSendersFail(t *testing.T, random *rand.Rand) {
	upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	c, doors, _ := newMessageFleet(t)
	group := time.Second + upTo(9*time.Second)
	var all []*senders.Sender
	for rank := range 1 + random.IntN(3) {
		all = append(all, c.sendGame(random.IntN(2), 3-rank, func(config *senders.Config) {
			config.Keyframes = senders.Keyframes{Every: group, Deaf: random.IntN(3) > 0}
			config.Audio = link.Rate(random.IntN(2)) * 32 * link.Kbit
		}))
	}
	stopReading := c.readMessages(doors[0])
	time.Sleep(group + time.Second)
	stopPosting := c.keepPosting(doors[1], 100*time.Millisecond+upTo(400*time.Millisecond))
	for range 6 {
		sender, length := all[random.IntN(1+random.IntN(len(all)))], upTo(12*time.Second)
		fault := []string{"pauses", "crashes", "leaves"}[random.IntN(3)]
		t.Logf("%s: the sender at %s %s for %v", time.Now().Format("04:05.000"), sender.Origin(), fault, length)
		switch fault {
		case "pauses":
			sender.SetPaused(true)
			time.AfterFunc(length, func() { sender.SetPaused(false) })
		default:
			sender.Restart(length, fault == "leaves")
		}
		time.Sleep(upTo(15 * time.Second))
	}
	time.Sleep(20 * time.Second)
	posts := stopPosting()
	time.Sleep(2*group + 10*time.Second)
	c.checkPosts(posts, stopReading(), 20)
}

func TestMessagesThatNoFrameHasCarriedOutlastTheOnlyOrigin(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		_, edge := c.add("one", "origin"), c.add("edge", "edge")
		sender := c.sendGame(0, 1)
		stop := c.readMessages(edge)
		sender.SetPaused(true)
		posts := []post{c.timePost(edge, "1:0"), c.timePost(edge, "2:0"), c.timePost(edge, "3:0")}
		c.replaceOrigins(1, sender)
		time.Sleep(10 * time.Second)
		c.checkPosts(posts, stop(), 3)
	})
}

func TestAPostIsNotToldNotLiveWhileASenderIsConnected(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door := c.add("all", "origin,edge")
		sender := c.sendGame(0, 1, func(config *senders.Config) { config.FrameRate = 1 })
		sender.Restart(5*time.Second, true)
		time.Sleep(4 * time.Second)
		c.expect(c.postMessage(door, token.Publish, "early"), http.StatusConflict, signal.NotLive)
		c.eventually("the sender is back", func() bool { return door.origin.MessageState(media.StreamID{Broadcast: "cup", Stream: "game"}).Waiting })
		c.expect(c.postMessage(door, token.Publish, "1:0"), http.StatusNoContent, "")
	})
}
