package node

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/control/voting"
	"spillway.example/spillway/internal/origin/permit"
	"spillway.example/spillway/internal/sim/virtual"
)

// addVoters starts a fleet of origins with edges, all of which are voters.
func (c *cluster) addVoters(count int) {
	var voters []string
	for range count {
		voters = append(voters, fixPort(anyPort))
	}
	for i, address := range voters {
		c.add(fmt.Sprint("node-", i), "origin,edge", func(config *Config) { config.Gossip, config.Voters, config.Join = address, voters, voters[:1] })
	}
	time.Sleep(voting.SettleWithin)
}

func (c *cluster) expectVotingWarning(n *Node, want string) {
	c.Helper()
	if got := strings.Join(n.report().Warnings, "\n"); !strings.Contains(got, want) || want == "" && got != "" {
		c.Errorf("%s warns %q, want %q", n.plan.Name, got, want)
	}
}

// isAsked publishes a stream with a priority and one keyframe, and reports whether its origin asks for another.
func (c *cluster) isAsked(origin *Node, stream string, options client.PublishOptions) bool {
	return c.isAskedAt(origin, stream+"?priority=1&", options)
}

func (c *cluster) isAskedAt(origin *Node, path string, options client.PublishOptions) bool {
	options.Token, options.Codec = c.token(token.Publish, "cup"), "VP8"
	publisher := testkit.Must(client.Publish(c.Context(), origin.self.URL+"/whip/cup/"+path+"origin="+origin.plan.Name, options))
	defer publisher.Close()
	frame := []byte("\x00\x00\x00\x9d\x01\x2a\x40\x01\xb4\x00 picture")
	for range 100 {
		if err := publisher.WriteVideo(client.Picture{Data: frame}); err != nil {
			c.Fatal(err)
		}
		frame[0] = 1
		time.Sleep(100 * time.Millisecond)
	}
	senders := origin.report().Senders
	if len(senders) != 1 {
		c.Fatalf("%s has the senders %+v", origin.plan.Name, senders)
	}
	asked := senders[0].RequestsPassed > 0
	if warned := slices.ContainsFunc(senders[0].Warnings, func(text string) bool { return strings.Contains(text, "no permit") }); warned == asked {
		c.Errorf("asked: %v, with the warnings %q", asked, senders[0].Warnings)
	}
	return asked
}

func TestStatusSaysBeforehandThatTheLossOfAVoterWouldStopRequests(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.addVoters(3)
		last := c.nodes[0]
		c.expectVotingWarning(last, "")

		c.nodes[2].Close()
		if !c.isAsked(last, "game", client.PublishOptions{}) {
			t.Error("two voters of three permit no request")
		}
		c.expectVotingWarning(last, "if one more voter is lost, senders with a priority cannot be asked for keyframes (2 of 3 voters ready; node-2 does not answer)")

		c.nodes[1].Close()
		if c.isAsked(last, "camera", client.PublishOptions{}) {
			t.Error("one voter of three permits a request")
		}
		c.expectVotingWarning(last, "(1 of 3 voters ready;")
		if !c.isAsked(last, "screen", client.PublishOptions{OwnEncoder: true}) {
			t.Error("a sender with its own encoder needs a permit")
		}
	})
}

func TestAFleetWhoseFirstNodeHasNoFlagsVotesThere(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		first, second := c.add("first", "origin,edge"), c.add("second", "origin,edge")
		chained := c.add("chained", "origin,edge", func(config *Config) { config.Join = []string{second.fleet.Addr()} })
		for n, want := range map[*Node]bool{first: true, second: true, chained: false} {
			if c.isAsked(n, n.plan.Name, client.PublishOptions{}) != want {
				t.Errorf("%s asks: %v", n.plan.Name, !want)
			}
		}
		c.expectVotingWarning(first, "")
		c.expectVotingWarning(second, "if one more voter is lost")
		c.expectVotingWarning(chained, "first votes under another list")
	})
}

// Each origin is its own only voter, and would permit its own requests.
func TestOriginsThatVoteUnderDifferentListsAskNobody(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		a, b := c.start(localConfig("a", "origin")), c.start(localConfig("b", "origin"))
		edge := localConfig("edge", "edge")
		edge.Join = []string{a.fleet.Addr(), b.fleet.Addr()}
		c.start(edge)
		time.Sleep(voting.SettleWithin)
		if c.isAsked(a, "game", client.PublishOptions{}) {
			t.Error("it has asked")
		}
		c.expectVotingWarning(a, "because b votes under another list")
	})
}

func TestADeadNodeWithAnotherListBlocksRequestsOnlyUntilItsVotesLapse(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.addVoters(3)
		origin := c.nodes[0]
		stray := c.add("stray", "edge", func(config *Config) {
			config.Gossip = fixPort(anyPort)
			config.Voters = append([]string{config.Gossip}, origin.plan.Voters...)
		})
		stray.Close()
		time.Sleep(permit.Lapse / 2)
		c.expectVotingWarning(origin, "stray votes under another list")
		time.Sleep(permit.Lapse)
		if !c.isAsked(origin, "game", client.PublishOptions{}) {
			t.Error("the sender is not asked")
		}
	})
}

func TestAnUnknownValueOfEncoderIsRefused(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("node", "origin,edge")
		for _, query := range []string{"encoder", "encoder=Own", "encoder=own&encoder=shared"} {
			r := c.do(http.MethodPost, n.self.URL+"/whip/cup/game?"+query, viewerOffer, "Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Publish, "cup"))
			if c.expect(r, http.StatusBadRequest, signal.BadRequest); !strings.Contains(r.body, "write encoder=own") {
				t.Errorf("%s: %s", query, r.body)
			}
		}
	})
}

func TestALoneSenderIsAskedAfterTheOnlyVoterHasStopped(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		voter, origin := c.add("voter", "origin,edge"), c.add("origin", "origin,edge")
		voter.Drain()
		time.Sleep(5 * time.Second)
		voter.Close()
		time.Sleep(permit.ClaimLife)
		if !c.isAskedAt(origin, "game?", client.PublishOptions{}) {
			t.Error("it is not asked")
		}
	})
}

func TestAVoterThatStoppedBeforeAnEdgeStartedIsNoSignOfASplit(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.addVoters(3)
		c.nodes[2].Close()
		time.Sleep(30 * time.Second)
		config := localConfig("late", "edge")
		config.Voters, config.Join = c.nodes[0].plan.Voters, c.nodes[0].plan.Voters
		edge := c.start(config)
		if time.Sleep(3 * time.Second); edge.standing().Partial {
			t.Error("the edge has movers without names skip the trail")
		}
	})
}
