package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"spillway.example/spillway/client"
)

// figures prints what a viewer receives, a line for each period.
type figures struct {
	asked   time.Time
	playing bool // the first picture has come
}

func newFigures(asked time.Time) *figures { return &figures{asked: asked} }

// gather reads frames for one period, and prints its line unless the context ends first.
func (f *figures) gather(ctx context.Context, viewer *client.Viewer, period time.Duration) error {
	until, cancel := context.WithTimeout(ctx, period)
	defer cancel()
	pictures, bytes := map[string]int{}, map[string]int{}
	for until.Err() == nil {
		frame, err := viewer.Next(until)
		if err != nil && until.Err() == nil {
			return err
		}
		bytes[frame.Stream] += len(frame.Data)
		if err == nil && !frame.Audio() {
			pictures[frame.Stream]++
			f.notePicture()
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	var line strings.Builder
	for _, stream := range viewer.Streams() {
		fmt.Fprintf(&line, "%s %3.0f fps %5.0f kbit/s | ", stream,
			float64(pictures[stream])/period.Seconds(), float64(bytes[stream])*8/1000/period.Seconds())
	}
	stats := viewer.Stats()
	if !stats.Playing {
		stats.Edge = "reconnecting"
	}
	_, err := fmt.Printf("%s%s, round trip %v, %d repaired, %d lost, %d frames skipped, %d moves\n",
		&line, stats.Edge, stats.RTT.Round(time.Millisecond), stats.Repaired, stats.Lost, stats.Skipped, stats.Sessions-1)
	return err
}

func (f *figures) notePicture() {
	if !f.playing {
		f.playing = true
		fmt.Printf("First picture after %v.\n", time.Since(f.asked).Round(time.Millisecond))
	}
}
