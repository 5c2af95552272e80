package intake

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestThatIsReadJustAfterAStandstillHasNoDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &conn{standstills: new(standstills)}
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), connKey{}, c), "GET", "/", nil)
		request.ProtoMajor = 2
		run := func(d time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			defer cancel()
			c.standstills.watch(ctx.Done())
		}
		for _, pause := range []time.Duration{600 * time.Millisecond, 6 * time.Second} {
			if run(time.Second); Undated(request) {
				t.Error("it has no date in a running process")
			}
			if time.Sleep(pause); !Undated(request) {
				t.Errorf("after a pause of %v its date is believed", pause)
			}
		}
	})
}
