package clock

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
)

const (
	second, ms = time.Second, time.Millisecond
	video      = 0
	audio      = 1
	// event is when the trouble begins.
	event = 10 * second
)

var steps = [2]time.Duration{video: 40 * ms, audio: 20 * ms}

// sending is one packet as the encoder makes it, and as it comes out.
type sending struct {
	track                    int
	captured, arrival, stamp time.Duration
	omitted, passed          bool
	out, passedAt            time.Duration
}

// outcome is what has become of a feed's packets, in the order of their arrival.
type outcome struct {
	packets []*sending
	dropped int
	err     error
}

func play(length time.Duration, tracks int, edit func(*sending)) (o outcome) {
	c := Clock{Dropped: func() { o.dropped++ }, Corrected: func(feed.Track, time.Duration) {}}
	c.SetTracks([]feed.Track{{ID: video, Video: true}, {ID: audio}})
	for track, step := range steps[:tracks] {
		for at := time.Duration(0); at < length; at += step {
			s := &sending{track: track, captured: at, arrival: at, stamp: time.Hour + at}
			if edit(s); !s.omitted {
				o.packets = append(o.packets, s)
			}
		}
	}
	slices.SortStableFunc(o.packets, func(a, b *sending) int {
		return cmp.Or(cmp.Compare(a.arrival, b.arrival), cmp.Compare(a.captured, b.captured))
	})
	numbers := make([]byte, len(o.packets)) // the capacity of a packet's data says which it is
	for i, s := range o.packets {
		var ready []feed.Packet
		ready, o.err = c.Add(s.arrival-o.packets[0].arrival, feed.Packet{Track: s.track, PTS: s.stamp, DTS: s.stamp, Data: numbers[:0:i]})
		for _, packet := range ready {
			sent := o.packets[cap(packet.Data)]
			sent.passed, sent.out, sent.passedAt = true, packet.PTS, s.arrival
		}
		if o.err != nil {
			o.packets = o.packets[:i+1]
			break
		}
	}
	return o
}

// wantFlawless checks that nothing was lost or held for long, that pictures never go back, and that from a time on the tracks are in step.
// It also checks that the clock has then kept to real time within a second.
func (o outcome) wantFlawless(t *testing.T, name string, from, tolerance time.Duration) {
	t.Helper()
	if o.err != nil || o.dropped > 0 {
		t.Errorf("%s: %d packets were dropped, and the end was %v", name, o.dropped, o.err)
		return
	}
	var shifts []time.Duration
	shown := -time.Hour
	for _, s := range o.packets {
		if !s.passed || s.passedAt-s.arrival > settleTime+jitter || s.track == video && s.out <= shown {
			t.Errorf("%s: after a picture at %v, there is %+v", name, shown, *s)
			return
		}
		if s.track == video {
			shown = s.out
		}
		if s.captured >= from {
			shifts = append(shifts, s.out-s.captured)
		}
	}
	if least, most := slices.Min(shifts), slices.Max(shifts); most-least > tolerance || most.Abs() > second {
		t.Errorf("%s: packets are stamped from %v to %v after their capture", name, least, most)
	}
}

// network returns an edit that delays packets a little, as a muxer and a path do.
func network(seed uint64) func(*sending) {
	random := rand.New(rand.NewPCG(seed, 0))
	lead := [2]time.Duration{}
	lead[seed%2] = time.Duration(random.IntN(400)) * ms
	var latest [2]time.Duration
	return func(s *sending) {
		s.arrival = max(latest[s.track], s.arrival+lead[s.track]+time.Duration(random.IntN(30))*ms)
		latest[s.track] = s.arrival
	}
}

var whichTracks = map[string][2]time.Duration{"both tracks": {1, 1}, "the video": {1, 0}, "the audio": {0, 1}}

func TestJumpsAndStraysCostNothing(t *testing.T) {
	for seed := range testkit.Seeds[uint64](200) {
		for which, hit := range whichTracks {
			for _, size := range []time.Duration{300 * ms, 700 * ms, 1500 * ms, 3 * second, 70 * second, 1 << 32 * ms} {
				for _, by := range []time.Duration{size, -size} {
					for _, lasts := range []time.Duration{ms, 100 * ms, 2 * second, time.Hour} {
						delay := network(seed)
						o := play(2*event, 2, func(s *sending) {
							if delay(s); s.captured >= event && s.captured < event+lasts {
								s.stamp += by * hit[s.track]
							}
						})
						o.wantFlawless(t, fmt.Sprintf("seed %d, %s by %v for %v", seed, which, by, lasts), 0, 0)
					}
				}
			}
		}
	}
}

// A jump that is plain to a track with short packets can be within the length of another's.
func TestTracksStayInStepThroughAJumpOfAnySize(t *testing.T) {
	for name, shape := range map[string]func(*sending){
		"short packets":       func(*sending) {},
		"5 pictures a second": func(s *sending) { s.omitted = s.track == video && s.captured%(200*ms) != 0 },
		"slides": func(s *sending) {
			s.omitted = s.track == video && s.captured%(3*second) != 0 && s.captured%(3*second) != 1200*ms
		},
		"audio as ffmpeg packs it": func(s *sending) {
			if at := s.captured % (700 * ms); s.track == audio {
				s.omitted, s.arrival = at != 0 && at != 340*ms, s.arrival+340*ms+at/17
			}
		},
	} {
		for seed := range testkit.Seeds[uint64](10) {
			for by := -3 * second; by <= 3*second; by += 10 * ms {
				delay := network(seed)
				o := play(2*event, 2, func(s *sending) {
					shape(s)
					if delay(s); s.captured >= event {
						s.stamp += by
					}
				})
				last := o.packets[len(o.packets)-1]
				for _, s := range o.packets {
					if apart := s.out - s.captured - (last.out - last.captured); !s.passed || s.captured >= event+5*second && apart != 0 {
						t.Fatalf("seed %d, %s, by %v: %+v is lost, or %v out of step", seed, name, by, *s, apart)
					}
				}
			}
		}
	}
}

func TestJumpsDoNotAddUp(t *testing.T) {
	for _, by := range []time.Duration{-1500 * ms, 400 * ms, 1500 * ms} {
		play(5*time.Minute, 2, func(s *sending) { s.stamp += s.captured / (2 * second) * by }).wantFlawless(t, by.String(), 0, 0)
	}
}

// The new source's audio is 13 ms off the old one's grid. The tracks must have the new source's relation, and not merely each go on.
func TestTracksThatJumpTogetherKeepTheirRelation(t *testing.T) {
	play(2*event, 2, func(s *sending) {
		if s.captured >= event {
			s.captured += time.Duration(s.track) * 13 * ms
			s.stamp = s.captured
		}
	}).wantFlawless(t, "a splice", event+second, 0)
}

func TestATrackWhoseClockStopsWithItReturnsInStep(t *testing.T) {
	for seed := range testkit.Seeds[uint64](200) {
		for _, track := range []int{video, audio} {
			for _, pause := range []time.Duration{400 * ms, second, 3 * second, time.Minute} {
				for _, pauses := range []time.Duration{1, 5} {
					delay, period := network(seed), pause+second
					o := play(event+pauses*period+event, 2, func(s *sending) {
						if delay(s); s.track == track && s.captured >= event {
							begun := (s.captured-event)/period + 1
							s.omitted, s.stamp = begun <= pauses && (s.captured-event)%period < pause, s.stamp-min(begun, pauses)*pause
						}
					})
					o.wantFlawless(t, fmt.Sprintf("seed %d, track %d, %d x %v", seed, track, pauses, pause), event+pauses*period, 45*ms)
				}
			}
		}
	}
}

func TestTimestampsThatStandStillCostNothing(t *testing.T) {
	for which, hit := range whichTracks {
		for _, catchesUp := range []bool{false, true} {
			play(2*event, 2, func(s *sending) {
				if stood := min(s.captured-event, 3*second); stood > 0 && (!catchesUp || stood < 3*second) {
					s.stamp -= stood * hit[s.track]
				}
			}).wantFlawless(t, fmt.Sprint(which, catchesUp), event+4*second, 45*ms)
		}
	}
}

func TestATrackThatBeginsLateIsInStep(t *testing.T) {
	for _, track := range []int{video, audio} {
		for _, origin := range []time.Duration{0, event, time.Hour + event} {
			play(2*event, 2, func(s *sending) {
				if s.track == track {
					s.omitted, s.stamp = s.captured < event, s.stamp-origin
				}
			}).wantFlawless(t, fmt.Sprint(track, origin), 0, 0)
		}
	}
}

func TestTrueTimestampsAreLeftAlone(t *testing.T) {
	during := func(s *sending, track int, length time.Duration) bool {
		return s.track == track && s.captured >= event && s.captured < event+length
	}
	for name, edit := range map[string]func(*sending){
		"a pause of the audio": func(s *sending) { s.omitted = during(s, audio, 3*second) },
		"slides":               func(s *sending) { s.omitted = during(s, video, event) && s.captured%(3*second) != 0 },
		"audio in bursts": func(s *sending) {
			if during(s, audio, time.Hour) {
				s.arrival = s.arrival.Truncate(second) + second
			}
		},
		"audio in longer packets": func(s *sending) {
			if during(s, audio, time.Hour) {
				s.omitted, s.arrival = (s.captured-event)%(600*ms) != 0, s.arrival+600*ms
			}
		},
		"a video encoder that slows down": func(s *sending) {
			if during(s, video, time.Hour) {
				s.arrival += min((s.captured-event)/4, second)
			}
		},
		"a stall, with dropped pictures": func(s *sending) {
			if s.captured >= event {
				s.omitted, s.arrival = during(s, video, second), max(s.arrival, event+1500*ms)
			}
		},
		"a route that gets longer": func(s *sending) { s.arrival += min(s.captured/event, 1) * second },
		"an opening backlog, with dropped pictures": func(s *sending) {
			s.omitted, s.arrival = s.track == video && s.captured > second && s.captured < 4*second, max(s.arrival, 5*second)
		},
	} {
		play(3*event, 2, edit).wantFlawless(t, name, 0, 0)
	}
}

func TestVideoThatCatchesUpAfterAllIsBackInStep(t *testing.T) {
	play(3*event, 2, func(s *sending) {
		if s.track == video && s.captured >= event {
			s.arrival = max(s.arrival, event+600*ms+(s.captured-event)*9/10)
		}
	}).wantFlawless(t, "a hiccup", 2*event, jitter)
}

func TestAFeedThatHasStoodStillIsOnTimeAgain(t *testing.T) {
	if testkit.ExpectFailure(t, "it stays 3s late") {
		return
	}
	o := play(3*event, 2, func(s *sending) { s.arrival += min(s.captured/event, 1) * 3 * second })
	if last := o.packets[len(o.packets)-1]; last.passedAt-last.out > maxSkew {
		t.Errorf("it stays %v late", last.passedAt-last.out)
	}
}

func TestPace(t *testing.T) {
	// held is the delay of frames that are held up at the event, and then arrive at a multiple of real time.
	held := func(stall time.Duration, speed float64) func(*sending) {
		return func(s *sending) {
			if s.captured >= event {
				s.arrival = max(s.arrival, event+stall+time.Duration(float64(s.captured-event)/speed))
			}
		}
	}
	for name, c := range map[string]struct {
		edit    func(*sending)
		length  time.Duration
		dropped time.Duration
		err     error
	}{
		"a slow clock":                  {edit: func(s *sending) { s.stamp -= s.captured / 1000 }, length: 6 * time.Hour},
		"a fast clock":                  {edit: func(s *sending) { s.stamp += s.captured / 1000 }, length: 6 * time.Hour},
		"an opening backlog":            {edit: func(s *sending) { s.arrival = max(s.arrival, 8*second) }},
		"bursts of a second":            {edit: func(s *sending) { s.arrival = s.arrival.Truncate(second) }},
		"a short stall":                 {edit: held(1900*ms, 1.01)},
		"a long stall":                  {edit: held(4*second, 2), dropped: 4 * second},
		"an encoder that has stopped":   {edit: held(4*second, 1)},
		"a paused ffmpeg":               {edit: held(3*second, 1.05)},
		"a slow encoder":                {edit: held(0, 0.9), dropped: 3 * second, err: ErrTooSlow},
		"a stall, and then a slow link": {edit: held(3*second, 0.7), dropped: 2 * second, err: ErrTooSlow},
		"a queue that stays": {dropped: 2 * second, err: ErrTooSlow, edit: func(s *sending) {
			s.arrival += min(max(s.captured-event, 0)/2, 3*second)
		}},
		"a file at full speed": {edit: func(s *sending) { s.arrival /= 5 }, err: ErrTooFast},
		"slides at full speed": {edit: func(s *sending) { s.omitted, s.arrival = s.captured%second != 0, s.arrival/5 }, err: ErrTooFast},
	} {
		for tracks := 1; tracks <= 2; tracks++ {
			o := play(cmp.Or(c.length, 5*time.Minute), tracks, c.edit)
			var dropped time.Duration
			for _, s := range o.packets {
				if s.track == video && !s.passed {
					dropped += steps[video]
				}
			}
			if dropped.Round(second) != c.dropped || c.dropped == 0 && dropped > 0 || !errors.Is(o.err, c.err) {
				t.Errorf("%s, with %d tracks: %v was dropped, and the end was %v", name, tracks, dropped, o.err)
			}
		}
	}
}
