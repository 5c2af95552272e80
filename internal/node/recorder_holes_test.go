package node

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/recording"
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

func TestAPackagersOwnDowntimeIsAHoleOnlyIfItsStreamHadFramesMeanwhile(t *testing.T) {
	t.Parallel()
	for event, want := range map[string]time.Duration{"goes on": 14 * time.Second, "ends": 5 * time.Second, "changes": 14 * time.Second, "comes and goes": 5 * time.Second, "has ended": 0, "was deleted": 0} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, dir := newCluster(t), t.TempDir()
				records := func(config *Config) { config.Record = dir }
				origin, n := c.add("origin", "origin,edge"), c.add("first", "packager", records)
				send := func() *senders.Sender {
					return c.send(origin, senders.Config{Keyframes: senders.Keyframes{Every: time.Second}})
				}
				var sender *senders.Sender
				if event != "comes and goes" {
					sender = send()
				}
				if time.Sleep(8 * time.Second); want == 0 {
					sender.Close()
					time.Sleep(20 * time.Second)
				}
				n.Close()
				switch c.nodes = c.nodes[:1]; event {
				case "comes and goes":
					sender = send()
				case "was deleted":
					testkit.Must(0, os.RemoveAll(filepath.Join(dir, "cup")))
				}
				if time.Sleep(5 * time.Second); want > 0 && event != "goes on" {
					sender.Close()
				}
				if event == "changes" {
					sender = send()
				}
				time.Sleep(10 * time.Second)
				n = c.add("second", "packager", records)
				if time.Sleep(5 * time.Second); event == "goes on" || event == "changes" {
					sender.Close()
				}
				time.Sleep(30 * time.Second)
				var lost time.Duration
				holes := testkit.Must(recording.Read(dir, media.StreamID{Broadcast: "cup", Stream: "game"})).Holes()
				for _, hole := range holes {
					if lost += hole.To.Sub(hole.From); hole.Cause != "the packager was not running" {
						t.Errorf("a hole has the cause %q", hole.Cause)
					}
				}
				stats, warnings := n.packager.Stats().Recording, n.packager.RecordingWarnings()
				if (lost-want).Abs() > want/3 || (stats.LostFrames > 0) != (want > 0) || (stats.Holes > 0) != (want > 0) || (len(warnings) > 0) != (want > 0) {
					t.Errorf("the holes are %v, and the recorder says %+v and %q", holes, stats, warnings)
				}
			})
		})
	}
}

func TestANodeRefusesToRecordToAURL(t *testing.T) {
	p := plan{Config: Config{Record: "gs://recordings/cup"}, roles: []fleet.Role{fleet.Packager}}
	if err := p.checkPackager(); err == nil || !strings.Contains(err.Error(), "not a URL") {
		t.Errorf("got %v", err)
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
