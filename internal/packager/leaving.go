package packager

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/packager/recording"
)

// A packager is not drained while its memory or its state directory has the only copy of a recording's frames or of its webhook.

const (
	// drainWithin is how long a packager that is told to stop waits for that. A store or receiver that takes longer is down.
	drainWithin = 10 * time.Second
	// inFlightFor is how long frames may still come from a sender whose session has been closed.
	inFlightFor = 500 * time.Millisecond
	// endHeardWithin is how long the tree may take to end such a stream. One that is still live and silent then has paused elsewhere.
	endHeardWithin = 5 * time.Second
	// strandedEvery is how soon the packager notices that a stranded spool has been emptied.
	strandedEvery = 5 * time.Second
)

// Unfinished counts the recordings that would lose frames or their webhook if the packager and its state directory were lost.
func (p *Packager) Unfinished() int {
	if p.recorder == nil {
		return len(p.strandedSpools())
	}
	return p.recorder.Stats().Unfinished + len(p.strandedSpools())
}

// Leave has it finish those now. It goes on serving and recording.
func (p *Packager) Leave() {
	if p.recorder != nil {
		p.recorder.Leave()
	}
}

// AwaitEnds is for a node whose own origin has just closed its senders' sessions. It returns once each stream has either ended here, or has been seen to go on.
func (p *Packager) AwaitEnds(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, endHeardWithin)
	defer cancel()
	p.mu.RLock()
	streams := slices.Collect(maps.Values(p.streams))
	p.mu.RUnlock()
	closedAt := time.Now()
	for _, s := range streams {
		for p.recorder != nil && s.take.open.Load() && time.Unix(0, s.take.fedAt.Load()).Sub(closedAt) < inFlightFor && ctx.Err() == nil {
			time.Sleep(inFlightFor / 10)
		}
	}
}

// Drain waits a while until nothing is unfinished.
func (p *Packager) Drain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, drainWithin)
	defer cancel()
	if p.recorder != nil {
		p.recorder.AwaitFinished(ctx)
	}
	if p.Unfinished() > 0 {
		return errors.New("some recordings still need this packager or its state directory")
	}
	return nil
}

func (p *Packager) strandedSpools() []recording.Stranded {
	if found := p.stranded.Load(); found != nil {
		return *found
	}
	return nil
}

// watchStranded runs until no other spool has segments. Those are not sent, since they were meant for another bucket.
func (p *Packager) watchStranded(ctx context.Context) {
	for len(p.strandedSpools()) > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(strandedEvery):
			p.stranded.Store(new(recording.FindStranded(p.config.OtherSpools)))
		}
	}
}

// strandedWarning is empty if no spool is stranded.
func (p *Packager) strandedWarning() string {
	spools, remedy := p.strandedSpools(), "export them from there"
	if len(spools) == 0 {
		return ""
	} else if p.config.Record != "" {
		remedy = "copy its folders into " + p.config.Record
	}
	return fmt.Sprintf("the spool %s has %d bytes of recordings that never reached the bucket of an earlier --record: %s, and then delete it", spools[0].Path, spools[0].Bytes, remedy)
}
