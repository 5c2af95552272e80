package node

import (
	"context"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
)

// The tree tells nobody of a publication that has ended. So only its origin can tell a recorder of one that came and went during a cut.

// publishedCall asks an origin for each stream's last publication, if that has had frames within the given time.
const publishedCall rpc.Method[time.Duration, []published] = "published"

type published struct {
	Stream   media.StreamID
	Epoch    wire.Epoch
	StartAge time.Duration
}

// askPublishedEvery is also how long such a call may take, and how long a publication's last frame gets to reach the recorder.
const askPublishedEvery = 5 * time.Second

// watchUnrecorded has a recorder count the publications of which it got nothing, until the node closes.
func (n *Node) watchUnrecorded() error {
	if n.origin != nil {
		publishedCall.Handle(n.calls, n.published)
	}
	if n.plan.Record == "" {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	n.onClose(func() { cancel(); running.Wait() })
	running.Go(func() {
		startedAt, reviews := mono.Now(), map[string]*originReview{}
		for ticks := time.Tick(askPublishedEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			var calls sync.WaitGroup
			for _, origin := range n.fleet.View().WithRole(fleet.Origin) {
				review := reviews[origin.Name]
				if review == nil {
					review = &originReview{doneTo: startedAt}
					reviews[origin.Name] = review
				}
				calls.Go(func() { n.reviewOrigin(ctx, origin.Name, review) })
			}
			calls.Wait()
		}
	})
	return nil
}

func (n *Node) published(_ context.Context, within time.Duration) (all []published, _ error) {
	now := mono.Now()
	for id, span := range n.trees[0].CarriedSince(now.Add(-within)) {
		if span.FrameAt > span.StartedAt && now.Sub(span.FrameAt) >= askPublishedEvery {
			all = append(all, published{id, span.Epoch, now.Sub(span.StartedAt)})
		}
	}
	return all, nil
}

// originReview is how far a recorder has gone through one origin's publications.
type originReview struct {
	doneTo mono.Time                     // all that ended before this
	told   map[media.StreamID]wire.Epoch // the last answer, which the next may overlap
}

func (n *Node) reviewOrigin(ctx context.Context, origin string, review *originReview) {
	ctx, cancel := context.WithTimeout(ctx, askPublishedEvery)
	defer cancel()
	askedAt := mono.Now()
	all, err := publishedCall.Call(ctx, n.calls, origin, askedAt.Sub(review.doneTo)+askPublishedEvery)
	if err != nil {
		return
	}
	carried, told := n.lowest().CarriedSince(0), map[media.StreamID]wire.Epoch{}
	for _, p := range all {
		if told[p.Stream] = p.Epoch; review.told[p.Stream] != p.Epoch && carried[p.Stream].Epoch.Compare(p.Epoch) < 0 {
			n.packager.Missed(p.Stream, askedAt.Add(-p.StartAge))
		}
	}
	*review = originReview{askedAt.Add(-askPublishedEvery), told}
}
