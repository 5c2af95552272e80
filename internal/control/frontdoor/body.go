package frontdoor

import (
	"bytes"
	"errors"
	"mime"
	"net/http"
	"os"
	"sync"

	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/offer"
)

const (
	sdpType      = "application/sdp"
	fragmentType = "application/trickle-ice-sdpfrag"
	jsonType     = "application/json"
	patchTypes   = fragmentType + ", " + jsonType

	// maxPatch holds over a hundred candidates.
	maxPatch = 16 << 10
	// maxPooled keeps large buffers from small bodies, which are charged only for their own size.
	maxPooled = 32 << 10
)

// mediaType returns the request's Content-Type without its parameters, or "" if it is malformed.
func mediaType(r *http.Request) string {
	name, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return name
}

func readOffer(w http.ResponseWriter, r *http.Request) (string, error) {
	if mediaType(r) != sdpType {
		w.Header().Set("Accept-Post", sdpType)
		return "", signal.Refuse(signal.UnsupportedType, "Content-Type must be %s", sdpType)
	}
	text, err := readBody(w, r, offer.MaxSize)
	if err == nil && intake.Stale(r) { // its client has asked another door by now, and would take a second seat
		return "", signal.Refuse(signal.Busy, "the offer has waited too long at this front door")
	}
	return text, err
}

// buffers spare each offer the garbage of a buffer that doubles as it fills.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func readBody(w http.ResponseWriter, r *http.Request, limit int64) (string, error) {
	if r.ContentLength > limit {
		return "", tooLarge(limit)
	}
	body := buffers.Get().(*bytes.Buffer)
	defer func() {
		if body.Cap() <= maxPooled {
			buffers.Put(body)
		}
	}()
	body.Reset()
	_, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, limit))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return "", tooLarge(limit)
	}
	if errors.Is(err, intake.ErrEvicted) {
		return "", signal.Refuse(signal.Busy, "this front door is busy, and the body was slow to arrive")
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // a full path may be the cause, and a client gives up for good on a bad request
		return "", signal.Refuse(signal.Unavailable, "the body did not reach this front door in time")
	}
	if err != nil {
		return "", signal.Refuse(signal.BadRequest, "the body did not arrive whole")
	}
	return body.String(), nil
}

func tooLarge(limit int64) error {
	return signal.Refuse(signal.TooLarge, "the body may be at most %d bytes", limit)
}
