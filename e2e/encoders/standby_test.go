//go:build e2e

package encoders

import (
	"context"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
)

// withQuery adds to the URL that a command ends in.
func withQuery(cmd *exec.Cmd, query string) *exec.Cmd {
	cmd.Args[len(cmd.Args)-1] += "?" + query
	return cmd
}

func TestTwoFFmpegsCoverForEachOther(t *testing.T) { stallOneOfTwoFFmpegs(t, true) }

// ffmpeg makes up a stall by only 5% of real time, so its pictures are those that the standby has already shown.
func TestAnFFmpegThatStaysLateTakesOverOnlyWhenItsStandbyDies(t *testing.T) {
	stallOneOfTwoFFmpegs(t, false)
}

// The two encoders send different profiles, so each keyframe tells whose it is.
func stallOneOfTwoFFmpegs(t *testing.T, catchesUp bool) {
	t.Parallel()
	const baseline, high = 66, 100
	small := "-s 320x180 -b:v 300k -sc_threshold 0"
	first := ffmpeg(t, door(), fleet.PublishToken, picture, x264, small, "-profile:v high")
	if catchesUp { // as a live source does, on both its inputs
		first = ffmpeg(t, door(), fleet.PublishToken, "-readrate_catchup 4", picture, x264, small, "-profile:v high")
		first.Args = slices.Insert(first.Args, 1, "-readrate_catchup", "4")
	}
	primary := publish(t, withQuery(first, "priority=2&trail=2500ms"))
	standby := publish(t, withQuery(ffmpeg(t, door(), fleet.PublishToken, picture, x264, small, "-profile:v baseline"), "priority=1&trail=2500ms"))
	if !eventually(patience, func() bool { all := sendersOf(t); return len(all) == 2 && all[1].State == signal.StandingBy }) {
		t.Fatalf("the operator sees %+v", sendersOf(t))
	}
	viewer := join(t)
	var pictures []client.Frame
	await := func(what string, profile byte) (gap time.Duration) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		for last, seen := time.Now(), 0; seen < frameRate; {
			frame, err := viewer.Next(ctx)
			if err != nil {
				t.Fatalf("%s: %v", what, err)
			}
			if frame.Audio() {
				continue
			}
			gap, last, pictures = max(gap, time.Since(last)), time.Now(), append(pictures, frame)
			const profileAt = 5 // after the start code and the SPS's header
			if seen > 0 || frame.Key && frame.Data[profileAt] == profile {
				seen++
			}
		}
		t.Logf("%s: the longest gap was %v", what, gap.Round(time.Millisecond))
		return gap
	}
	tell := func(what syscall.Signal) {
		if err := primary.cmd.Process.Signal(what); err != nil {
			t.Fatal(err)
		}
	}
	await("at the start", high)
	stoppedAt := time.Now()
	tell(syscall.SIGSTOP)
	await("the primary froze", baseline)
	tell(syscall.SIGCONT)
	if stall := time.Since(stoppedAt); catchesUp {
		await("it woke", high)
		tell(syscall.SIGKILL)
		await("it died", baseline)
	} else {
		for range 6 { // groups, which is twice what a higher priority needs
			if gap := await("it stays late", baseline); gap > 2*time.Second {
				t.Errorf("the late primary froze the standby's video for %v", gap)
			}
		}
		if !slices.ContainsFunc(sendersOf(t), func(s status.Sender) bool { return *s.Priority == 2 && s.State != signal.OnAir && s.SlowToStart }) {
			t.Errorf("the operator is not warned: %+v", sendersOf(t))
		}
		testkit.Must(0, standby.cmd.Process.Kill())
		if gap := await("the standby died", high); gap > stall+3*time.Second+signal.DefaultTrail {
			t.Errorf("after a stall of %v, the takeover took %v", stall, gap)
		}
	}
	wantRising(t, pictures)
	decode(t, pictures)
}
