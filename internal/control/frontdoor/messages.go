package frontdoor

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

const (
	latestMessageCall rpc.Method[media.StreamID, timed.Message] = "latest-message"
	postMessageCall   rpc.Method[messageRequest, bool]          = "post-message"
)

type messageRequest struct {
	Stream  media.StreamID
	Message timed.Message
}

// postMessage gives a timed message to every origin, so that a standby has it too, and answers once the one on air has taken it.
// Its serial number is the time, unless an origin has a later one from a door whose clock is ahead.
func (d *Door) postMessage(w http.ResponseWriter, r *http.Request) error {
	stream := media.StreamID{Broadcast: r.PathValue("broadcast"), Stream: r.PathValue("stream")}
	if err := d.mayPublish(r); err != nil {
		return err
	}
	if err := checkNames(stream.Broadcast, stream.Stream); err != nil {
		return err
	}
	text, err := readBody(w, r, timed.MaxTextBytes)
	if err != nil {
		return err
	}
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		return signal.Refuse(signal.BadRequest, "a message must be text in UTF-8, with no zero byte")
	}
	if live, err := d.lineup.of(stream.Broadcast); err == nil && !live.Partial && !slices.Contains(live.Streams, stream) {
		return signal.Refuse(signal.NotLive, "nobody is sending %s", stream.Stream)
	}
	message := timed.Message{Serial: uint64(time.Now().UnixMicro()), Text: strings.TrimPrefix(text, "\ufeff")}
	ctx := context.WithoutCancel(r.Context()) // a standby's origin may answer after the one on air
	for latest, err := range askOrigins(ctx, d, lastSessionWithin, latestMessageCall, stream) {
		if err == nil {
			message.Serial = max(message.Serial, latest.Serial+1)
		}
	}
	var refusal error = signal.Refuse(signal.Unavailable, "no origin that answers has %s on air", stream.Stream)
	for onAir, err := range askOrigins(ctx, d, sessionCallWithin, postMessageCall, messageRequest{stream, message}) {
		if onAir {
			w.WriteHeader(http.StatusNoContent)
			return nil
		}
		if signal.IsRefusal(err) {
			refusal = err
		}
	}
	return refusal
}
