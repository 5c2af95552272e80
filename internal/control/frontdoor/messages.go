package frontdoor

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

// postMessage checks a back end's timed message, and answers once that is confirmed.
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
	if intake.Undated(r) {
		return errWaitedTooLong
	}
	came := time.Now().Add(-intake.Waited(r))
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		return signal.Refuse(signal.BadRequest, "a message must be text in UTF-8, with no zero byte")
	}
	message := timed.Message{Text: strings.TrimPrefix(text, "\ufeff"), Key: postKey(r)}
	if err := d.config.Messages.Post(r.Context(), stream, message, came, d.lineup.denies); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// postKey returns a digest of the name that a back end or a balancer has given a post, or zero if it has none.
func postKey(r *http.Request) uint64 {
	name := r.Header.Get("Idempotency-Key")
	if name == "" {
		return 0
	}
	digest := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(digest[:]) | 1
}
