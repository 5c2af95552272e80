package node

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// lineTraffic is what has come on one m= line.
type lineTraffic struct {
	packets, bytes int
	delay          []byte // the latest playout delay
}

// stockViewer never asks again, and counts what it gets by SSRC.
type stockViewer struct {
	*dial.Peer
	loop    *dial.Loop
	url     string
	answer  *dial.Answer
	traffic map[uint32]lineTraffic
	err     error
}

func (*stockViewer) Connected(mono.Time)             {}
func (*stockViewer) RTCP(mono.Time, []byte)          {}
func (v *stockViewer) Failed(_ mono.Time, err error) { v.err = err }
func (v *stockViewer) RTP(_ mono.Time, header *rtp.Header, payload []byte) {
	line := v.traffic[header.SSRC]
	line.packets, line.bytes = line.packets+1, line.bytes+len(payload)
	if delay := header.GetExtension(1); delay != nil {
		line.delay = bytes.Clone(delay)
	}
	v.traffic[header.SSRC] = line
}

// measure returns what comes on each line in the next two seconds.
func (v *stockViewer) measure() (lines []lineTraffic) {
	v.loop.Do(func(mono.Time) { clear(v.traffic) })
	time.Sleep(2 * time.Second)
	v.loop.Do(func(mono.Time) {
		for _, line := range v.answer.Lines {
			lines = append(lines, v.traffic[line.Source.SSRC])
		}
	})
	return lines
}

func (f *migratingFleet) connectStock(query string, videoLines, audioLines int) *stockViewer {
	video := dial.Line{
		Formats:    []dial.Format{{Name: "H264", Parameters: "packetization-mode=1", PayloadType: 96}, {Name: "VP8", PayloadType: 98}},
		Extensions: []string{"http://www.webrtc.org/experiments/rtp-hdrext/playout-delay"},
	}
	audio := dial.Line{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: 111}}}
	local, signaller := dial.NewLocal(f.identity), dial.Signaller{Token: f.token(token.Watch, "cup")}
	offer := local.Offer(append(slices.Repeat([]dial.Line{video}, videoLines), slices.Repeat([]dial.Line{audio}, audioLines)...))
	grant := testkit.Must(signaller.Post(f.Context(), f.origin.self.URL+"/whep/cup?edge=near-1&"+query, offer))
	v := &stockViewer{url: grant.Location, answer: grant.Answer, traffic: map[uint32]lineTraffic{}}
	v.loop = dial.NewLoop(func(now mono.Time) mono.Time { return v.Tick(now) })
	v.loop.Do(func(now mono.Time) {
		v.Peer = dial.NewPeer(now, local, grant.Answer, dial.Options{}, v.loop.Wire(v), v)
	})
	f.Cleanup(func() { v.loop.Do(func(mono.Time) { v.Close() }) })
	return v
}

// send starts a stream of "cup", and does not wait for any edge to carry it.
func (f *migratingFleet) send(stream string, audio link.Rate, layers ...senders.Layer) *senders.Sender {
	sender := testkit.Must(senders.Start(f.Context(),
		senders.Options{Doors: []string{f.origin.self.URL}, Broadcast: "cup", Token: f.token(token.Publish, "cup")},
		senders.Config{Stream: stream, FrameRate: 15, Audio: audio, Layers: layers, Keyframes: senders.Keyframes{Every: time.Second}}))
	f.Cleanup(sender.Close)
	return sender
}

func (f *migratingFleet) sendOthers(count int) {
	for i := range count {
		f.send(fmt.Sprint("other-", i), 0, senders.Layer{Rate: 50 * link.Kbit})
	}
}

// sendPlain offers Opus and VP8, and sends the audio with one layer of video or none.
func (f *migratingFleet) sendPlain(stream string, layers int) *client.Publisher {
	options := client.PublishOptions{Token: f.token(token.Publish, "cup"), Codec: "VP8", Audio: true}
	p := testkit.Must(client.Publish(f.Context(), f.origin.self.URL+"/whip/cup/"+stream, options))
	f.Cleanup(p.Close)
	go func() {
		for i := 0; p.WriteAudio(time.Now(), []byte{0xf8, 1, 2}) == nil; i++ {
			picture := client.Picture{Captured: time.Now(), Data: []byte("\x31\x00\x00\x01\x02\x03")}
			if i%50 == 0 {
				picture.Data = []byte("\x30\x00\x00\x9d\x01\x2a\x10\x00\x10\x00\x01\x02\x03")
			}
			if layers > 0 {
				_ = p.WriteVideo(picture)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return p
}

func (f *migratingFleet) patch(v *stockViewer, body string) {
	f.Helper()
	f.expect(f.do(http.MethodPatch, v.url, body, "Content-Type", "application/json"), http.StatusNoContent, "")
}

// wantPlaying takes a 1 for each line that must play, and a 0 for each that must be silent.
func (f *migratingFleet) wantPlaying(v *stockViewer, when, want string) []lineTraffic {
	f.Helper()
	time.Sleep(2 * time.Second)
	lines := v.measure()
	for i, line := range lines {
		if want[i] == '1' && line.packets < 25 || want[i] == '0' && line.packets > 0 {
			f.Errorf("%s, the lines get %v, want %s (%v)", when, lines, want, v.err)
			break
		}
	}
	return lines
}

// inEachMigration runs a test with a drain and with a failure, in a fleet of few streams and in one of many.
func inEachMigration(t *testing.T, test func(f *migratingFleet, migrate func(edge int))) {
	for name, migrate := range map[string]func(*migratingFleet, int){
		"drain":   (*migratingFleet).drain,
		"failure": func(f *migratingFleet, edge int) { f.edges[edge].backups.Close() },
	} {
		for _, others := range []int{0, tree.SmallFleet} {
			t.Run(fmt.Sprintf("%s-beside-%d-streams", name, others), func(t *testing.T) {
				virtual.Test(t, func(t *testing.T) {
					f := newMigratingFleet(t)
					f.sendOthers(others)
					test(f, func(edge int) {
						f.awaitCovered(f.edges[edge])
						migrate(f, edge)
						f.eventually("the backup has the session", func() bool { return f.edges[edge+1].backups.Stats().TakenOver == 1 })
						time.Sleep(time.Second) // while its lease lasts, an edge that closes says goodbye
						f.edges[edge].Close()
					})
				})
			})
		}
	}
}

func TestAViewersChoicesSurviveTwoMigrations(t *testing.T) {
	t.Parallel()
	inEachMigration(t, func(f *migratingFleet, migrate func(int)) {
		f.send("main", 32*link.Kbit, senders.Layer{Rate: 100 * link.Kbit}, senders.Layer{Rate: 400 * link.Kbit})
		f.sendPlain("main.es", 0)
		time.Sleep(3 * time.Second)
		v := f.connectStock("streams=main,main.es&mute=0,1&playout-delay=700ms", 1, 2)
		first := f.wantPlaying(v, "at first", "110")[0]
		f.patch(v, `{"mute":[true,false],"layer":[0],"serial":5}`)
		low := f.wantPlaying(v, "with the commentary", "101")[0]
		migrate(0)
		f.patch(v, `{"mute":[true,true],"serial":4}`)
		if got := f.wantPlaying(v, "after a migration and a late choice", "101")[0]; got.bytes > 2*low.bytes || first.delay == nil || !bytes.Equal(got.delay, first.delay) {
			f.Errorf("the video was %v, and is %v", low, got)
		}
		f.patch(v, `{"mute":[false,true],"layer":[1],"serial":6}`)
		f.wantPlaying(v, "after another choice", "110")
		migrate(1)
		f.wantPlaying(v, "after a second migration", "110")
		f.patch(v, `{"mute":[true,false],"serial":7}`)
		if got := f.wantPlaying(v, "with the commentary again", "101")[0]; got.bytes < 2*low.bytes {
			f.Errorf("the higher layer brings %v, and the lower %v (first %v)", got, low, first)
		}
	})
}

func TestAMigratedSessionGetsStreamsThatStartLater(t *testing.T) {
	t.Parallel()
	inEachMigration(t, func(f *migratingFleet, migrate func(int)) {
		layer := senders.Layer{Rate: 100 * link.Kbit}
		camera, commentary := f.send("again", 32*link.Kbit, layer), f.sendPlain("es", 0)
		time.Sleep(2 * time.Second)
		v := f.connectStock("streams=game,late,again,es,fr", 3, 5)
		f.wantPlaying(v, "at first", "10110110")
		camera.Close()
		commentary.Close()
		f.wantPlaying(v, "once two have ended", "10010000")
		migrate(0)
		f.wantPlaying(v, "after a migration", "10010000")
		f.sendPlain("late", 1)
		f.send("again", 32*link.Kbit, layer)
		f.sendPlain("es", 0)
		f.sendPlain("fr", 0)
		f.wantPlaying(v, "once all have started", "11111111")
		migrate(1)
		f.wantPlaying(v, "after a second migration", "11111111")
	})
}

func TestNoEdgeKeepsTheStreamOfAMigratedSessionThatHasEnded(t *testing.T) {
	t.Parallel()
	inEachMigration(t, func(f *migratingFleet, migrate func(int)) {
		door := f.add("door", "door")
		v := f.connectStock("streams=game", 1, 1)
		migrate(0)
		url := strings.Replace(v.url, f.origin.self.URL, door.self.URL, 1)
		f.expect(f.do(http.MethodGet, url, ""), http.StatusNoContent, "")
		f.expect(f.do(http.MethodDelete, url, ""), http.StatusOK, "")
		time.Sleep(20 * time.Second)
		for _, edge := range f.edges[1:] {
			watched, _ := edge.edge.Watched()
			if carried := edge.lowest().Streams(); len(watched) > 0 || edge.lowest().Listed() != nil && len(carried) > 0 {
				f.Errorf("%s needs %v, and carries %d streams", edge.plan.Name, watched, len(carried))
			}
		}
		list := f.do(http.MethodGet, door.self.URL+"/streams/cup", "", "Authorization", "Bearer "+f.token(token.Watch, "cup")).body
		if !strings.Contains(list, `["game","bench"`) {
			f.Errorf("the list is %s", list)
		}
		f.expect(f.offer(door, "/whep/cup/nobody"), http.StatusConflict, signal.NotLive)
		f.expect(f.offer(door, "/whep/cup/bench"), http.StatusCreated, "")
	})
}

// See journal/bugs/unwatched-stream-without-video-listed-first.md.
func TestAnUnwatchedStreamWhoseVideoHasNotStartedIsListedLast(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		wantLast := func(when string) {
			time.Sleep(15 * time.Second)
			list := f.do(http.MethodGet, f.origin.self.URL+"/streams/cup", "", "Authorization", "Bearer "+f.token(token.Watch, "cup")).body
			if !strings.Contains(list, `"booth"]`) {
				t.Fatalf("%s, the list is %s", when, list)
			}
		}
		f.sendPlain("booth", 0)
		wantLast("with few streams")
		f.sendOthers(tree.SmallFleet)
		wantLast("with many streams")
	})
}
