package dial

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"spillway.example/spillway/internal/control/signal"
)

// endingDoors are asked at once. The sender is off the air until one answers, and the session's own may be hung.
const endingDoors = 3

// Ending asks a Spillway origin why it has closed a sender's session, waiting as long as ctx allows.
// It returns nil if there is no answer, or no reason that publishing again would meet again.
func (s Signaller) Ending(ctx context.Context, location string, doors Doors) *RefusedError {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	urls := doors.sessionURLs(location, endingDoors)
	answers := make(chan *signal.SenderStatus, len(urls))
	for _, url := range urls {
		go func() { answers <- s.senderStatus(ctx, url) }()
	}
	// A door that has yet to hear of the origin gives no reason either, and a replaced sender must not come back on its word.
	reasonless := 0
	for range urls {
		switch status := <-answers; {
		case status == nil:
		case status.Reason == "":
			if reasonless++; reasonless > len(urls)/2 {
				return nil
			}
		default:
			return &RefusedError{Status: status.Reason.Status(), Reason: string(status.Reason), Detail: status.Detail, RetryAfter: status.Reason.RetryAfter()}
		}
	}
	return nil
}

// Lost reports whether a front door says that a sender's session is gone, or that its origin takes no calls. A door that waits for
// an origin which is only slow or paused says nothing for 2 s, so a prompt refusal means that the process has ended.
func (s Signaller) Lost(ctx context.Context, location string, doors Doors) bool {
	urls := doors.sessionURLs(location, endingDoors)
	answers := make(chan error, len(urls))
	for _, url := range urls {
		go func() {
			_, err := s.do(ctx, http.MethodGet, url, "", "")
			answers <- err
		}()
	}
	for range urls {
		err := <-answers
		if refusal, refused := errors.AsType[*RefusedError](err); refused {
			if reason := signal.Reason(refusal.Reason); reason == signal.Unavailable || reason == signal.NoSession {
				return true
			}
		} else if err == nil {
			return false
		}
	}
	return false
}

// senderStatus returns nil if the door gives none.
func (s Signaller) senderStatus(ctx context.Context, url string) *signal.SenderStatus {
	var status signal.SenderStatus
	response, err := s.do(ctx, http.MethodGet, url, "", "")
	if refusal, refused := errors.AsType[*RefusedError](err); refused && refusal.Reason == string(signal.NoSession) {
		return &status // an origin keeps no record of a session that it closed without a reason
	}
	if err != nil || json.Unmarshal(response.body, &status) != nil {
		return nil
	}
	return &status
}
