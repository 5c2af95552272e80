package node

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// audioOnlyViewer has offered no video line. It records the timestamps that it gets.
type audioOnlyViewer struct {
	*dial.Peer
	loop       *dial.Loop
	timestamps []uint32
}

func (*audioOnlyViewer) Connected(mono.Time)     {}
func (*audioOnlyViewer) RTCP(mono.Time, []byte)  {}
func (*audioOnlyViewer) Failed(mono.Time, error) {}
func (v *audioOnlyViewer) RTP(_ mono.Time, header *rtp.Header, _ []byte) {
	v.timestamps = append(v.timestamps, header.Timestamp)
}

func (v *audioOnlyViewer) received() (timestamps []uint32) {
	v.loop.Do(func(mono.Time) { timestamps = v.timestamps })
	return timestamps
}

func (f *migratingFleet) connectAudioOnly() *audioOnlyViewer {
	local, signaller := dial.NewLocal(f.identity), dial.Signaller{Token: f.token(token.Watch, "cup")}
	offer := local.Offer([]dial.Line{{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: 111}}}})
	grant := testkit.Must(signaller.Post(f.Context(), f.origin.self.URL+"/whep/cup/game?edge=near-1", offer))
	v := new(audioOnlyViewer)
	v.loop = dial.NewLoop(func(now mono.Time) mono.Time { return v.Tick(now) })
	v.loop.Do(func(now mono.Time) {
		v.Peer = dial.NewPeer(now, local, grant.Answer, dial.Options{}, v.loop.Wire(v), v)
	})
	f.Cleanup(func() { v.loop.Do(func(mono.Time) { v.Close() }) })
	f.awaitCovered(f.edges[0])
	return v
}

func TestAnAudioOnlyViewerKeepsItsAudioThroughAMigration(t *testing.T) {
	t.Parallel()
	for name, migrate := range map[string]func(*migratingFleet){
		"drain":   func(f *migratingFleet) { f.drain(0) },
		"failure": func(f *migratingFleet) { f.edges[0].backups.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				f := newMigratingFleet(t)
				v := f.connectAudioOnly()
				time.Sleep(time.Second)
				migrate(f)
				time.Sleep(time.Second)
				before := len(v.received())
				time.Sleep(time.Second)
				timestamps := v.received()
				if since := len(timestamps) - before; before == 0 || since < 45 {
					t.Fatalf("after %d packets, %d come in a second", before, since)
				}
				for i, timestamp := range timestamps[1:] {
					if step := int32(timestamp - timestamps[i]); step <= 0 {
						t.Fatalf("packet %d moves the timestamp by %d", i+1, step)
					}
				}
			})
		})
	}
}
