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
