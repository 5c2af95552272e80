//go:build e2e && linux

package migration

import (
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/status"
)

// phase is a signal to an edge, and the longest gaps that any client may have in the time after it.
type phase struct {
	name         string
	edge         int
	signal       syscall.Signal
	lasts        time.Duration
	video, audio time.Duration
	replace      bool // the edge then gets a new process, and the phase lasts until that is ready
}

// These are the promised gaps, with an allowance for a busy machine and for GStreamer's jitter buffer, which waits 200 ms at a jump.
const (
	allowance   = 500 * time.Millisecond
	failedVideo = 2600*time.Millisecond + allowance // the encoder's group is 2 s
	failedAudio = 500*time.Millisecond + allowance
	planned     = 250*time.Millisecond + allowance
	pauseWait   = 430 * time.Millisecond // backups wait so much longer for a process that only stands still
)

// A client that has not really followed a migration may play on at first, and fails after about 30 s.
func TestStockClientsPlayOnThroughAKillAndADrain(t *testing.T) {
	play(t, setting{},
		phase{"kill", 0, syscall.SIGKILL, 40 * time.Second, failedVideo, failedAudio, false},
		phase{"drain", 1, syscall.SIGTERM, 10 * time.Second, planned, planned, false})
}

func TestStockClientsPlayOnThroughAPauseAndAKill(t *testing.T) {
	play(t, setting{},
		phase{"pause", 0, syscall.SIGSTOP, 4 * time.Second, failedVideo, failedAudio + pauseWait, false},
		phase{"wake", 0, syscall.SIGCONT, 6 * time.Second, planned, planned, false},
		phase{"kill", 1, syscall.SIGKILL, 40 * time.Second, failedVideo, failedAudio, false})
}

// The third edge is the last that the clients would select. While it restarts, the second serves them without their feedback.
func TestStockClientsPlayOnThroughARollingRestart(t *testing.T) {
	play(t, setting{},
		phase{"first restart", 0, syscall.SIGTERM, 4 * time.Second, planned, planned, true},
		phase{"second restart", 1, syscall.SIGTERM, 4 * time.Second, planned, planned, true},
		phase{"third restart", 2, syscall.SIGTERM, 6 * time.Second, planned, planned, true},
		phase{"return", 2, 0, 8 * time.Second, planned, planned, false},
		phase{"crash", 2, syscall.SIGKILL, time.Second, failedVideo, failedAudio, true},
		phase{"second return", 2, 0, 40 * time.Second, failedVideo, planned, false})
}

func TestStockClientsMigrateOverIPv6AndAfterAnICERestart(t *testing.T) {
	play(t, setting{ipv6: true, restartICE: true}, phase{"kill", 0, syscall.SIGKILL, 40 * time.Second, failedVideo, failedAudio, false})
}

// Pion follows a numbered nomination to a lower edge, so it does not need the third edge back.
func TestPionPlaysOnAfterItsHighestEdgeHasDied(t *testing.T) {
	play(t, setting{only: "Pion"},
		phase{"first restart", 0, syscall.SIGTERM, 3 * time.Second, planned, planned, true},
		phase{"second restart", 1, syscall.SIGTERM, 3 * time.Second, planned, planned, true},
		phase{"calm", 2, 0, 3 * time.Second, planned, planned, false},
		phase{"kill", 2, syscall.SIGKILL, 40 * time.Second, failedVideo, failedAudio, false})
}

// setting is how a test differs from the usual.
type setting struct {
	ipv6       bool // the edges have only that for media
	restartICE bool
	only       string // the one client that watches
}

func play(t *testing.T, s setting, phases ...phase) {
	t.Parallel()
	if !testkit.OwnNetwork(t, symmetricNAT) {
		return
	}
	f, records, names := startFleet(t, s.ipv6), map[string]*record{}, slices.Sorted(maps.Keys(clients))
	if s.only != "" {
		names = []string{s.only}
	}
	for _, name := range names {
		records[name] = &record{events: map[string][]time.Time{}, restartsICE: s.restartICE}
		clients[name](t, door+"/whep/cup/game?edge=edge-1", records[name])
		testkit.Eventually(t, patience, name+" plays", func() bool { return len(records[name].times("video")) > 10 })
		t.Logf("%-14s connected in %v", name, records[name].times("connected")[0].Sub(records[name].times("answered")[0]).Round(time.Millisecond))
	}
	covered := func(view status.Fleet) bool { return view.Totals.Covered+view.Totals.CoveredInInterim == len(names) }
	f.await(t, "every session is covered", covered)
	time.Sleep(3 * time.Second)

	times := []time.Time{time.Now()}
	for _, p := range phases {
		if p.replace && p.signal == syscall.SIGKILL {
			f.await(t, "every session is covered again", covered)
		}
		if err := f.edges[p.edge].Process.Signal(p.signal); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(p.lasts); p.replace {
			f.replace(t, p.edge)
		}
		times = append(times, time.Now())
	}
	time.Sleep(time.Second) // for the browsers' last reports
	badStates := []string{"failed", "closed"}
	if !slices.ContainsFunc(phases, func(p phase) bool { return p.replace }) {
		badStates = append(badStates, "disconnected") // Firefox and Pion say that while their selected edge is away, and play on
	}
	for _, name := range names {
		for i, p := range phases {
			video, audio := records[name].longestGap("video", times[i], times[i+1]), records[name].longestGap("audio", times[i], times[i+1])
			if t.Logf("%-14s %-5s video %v, audio %v", name, p.name, video, audio); video > p.video || audio > p.audio {
				t.Errorf("%s: the longest gaps after the %s are over %v and %v", name, p.name, p.video, p.audio)
				if len(records[name].times("packets")) > 0 {
					t.Log(records[name].explain(times[i], times[i+1]))
				}
			}
		}
		for _, state := range badStates {
			if at := records[name].times(state); len(at) > 0 {
				t.Errorf("%s was %s after %v", name, state, at[0].Sub(times[0]))
			}
		}
	}
}
