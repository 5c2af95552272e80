package node

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/simnet"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func TestARecorderCountsWhatItMissedInACutIfTheOriginStops(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, standby := range []bool{false, true} {
		t.Run(map[bool]string{false: "after a whole stream", true: "and a standby takes over"}[standby], func(t *testing.T) {
			if testkit.ExpectFailure(t, "the recorder counts no loss") {
				return
			}
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				other, primary := c.add("other", "origin"), c.add("primary", "origin")
				c.add("edge", "edge")
				toPrimary, toOther := newTap(primary.self.Link), newTap(other.self.Link)
				n := c.add("packager", "packager", func(config *Config) {
					config.Via, config.Record = map[string]string{"primary": toPrimary.address, "other": toOther.address}, t.TempDir()
				})
				if standby {
					c.send(other, senders.Config{Origin: "primary", Priority: new(2), Standbys: []senders.Standby{{Origin: "other", Priority: 1}}})
					time.Sleep(6 * time.Second)
					toPrimary.cut, toOther.cut = true, true
					time.Sleep(5 * time.Second)
				} else {
					toPrimary.cut = true
					sender := c.send(primary, senders.Config{Origin: "primary"})
					time.Sleep(10 * time.Second)
					sender.Close()
				}
				primary.Close()
				toPrimary.cut, toOther.cut = false, false
				time.Sleep(30 * time.Second)
				if stats := n.packager.Stats().Recording; stats.LostFrames == 0 {
					t.Errorf("the recorder counts no loss: %+v", stats)
				}
			})
		})
	}
}

// Frames are lost only if a keyframe comes while the tree has dropped the stream. So this sender makes nothing else, and many moments are tried.
func TestARecorderLosesNothingOfAStreamThatStartsJustBeforeTheNinth(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if testkit.ExpectFailure(t, "cup/game has lost frames: some did not reach the packager") {
		return
	}
	for moment := time.Duration(0); moment < 100 && !t.Failed(); moment++ {
		t.Run(fmt.Sprint(int(moment)), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				origin, relay := c.add("origin", "origin"), c.add("relay", "relay")
				c.add("edge", "edge")
				n := c.add("packager", "packager", func(config *Config) {
					config.Via = map[string]string{"relay": delayedLink(relay.self.Link, 20*time.Millisecond)}
					config.Record, config.RecordOnly = t.TempDir(), []string{"cup"}
				})
				startMatch := func(number int) {
					name := fmt.Sprint("match-", number)
					options := senders.Options{Doors: []string{origin.self.URL}, Broadcast: name, Token: c.token(token.Publish, name), Wait: true}
					c.Cleanup(testkit.Must(senders.Start(c.Context(), options, senders.Config{Stream: "game", FrameRate: 2, Layers: []senders.Layer{{Rate: 10 * link.Kbit}}})).Close)
				}
				for number := 1; number < tree.SmallFleet; number++ {
					startMatch(number)
				}
				time.Sleep(2*time.Second + moment*37*time.Millisecond)
				time.AfterFunc((70+moment%8*15)*time.Millisecond, func() { startMatch(tree.SmallFleet) })
				c.send(origin, senders.Config{Keyframes: senders.Keyframes{Every: 60 * time.Millisecond}})
				time.Sleep(6 * time.Second)
				if stats := n.packager.Stats().Recording; stats.LostFrames > 0 {
					t.Error(stats.Loss)
				}
			})
		})
	}
}

// delayedLink returns an address that leads to a node's link port, with a delay each way.
func delayedLink(target netip.AddrPort, delay time.Duration) string {
	var front, back *simnet.Socket
	var child netip.AddrPort
	later := func(from *simnet.Socket, to netip.AddrPort, datagram []byte) {
		datagram = slices.Clone(datagram)
		time.AfterFunc(delay, func() { from.Send(to, datagram) })
	}
	back = virtual.Machine().Open(0, func(_ netip.AddrPort, datagram []byte) { later(front, child, datagram) })
	front = virtual.Machine().Open(0, func(from netip.AddrPort, datagram []byte) {
		child = from
		later(back, target, datagram)
	})
	return front.Addr().String()
}
