package intake

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestThatIsReadJustAfterAStandstillMayHaveWaitedThroughIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &conn{standstills: new(standstills)}
		c.secure.Store(true)
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), connKey{}, c), "GET", "/", nil)
		run := func(d time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			defer cancel()
			c.standstills.watch(ctx.Done())
		}
		for _, pause := range []time.Duration{600 * time.Millisecond, 6 * time.Second} {
			if run(time.Second); MayHaveWaited(request) != 0 {
				t.Errorf("in a running process it may have waited %v", MayHaveWaited(request))
			}
			if time.Sleep(pause); MayHaveWaited(request) < pause {
				t.Errorf("after a pause of %v it may have waited only %v", pause, MayHaveWaited(request))
			}
		}
	})
}
