package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
	"spillway.example/spillway/lab/synth"
)

func init() {
	schedules["origin-fills"] = schedule{play: fullOrigin(3 * time.Second), seeds: 4}
	schedules["origin-overflows"] = schedule{play: fullOrigin(0), seeds: 8}
}

// fullOrigin offers an origin over twice the senders that it has processor time for, so far apart. The first sender's viewers must not notice.
func fullOrigin(spacing time.Duration) func(*world) {
	return func(w *world) {
		l := twoEdges(thin, 100*time.Millisecond, simnet.Path{})
		l.edges = 1
		w.start(l)
		w.origins[0].machine.SetCosts(simnet.Costs{Receive: between(w, 400*time.Microsecond, 600*time.Microsecond)})
		all := w.arrive(5, time.Second)
		time.Sleep(5 * time.Second)

		began, crowd := now(), make([]*stockSender, 16)
		w.step("%d more senders come", len(crowd))
		for i := range crowd {
			crowd[i] = new(stockSender)
			go crowd[i].run(w, fmt.Sprint("cam", i))
			time.Sleep(spacing)
		}
		time.Sleep(30 * time.Second)

		var live, closed int
		for i, s := range crowd {
			if closed += s.sessions; s.live {
				live, closed = live+1, closed-1
			} else if !s.toldFull {
				w.failf("sender %d has neither a session nor the reason", i)
			}
		}
		if live < 3 || live > len(crowd)/2 || spacing > 0 && closed > 0 {
			w.failf("%d senders are live, and %d sessions were closed", live, closed)
		}
		w.keepPicture(all, since(began), freeze)
	}
}

// stockSender sends H.264 of ten packets a picture, and does not vouch for its markers.
type stockSender struct {
	sessions       int
	live, toldFull bool
}

func (s *stockSender) run(w *world, name string) {
	const frameRate = 30
	machine := w.newClient(simnet.Path{Delay: 5 * time.Millisecond})
	publisher := must(publish.Dial(context.Background(), publish.Config{
		Endpoint: w.door(w.origins[0]) + "/whip/" + broadcast + "/" + name, Codec: media.H264, Layers: []publish.Layer{{}}, UnstatedMarkers: true, Observer: s,
		Signaller: dial.Signaller{
			Client: httpClient(machine),
			Token:  must(token.Sign(w.ring, token.Scope{Action: token.Publish, Broadcast: broadcast}, time.Now().Add(time.Hour))),
		},
		Options: dial.Options{Wire: func(loop *dial.Loop, receiver dial.Receiver) dial.Wire {
			return machine.Wire(loop.Do, loop.Post, receiver)
		}},
	}, true))
	video := must(synth.NewVideo(synth.VideoConfig{Height: 180, Slices: 9}))
	for n := uint32(0); ; n++ {
		key := n%frameRate == 0
		units, _ := video.Encode(synth.Shot{Frame: n, Key: key, Bytes: 1000})
		if sps, pps := video.ParameterSets(); key {
			units = append([][]byte{sps, pps}, units...)
		}
		if session := publisher.Session(); session != nil {
			session.WriteVideo(0, time.Now(), key, units)
		}
		time.Sleep(time.Second / frameRate)
	}
}

func (s *stockSender) Lost(err error) {
	refusal, refused := errors.AsType[*dial.RefusedError](err)
	s.live, s.toldFull = false, s.toldFull || refused && signal.Reason(refusal.Reason) == signal.Full
}

func (s *stockSender) Published(string)                 { s.live, s.sessions = true, s.sessions+1 }
func (s *stockSender) KeyframeRequested(mono.Time, int) {}
func (s *stockSender) NACKed(int)                       {}
func (s *stockSender) Sent(int)                         {}
