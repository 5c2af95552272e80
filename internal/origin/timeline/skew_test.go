package timeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	perGroup  = 100 // pictures
	troubleAt = 12 * time.Second
)

// layer is one encoder of a camera, with its faults.
type layer struct {
	base        uint32
	lag         time.Duration // from capture to sending
	first       int           // the picture that it begins with
	keyAt       int           // its keyframes' place in a group, after the first
	extraKey    int           // one more, as on request
	noReports   bool
	reportError time.Duration

	// From troubleAt on, it holds its frames back for stall and then sends three at a time; or makes none for pause.
	stall, pause time.Duration
	clockStops   bool
	leap         time.Duration // its timestamps leap by this then
	pausesAgain  time.Duration // so long after the first pause began

	next int
}

type placed struct {
	*media.Frame
	picture int
}

// shoot runs the layers for half a minute, over an uplink that holds everything back from troubleAt on. It returns each one's frames.
func shoot(random *rand.Rand, layers []layer, held time.Duration) (frames [media.MaxLayers][]placed) {
	pictures := map[*media.Frame]int{}
	line := New(func() media.Position { return start }, func(f *media.Frame) { frames[f.Track] = append(frames[f.Track], placed{f, pictures[f]}) })
	reportAt := random.IntN(50)
	var uplink []func(mono.Time)
	for clock := time.Duration(0); clock < 30*time.Second; clock += frameTime {
		for _, i := range random.Perm(len(layers)) {
			l, slot := &layers[i], media.TrackID(i)
			for sent := 0; sent < 3 && time.Duration(l.next)*frameTime+l.lag <= clock && (clock < troubleAt || clock >= troubleAt+l.stall); l.next++ {
				n, captured := l.next, time.Duration(l.next)*frameTime
				own := captured
				if captured >= troubleAt {
					if own += l.leap; l.clockStops {
						own -= l.pause
					}
				}
				if again := troubleAt + l.pausesAgain; l.pausesAgain > 0 && captured >= again {
					if own -= l.pause; captured < again+l.pause {
						continue
					}
				}
				if n < l.first || captured >= troubleAt && captured < troubleAt+l.pause {
					continue
				}
				sent++
				timestamp := l.base + uint32(media.Ticks(own))
				uplink = append(uplink, func(now mono.Time) {
					if !l.noReports && (n == l.first || n%50 == (reportAt+17*i)%50) {
						line.Report(now, slot, uint64((time.Hour+captured+l.reportError).Seconds()*(1<<32)), timestamp)
					}
					f := &media.Frame{Track: slot, Key: n == l.first || n == l.extraKey || n%perGroup == l.keyAt}
					pictures[f] = n
					line.Add(now, f, timestamp, now)
				})
			}
		}
		for i := 0; len(uplink) > 0 && i < 30 && (clock < troubleAt || clock >= troubleAt+held); i++ {
			uplink[0](mono.Start.Add(clock + time.Duration(i)*100*time.Microsecond))
			uplink = uplink[1:]
		}
		line.Tick(mono.Start.Add(clock + frameTime/2))
	}
	return frames
}

// wantNoStepBack takes every frame for a viewer's last, and every frame of another layer for a keyframe that it might go on with.
func wantNoStepBack(t *testing.T, frames [media.MaxLayers][]placed) {
	t.Helper()
	for from := range frames {
		for to, others := range frames {
			seen := 0
			for _, last := range frames[from] {
				for seen < len(others) && others[seen].picture <= last.picture {
					seen++
				}
				for _, key := range others[max(seen-perGroup, 0):seen] {
					if to != from && key.Position.After(last.Position+last.Slip+max(last.Skew, key.Skew)) {
						t.Fatalf("picture %d of layer %d passes for later than picture %d of layer %d, by %v; skews %v and %v, slip %v",
							key.picture, to, last.picture, from, (key.Position - last.Position).Duration(), key.Skew.Duration(), last.Skew.Duration(), last.Slip.Duration())
					}
				}
			}
		}
	}
}

func TestNoChangeOfLayerCanStepBack(t *testing.T) {
	upTo := func(random *rand.Rand, least, most time.Duration) time.Duration {
		return (least + time.Duration(random.Int64N(int64(most-least)))).Truncate(frameTime)
	}
	// Each fault gets the layers, and one of them. It returns for how long the uplink stalls.
	for name, c := range map[string]struct {
		heals bool
		fault func(r *rand.Rand, all []layer, one *layer) time.Duration
	}{
		"the uplink stalls": {true, func(r *rand.Rand, _ []layer, _ *layer) time.Duration {
			return upTo(r, 1900*time.Millisecond, 2200*time.Millisecond) << r.IntN(2)
		}},
		"a layer stalls": {true, func(r *rand.Rand, _ []layer, one *layer) time.Duration {
			one.stall = upTo(r, 100*time.Millisecond, 6*time.Second)
			return 0
		}},
		"a layer pauses with its clock stopped": {true, func(r *rand.Rand, _ []layer, one *layer) time.Duration {
			one.pause, one.clockStops = upTo(r, 80*time.Millisecond, 4*time.Second), true
			return 0
		}},
		"the same without reports, for under a second": {false, func(r *rand.Rand, all []layer, one *layer) time.Duration {
			for i := range all {
				all[i].noReports, all[i].lag = true, 0
			}
			one.pause, one.clockStops = upTo(r, 300*time.Millisecond, time.Second), true
			return 0
		}},
		"all pause, and some clocks stop": {true, func(r *rand.Rand, all []layer, _ *layer) time.Duration {
			pause := upTo(r, time.Second, 4*time.Second)
			for i := range all {
				all[i].pause, all[i].clockStops, all[i].lag = pause, r.IntN(3) > 0, 0
			}
			return 0
		}},
		"a layer's timestamps leap": {true, func(r *rand.Rand, _ []layer, one *layer) time.Duration {
			one.leap = upTo(r, 100*time.Millisecond, 2*time.Second) * time.Duration(1-2*r.IntN(2))
			return 0
		}},
		"layers count from one number, and begin apart": {true, func(r *rand.Rand, all []layer, _ *layer) time.Duration {
			for i := range all {
				all[i].first = i * (15 + r.IntN(10))
				all[i].base = -uint32(media.Ticks(time.Duration(all[i].first) * frameTime))
			}
			return 0
		}},
		"the same without reports": {false, func(r *rand.Rand, all []layer, _ *layer) time.Duration {
			for i := range all {
				all[i].first, all[i].noReports, all[i].lag = i*(3+r.IntN(12)), true, 0
				all[i].base = -uint32(media.Ticks(time.Duration(all[i].first) * frameTime))
			}
			return 0
		}},
		"wrong reports hide a late layer, whose keyframes are staggered": {false, func(r *rand.Rand, _ []layer, one *layer) time.Duration {
			one.reportError = upTo(r, 60*time.Millisecond, 700*time.Millisecond)
			one.lag, one.keyAt = one.reportError, r.IntN(30)
			return 0
		}},
		"wrong reports put a periodic keyframe on a requested one": {false, func(r *rand.Rand, all []layer, one *layer) time.Duration {
			one.reportError = upTo(r, 100*time.Millisecond, 700*time.Millisecond)
			for i := range all {
				all[i].lag, all[i].extraKey = all[i].reportError, 5*perGroup+int(one.reportError/frameTime)
			}
			return 0
		}},
		"a late layer has no reports": {false, func(r *rand.Rand, _ []layer, one *layer) time.Duration {
			one.lag, one.noReports = upTo(r, 300*time.Millisecond, time.Second), true
			return 0
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
				random := rand.New(rand.NewPCG(seed, 3))
				layers, shared := make([]layer, media.MaxLayers), random.Uint32()
				for i := range layers {
					if layers[i] = (layer{base: shared, lag: time.Duration(i*random.IntN(6)) * frameTime}); seed%3 > 0 {
						layers[i].base = random.Uint32()
					}
				}
				held := c.fault(random, layers, &layers[random.IntN(len(layers))])
				if layers[0].reportError+layers[1].reportError+layers[2].reportError != 0 || layers[0].noReports != layers[1].noReports || layers[1].noReports != layers[2].noReports {
					for i := range layers {
						layers[i].base = random.Uint32()
					}
				}
				frames := shoot(random, layers, held)
				t.Logf("seed %d: %+v", seed, layers)
				wantNoStepBack(t, frames)
				for _, own := range frames {
					if last := own[len(own)-1]; c.heals && last.Skew+last.Slip > guessedSkew {
						t.Fatalf("layer %d is left with a skew of %v", last.Track, (last.Skew + last.Slip).Duration())
					}
				}
			}
		})
	}
}

// The layer's reports hide its lateness, and its keyframes lie where those of a staggered layer that is in step might.
func TestALateLayerThatLeavesNoClueCannotStepBack(t *testing.T) {
	for _, lag := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 1800 * time.Millisecond, signal.DefaultTrail, 4 * time.Second, 9 * time.Second} {
		for _, noReports := range []bool{false, true} {
			layers := []layer{{}, {base: 1 << 30, lag: lag, reportError: lag, noReports: noReports, first: 130, keyAt: 30}}
			wantNoStepBack(t, shoot(rand.New(rand.NewPCG(1, 1)), layers, 0))
		}
	}
}

// The lead's report comes between another layer's frame and its own of that picture.
func TestALeapOfTheLeadIsAllowedForWheneverItsReportComes(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		layers := []layer{{leap: 880 * time.Millisecond}, {base: 1 << 30}}
		wantNoStepBack(t, shoot(rand.New(rand.NewPCG(seed, 4)), layers, 0))
	}
}

// The layer that has stood still may be the one that the others are aligned to.
func TestALayerWhoseClockStoodStillIsPutRightAndNoOtherIsMoved(t *testing.T) {
	for stopping := range media.TrackID(2) {
		layers := []layer{{}, {base: 1 << 28, lag: frameTime}, {base: 1 << 30, lag: frameTime}}
		layers[stopping].pause, layers[stopping].clockStops = 2600*time.Millisecond, true
		frames := shoot(rand.New(rand.NewPCG(1, 1)), layers, 0)
		wantNoStepBack(t, frames)
		for _, f := range slices.Concat(frames[:]...) {
			captured := time.Duration(f.picture) * frameTime
			off := abs(f.Position - start - media.Ticks(captured))
			if f.Track != stopping && max(off, f.Skew) > nearByArrival || captured > troubleAt+6*time.Second && max(off, f.Slip) > guessedSkew {
				t.Fatalf("layer %d stood still: at %v layer %d is %v off, with a skew of %v and a slip of %v", stopping, captured, f.Track, off.Duration(), f.Skew.Duration(), f.Slip.Duration())
			}
		}
	}
}

func TestOneLayersFaultLeavesNoDoubtBetweenTheOthers(t *testing.T) {
	for name, top := range map[string]layer{
		"it begins later":          {first: 45, keyAt: 45},
		"its reports are a bit on": {reportError: time.Second},
		"its reports are far on":   {reportError: 3 * time.Second},
		"its reports are far back": {reportError: -8 * time.Second},
		"its clock stands still":   {pause: 2600 * time.Millisecond, clockStops: true},
	} {
		top.base, top.lag = 1<<30, frameTime
		frames := shoot(rand.New(rand.NewPCG(1, 1)), []layer{{}, {}, top}, 0)
		wantNoStepBack(t, frames)
		for _, f := range frames[0][perGroup:] {
			if f.Skew > guessedSkew {
				t.Errorf("%s: picture %d of the lowest layer has a skew of %v", name, f.picture, f.Skew.Duration())
				break
			}
		}
		if last := frames[2][len(frames[2])-1]; top.reportError.Abs() > plausible.Duration() && last.Skew+last.Slip > guessedSkew {
			t.Errorf("%s: they outweigh arrival and keyframes, by %v", name, (last.Skew + last.Slip).Duration())
		}
	}
}

func TestALayerThatPausesTwiceWithItsClockStoppedCannotStepBack(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 4))
			paused := layer{base: random.Uint32(), clockStops: true, pause: time.Duration(10+random.IntN(80)) * frameTime}
			paused.pausesAgain = 2*time.Second + time.Duration(random.IntN(600))*frameTime
			t.Logf("%+v", paused)
			wantNoStepBack(t, shoot(random, []layer{{}, {base: 1 << 30}, paused}, 0))
		})
	}
}
