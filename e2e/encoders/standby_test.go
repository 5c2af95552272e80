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
	"spillway.example/spillway/internal/control/signal"
)

// withQuery adds to the URL that a command ends in.
func withQuery(cmd *exec.Cmd, query string) *exec.Cmd {
	cmd.Args[len(cmd.Args)-1] += "?" + query
	return cmd
}

// The two encoders send different profiles, so each keyframe tells whose it is.
func TestTwoFFmpegsCoverForEachOther(t *testing.T) {
	t.Parallel()
	const baseline, high = 66, 100
	small := "-s 320x180 -b:v 300k -sc_threshold 0"
	// Like a live source, the primary is back at live soon after a stall. One that stays seconds late leaves the standby on air.
	quick := ffmpeg(t, door(), fleet.PublishToken, "-readrate_catchup 4", picture, x264, small, "-profile:v high")
	quick.Args = slices.Insert(quick.Args, 1, "-readrate_catchup", "4") // for its audio
	primary := publish(t, withQuery(quick, "priority=2"))
	publish(t, withQuery(ffmpeg(t, door(), fleet.PublishToken, picture, x264, small, "-profile:v baseline"), "priority=1"))
	if !eventually(patience, func() bool { all := sendersOf(t); return len(all) == 2 && all[1].State == signal.StandingBy }) {
		t.Fatalf("the operator sees %+v", sendersOf(t))
	}
	viewer := join(t)
	var pictures []client.Frame
	await := func(what string, profile byte) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		var gap time.Duration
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
	}
	tell := func(what syscall.Signal) {
		if err := primary.cmd.Process.Signal(what); err != nil {
			t.Fatal(err)
		}
	}
	await("at the start", high)
	tell(syscall.SIGSTOP)
	await("the primary froze", baseline)
	tell(syscall.SIGCONT)
	await("it woke", high)
	tell(syscall.SIGKILL)
	await("it died", baseline)
	wantRising(t, pictures)
	decode(t, pictures)
}
