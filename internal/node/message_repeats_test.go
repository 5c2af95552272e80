package node

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestARepeatOfAPostAtAnOriginThatCanMakeNoCallComesOnce(t *testing.T) {
	t.Parallel()
	repeatAPostAfterACut(t, func(*cluster) {})
}

func TestARepeatOfAPostThatOnlyFramesCarriedComesOnce(t *testing.T) {
	t.Parallel()
	repeatAPostAfterACut(t, (*cluster).loseNotes)
}

func repeatAPostAfterACut(t *testing.T, prepare func(*cluster)) {
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		one, two := c.add("one", "origin", paths.to(c, "two")), c.add("two", "origin,edge", paths.to(c, "one"))
		prepare(c)
		c.sendGame(0, 2)
		c.sendGame(1, 1)
		stop := c.readMessages(two)
		post := func(door *Node) {
			c.do(http.MethodPost, door.self.URL+"/messages/cup/game", "goal", "Authorization", "Bearer "+c.token(token.Publish, "cup"), "Idempotency-Key", "a")
			time.Sleep(time.Second)
		}
		paths["one>two"].drops, paths["two>one"].drops = true, true
		post(one)
		one.Close()
		time.Sleep(15 * time.Second)
		post(two)
		if got := stop(); !slices.Equal(got, []string{"goal"}) {
			t.Errorf("the viewer got %q", got)
		}
	})
}
