package frontdoor

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/media"
)

func TestADoorAsksOnlyAboutTheBroadcastsThatAreWantedAndSharesItsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls, names atomic.Int64
		l := newLineup(func(request listingRequest) (listing Listing, _ error) {
			calls.Add(1)
			names.Add(int64(len(request.Broadcasts)))
			for _, broadcast := range request.Broadcasts {
				listing.Streams = append(listing.Streams, media.StreamID{Broadcast: broadcast})
			}
			return listing, nil
		})
		var pages sync.WaitGroup
		for i := range 2000 {
			time.Sleep(time.Millisecond)
			pages.Go(func() {
				id, began := media.StreamID{Broadcast: fmt.Sprint("match-", i*(i%2))}, time.Now() // every other page is of one match
				if listing, _ := l.of(id.Broadcast); !slices.Contains(listing.Streams, id) || time.Since(began) > time.Second/inquiriesPerSecond {
					t.Errorf("after %v, %v is listed as %v", time.Since(began), id, listing)
				}
			})
		}
		pages.Wait()
		time.Sleep(time.Second)
		l.mu.Lock()
		defer l.mu.Unlock()
		if calls.Load() > 31 || names.Load() > 1010 || len(l.inquiries) > 0 {
			t.Errorf("%d calls named %d broadcasts, and %d answers are still kept", calls.Load(), names.Load(), len(l.inquiries))
		}
	})
}
