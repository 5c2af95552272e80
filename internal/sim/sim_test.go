package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// schedule is a kind of run, whose sizes and times are drawn from the seed.
type schedule struct {
	play  func(*world)
	seeds int // how many the full run tries
}

// large reports whether one seed takes seconds, which is why the full run tries so few.
func (s schedule) large() bool { return s.seeds <= 20 }

var schedules = map[string]schedule{
	"machines":             {machines, 1},
	"calm":                 {calm(processor, statedBits, seats), 150},
	"fill":                 {fill, 100},
	"swell-processor":      {swell(processor), 150},
	"calm-learnt":          {calm(bits, packets), 6},
	"swell-bits":           {swell(bits), 4},
	"swell-packets":        {swell(packets), 4},
	"surge-processor":      {surge(processor, 2, 2, 10), 30},
	"surge-bits":           {surge(bits, 2), 4},
	"surge-packets":        {surge(packets, 2), 4},
	"surge-stated-bits":    {surge(statedBits, 2, 2, 10), 70},
	"surge-seats":          {surge(seats, 2, 2, 10), 70},
	"handshake-rush":       {handshakeRush, 6},
	"newcomer-rush":        {newcomerRush(2), 2},
	"newcomer-flood":       {newcomerRush(6), 1},
	"mover-rush":           {moverRush, 2},
	"squeeze-processor":    {squeeze(processor), 150},
	"bitrate-rises":        {bitrateRises, 30},
	"silent-sessions":      {silentSessions, 330},
	"edge-fails":           {edgeFails, 230},
	"all-edges-killed":     {allEdgesKilled, 110},
	"hiccup":               {hiccup, 250},
	"even-out":             {evenOut(processor, statedBits), 70},
	"tree-fails":           {treeFails, 280},
	"medley":               {medley, 170},
	"collapse-kill-one":    {collapseKillOne, 1},
	"collapse-surge":       {collapseSurge, 1},
	"collapse-crowd":       {collapseCrowd, 2},
	"collapse-https":       {collapseHTTPS, 1},
	"drain-with-sound":     {drainWithSound, 40},
	"spread":               {spread, 1},
	"cold-rush":            {coldRush, 2},
	"even-out-learnt":      {evenOut(bits, packets), 4},
	"collapse-steady":      {collapseSteady, 1},
	"collapse-goodbyes":    {collapseGoodbyes, 3},
	"tight-kickoff":        {tightKickoff, 4},
	"kickoff":              {kickoff, 12},
	"catch-up-together":    {catchUpTogether, 20},
	"collapse-stated-rate": {collapseStatedRate, 3},
	"token-bucket":         {tokenBucket, 6},

	"door-wakes":             {doorWakes, 20},
	"deaf-when-nearly-empty": {deafWhenNearlyEmpty, 20},
	"move-while-catching-up": {moveWhileCatchingUp, 20},

	// The fleet still fails some seeds of these, so CI runs them as known issues.
	"collapse-requests": {collapseRequests, 0},
	"collapse-movers":   {collapseMovers, 0},
	"narrows-briefly":   {narrowsBriefly, 0},
	"sudden-kickoff":    {suddenKickoff, 0},
	"long-token-bucket": {longTokenBucket, 0},
	"cold-flood":        {coldFlood, 0},
	"cold-movers":       {coldMovers, 0},
	"flood-bits":        {surge(bits, 10), 0},
	"flood-packets":     {surge(packets, 10), 0},
	"squeeze-bits":      {squeeze(bits), 0},
}

func TestASeedGivesTheSameRunEveryTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		first, _ := run(t, "medley", seed+1, true)
		if second, _ := run(t, "medley", seed+1, true); first != second || !strings.Contains(first, "present") {
			t.Errorf("seed %d ran as\n%s\nand then as\n%s", seed+1, first, second)
		}
	}
}

func TestSchedules(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(schedules)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, count := *firstSeed, cmp.Or(*seeds, testkit.Seeds(schedules[name].seeds))
			if *seeds == 0 && *oneSeed == 0 && schedules[name].large() {
				testkit.Slow(t)
			}
			if *oneSeed != 0 {
				first, count = *oneSeed, 1
			}
			for seed := first; seed < first+uint64(count); seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					output, ok := run(t, name, seed, *oneSeed != 0)
					if standing, has := standingFailures[name]; has && output != "" {
						ok = ok || besides(output, standing) == ""
					}
					if !ok {
						t.Error(output)
					} else if *oneSeed != 0 {
						t.Log(output)
					}
				})
			}
		})
	}
}
