package ingest

import (
	"context"
	"errors"
	"net/http"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// checkTimeout is how long the front doors have to judge a token. An SRT caller waits 3 s for its answer.
const checkTimeout = 2 * time.Second

// doors is the gateway's way to the fleet.
type doors struct {
	urls   []string
	client *http.Client
}

func (d doors) signaller(token string) dial.Signaller {
	return dial.Signaller{Client: d.client, Token: token}
}

func endpoint(door string, stream media.StreamID) string { return door + "/whip/" + stream.String() }

// check asks all the doors at once whether a token may publish a stream, and returns how many origins the fleet has.
// One consent is enough, since the origin checks again for itself.
func (d doors) check(ctx context.Context, stream media.StreamID, token string) (origins int, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	type answer struct {
		origins int
		err     error
	}
	answers := make(chan answer, len(d.urls))
	for _, door := range d.urls {
		go func() {
			origins, err := d.signaller(token).CheckSender(ctx, endpoint(door, stream))
			answers <- answer{origins, err}
		}()
	}
	for range d.urls {
		a := <-answers
		switch refused, ok := errors.AsType[*dial.RefusedError](a.err); {
		case a.err == nil:
			return a.origins, nil
		case ok && !refused.Temporary() && refused.Reason != "":
			err = refusalOf(refused)
		case err == nil:
			err = signal.Refuse(signal.Unavailable, "no front door can check the token now: %v", a.err)
		}
	}
	return 0, err
}

// refusalOf returns what an encoder is told of an error, or nil for none.
func refusalOf(err error) *signal.Refusal {
	if refused, ok := errors.AsType[*dial.RefusedError](err); ok && refused.Reason != "" {
		return &signal.Refusal{Reason: signal.Reason(refused.Reason), Detail: refused.Detail}
	}
	return signal.AsRefusal(err)
}
