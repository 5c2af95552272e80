package dial

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/client/retry"
)

// doAtAnyDoor sends a request about a session to the door that granted it, and to the next whenever one fails or is slow.
// Of refusals, only one with the final status settles it.
func (s Signaller) doAtAnyDoor(ctx context.Context, method, location string, doors Doors, contentType, body string, final int) (reply response, err error) {
	type outcome struct {
		response
		err error
	}
	untried := doors.sessionURLs(location, len(doors.All)+1)
	outcomes := make(chan outcome, len(untried))
	for waiting := 0; len(untried)+waiting > 0; {
		var hedge <-chan time.Time
		if len(untried) > 0 {
			url := untried[0]
			untried, waiting, hedge = untried[1:], waiting+1, time.After(retry.HedgeAfter)
			go func() {
				reply, err := s.do(ctx, method, url, contentType, body)
				outcomes <- outcome{reply, err}
			}()
		}
		select {
		case <-hedge:
		case got := <-outcomes:
			reply, err = got.response, got.err
			if refusal, refused := errors.AsType[*RefusedError](err); err == nil || refused && refusal.Status == final {
				return reply, err
			}
			waiting--
		}
	}
	return reply, err
}

// sessionURLs returns a session's location, and the same at other doors, up to so many in all.
func (d Doors) sessionURLs(location string, most int) []string {
	urls, path := []string{location}, strings.LastIndex(location, "/session/")
	for _, door := range d.All {
		if path >= 0 && len(urls) < most && !slices.Contains(urls, door+location[path:]) {
			urls = append(urls, door+location[path:])
		}
	}
	return urls
}
