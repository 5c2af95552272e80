package sim

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// knownIssue is a way in which some seeds of a schedule fail. Any change to the fleet moves a failure to other seeds,
// so it is looked for in a range of them. Give a rare one a schedule that provokes it.
type knownIssue struct {
	schedule     string
	reason       string
	first, seeds uint64
}

// knownIssues are those of docs/known-issues.md.
var knownIssues = map[string]knownIssue{
	"requests-fill-the-path":          {"collapse-requests", `a gap over 3s`, 1, 3},
	"movers-overflow-the-path":        {"collapse-movers", `a gap over 1s`, 1, 100},
	"movers-overfill-an-unknown-path": {"cold-movers", `and then sent away`, 1, 5},
	"a-brief-narrowing-darkens-a-few": {"narrows-briefly", `P4: neither a picture|P5 or P6: a long gap`, 1, 10},
	"a-limit-outlasts-its-cause":      {"narrows-briefly", `P4: told "measuring"`, 1, 10},
	"a-sudden-kickoff-is-refused":     {"sudden-kickoff", `P4: told "measuring"`, 1, 20},
	"a-shaped-path-overflows-again":   {"long-token-bucket", `still seated and sent away`, 1, 10},
	"a-flood-at-an-empty-edge":        {"cold-flood", `P4: neither a picture|P5 or P6: a long gap`, 1, 40},
	"a-flood-is-not-always-carried":   {"flood-packets", `P5 or P6: a long gap|refused with room to spare|frames delivered fell`, 281, 1500},
	"a-flood-is-refused-early":        {"flood-bits", `refused with room to spare`, 10, 50},
}

const (
	longGap        = `P5 or P6: a long gap`
	lateStart      = `P4: neither a picture nor a reason`
	lateRestart    = lateStart + ` in 3 s of asking again`
	lateFirstStart = lateStart + ` in 3 s:`
	refusedMove    = `P5: refused in a failover`
)

// provoke adds a known issue with a schedule of its own, which shows it within so many seeds.
func provoke(name string, play func(*world), reason string, seeds uint64, effects ...string) {
	schedules[name], knownIssues[name] = schedule{play, 0}, knownIssue{name, reason, 1, seeds}
	if len(effects) > 0 {
		sideEffects[name] = strings.Join(effects, "|")
	}
}

// sideEffects are the other failures that a schedule's known issues bring with them. It may have no further ones.
// A schedule that only seldom meets an issue, which another provokes, has that issue's failures here too.
var sideEffects = map[string]string{
	"a-deep-queue-keeps-collapsing":       longGap + `|told "measuring"`,
	"a-passive-client-connects-too-soon":  lateStart,
	"a-sender-restarts-as-an-edge-dies":   longGap,
	"a-stuttering-edge-holds-its-joiners": lateStart + `|neither video nor word`,
	"backup-fails-in-its-takeover":        longGap,
	"cold-movers":                         longGap + "|" + refusedMove + `|told "(measuring|busy)"`,
	"collapse-movers":                     longGap + "|" + refusedMove + "|" + lateStart,
	"collapse-requests":                   longGap + "|" + lateStart,
	"edges-fail-in-pairs":                 longGap,
	"no-majority-no-keyframe":             longGap,
	"a-drain-skips-the-default-trail":     longGap,
	"a-takeover-skips-the-default-trail":  longGap,
	"halved-link-short-queue":             longGap + `|lost a frame on a wide link`,
	"narrows-shallow":                     longGap + `|a gap over 1s`,
	"narrows-briefly":                     `still refused 10 s after`,
	"squeeze-bits":                        refusedMove + `|neither a picture nor a reason|a gap over 3s`,
	"sudden-kickoff":                      `told "busy"`,
	"zones-farthest-is-lost":              longGap + "|" + lateStart,
}

// standingFailures are known issues that a schedule shows in some of the seeds that must pass. Every other check must hold in them.
var standingFailures = map[string]string{
	"zones-full-at-home": lateFirstStart,
	"edge-fails":         refusedMove + ` as "measuring"`,
	"medley":             refusedMove + ` as "measuring"`,
	"selective-medley":   refusedMove + ` as "measuring"`,
}

func TestKnownIssues(t *testing.T) {
	testkit.Slow(t)
	for _, name := range slices.Sorted(maps.Keys(knownIssues)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			issue := knownIssues[name]
			if testkit.ExpectFailure(t, `seed \d+: .*(`+issue.reason+`)`) {
				return
			}
			shows := regexp.MustCompile(`.*(` + issue.reason + `).*`)
			// Most are found at once. The others get more cores the longer they take.
			for first, end := issue.first, issue.first+issue.seeds; first < end && !t.Failed(); {
				batch := min(first-issue.first+1, uint64(runtime.GOMAXPROCS(0)), end-first)
				var runs sync.WaitGroup
				for seed := first; seed < first+batch; seed++ {
					runs.Go(func() {
						if output, _ := run(t, issue.schedule, seed, false); shows.MatchString(output) {
							t.Errorf("%s, seed %d: %s", issue.schedule, seed, shows.FindString(output))
						}
					})
				}
				runs.Wait()
				first += batch
			}
		})
	}
}

func TestEveryScheduleHasSeedsOrAKnownIssue(t *testing.T) {
	issues := slices.Collect(maps.Values(knownIssues))
	for name, s := range schedules {
		if s.seeds == 0 && sideEffects[name] == "" && !slices.ContainsFunc(issues, func(issue knownIssue) bool { return issue.schedule == name }) {
			t.Errorf("CI never runs %s", name)
		}
	}
}

// A schedule that runs only for its known issues must fail in no other way.
func TestKnownIssuesHideNoOtherFailure(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	reasons := map[string][]string{}
	for _, issue := range knownIssues {
		if schedules[issue.schedule].seeds == 0 {
			reasons[issue.schedule] = append(reasons[issue.schedule], issue.reason)
		}
	}
	for schedule, effects := range sideEffects {
		if s, ok := schedules[schedule]; ok && s.seeds == 0 {
			reasons[schedule] = append(reasons[schedule], effects)
		}
	}
	for schedule, known := range reasons {
		for seed := range uint64(cmp.Or(*seeds, 3)) {
			t.Run(fmt.Sprint(schedule, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				if output, _ := run(t, schedule, seed+1, false); besides(output, known...) != "" {
					t.Error(besides(output, known...))
				}
			})
		}
	}
}

// besides returns the failures of a run that match none of the reasons.
func besides(output string, reasons ...string) string {
	return regexp.MustCompile(`(?m)^.*(`+strings.Join(reasons, "|")+`).*\n`).ReplaceAllString(output, "")
}

// runSeeds returns the outputs of a schedule's first seeds, which it runs in parallel.
func runSeeds(t *testing.T, schedule string, seeds int) []string {
	outputs := make([]string, seeds)
	t.Run(schedule, func(t *testing.T) {
		for i := range outputs {
			t.Run(fmt.Sprint(i+1), func(t *testing.T) {
				t.Parallel()
				outputs[i], _ = run(t, schedule, uint64(i+1), false)
			})
		}
	})
	return outputs
}

// Its known issue is that the edge takes a few seconds to find the room.
// Its known issue must stay as rare as it is: about one seed in 36 takes longer.
func TestRoomIsBack10SecondsAfterAPathHasWidened(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const seeds, tolerated = 48, 3
	var late []int
	for seed, output := range runSeeds(t, "narrows-briefly", seeds) {
		if strings.Contains(output, "panic") || strings.Contains(output, `told "full"`) {
			t.Errorf("seed %d: %s", seed+1, output)
		} else if strings.Contains(output, "still refused") {
			late = append(late, seed+1)
		}
	}
	if len(late) > tolerated {
		t.Errorf("the seeds %v of %d still refuse", late, seeds)
	}
}

// Their known issues must stay rare.
func TestMostSeedsOfACrowdAtAPathThatIsNotMeasuredKeepMostPictures(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	many := regexp.MustCompile(`(?m)^(panic.*|.*: (\d{3,}|[3-9]\d) of \d+.*)`) // 30 viewers or more
	for _, schedule := range []string{"cold-flood", "collapse-stated-rate"} {
		const seeds, tolerated = 8, 2
		var failures []string
		for _, output := range runSeeds(t, schedule, seeds) {
			if many.MatchString(output) {
				failures = append(failures, many.FindString(output))
			}
		}
		if len(failures) > tolerated {
			t.Errorf("%d of %d seeds of %s failed:\n%s", len(failures), seeds, schedule, strings.Join(failures, "\n"))
		}
	}
}

// Its known issue must stay rare.
func TestMostSeedsOfAFloodKeepThePromises(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const seeds, tolerated = 12, 3
	broken := regexp.MustCompile(`(?m)^(P\d|a gap|neither|panic).*`)
	var failures []string
	for _, output := range runSeeds(t, "flood-packets", seeds) {
		if broken.MatchString(output) {
			failures = append(failures, broken.FindString(output))
		}
	}
	if len(failures) > tolerated {
		t.Errorf("%d of %d seeds failed:\n%s", len(failures), seeds, strings.Join(failures, "\n"))
	}
}
