package token

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"math"
	"reflect"
	"slices"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// limitedWatch means Watch. Sites sign it into tokens with Limits. See journal/token-terms.md.
	limitedWatch Action = "watch-limited"
	// maxListed bounds the list of streams, which goes to a session's backups with each lease.
	maxListed = 64
)

// Limits are the claims by which a watch token sets signal.Terms. A nil one sets none.
type Limits struct {
	Until    *jwt.NumericDate `json:"until,omitempty"`
	Streams  []string         `json:"streams,omitempty"`
	MaxLayer *float64         `json:"max_layer,omitempty"` // a float, since some languages write every number as one
	Screens  *float64         `json:"screens,omitempty"`
}

func (l *Limits) read(claims map[string]json.RawMessage) error {
	var until date
	if readClaim(claims, "until", &until) != nil {
		return &json.UnmarshalTypeError{Field: "until", Type: reflect.TypeFor[float64]()}
	}
	l.Until = until.at
	return cmp.Or(readClaim(claims, "streams", &l.Streams), readClaim(claims, "max_layer", &l.MaxLayer), readClaim(claims, "screens", &l.Screens))
}

func (l *Limits) any() bool {
	return l.Until != nil || l.Streams != nil || l.MaxLayer != nil || l.Screens != nil
}

// terms returns a *signal.Refusal for limits that make no sense, since ignoring them would give more than the site meant.
func (c *tokenClaims) terms() (terms signal.Terms, err error) {
	refuse := func(format string, args ...any) (signal.Terms, error) {
		return signal.Terms{}, signal.Refuse(signal.Unauthorized, "the token's "+format, args...)
	}
	wholeFrom := func(least float64, number *float64) bool {
		return number == nil || *number >= least && *number == math.Trunc(*number)
	}
	switch {
	case !c.any():
		return terms, nil
	case c.Action != Watch:
		return refuse("action is %q, and only a watch token can have until, streams, max_layer or screens", c.Action)
	case !wholeFrom(0, c.MaxLayer):
		return refuse(`claim "max_layer" must be a whole number from 0 up`)
	case !wholeFrom(1, c.Screens):
		return refuse(`claim "screens" must be a whole number from 1 up`)
	case c.Screens != nil && c.Subject == "":
		return refuse(`claim "screens" needs a "sub", which names the account`)
	case c.Streams != nil && (len(c.Streams) == 0 || len(c.Streams) > maxListed):
		return refuse(`claim "streams" must list from 1 to %d streams`, maxListed)
	case c.Streams != nil && c.Stream != "" && !slices.Contains(c.Streams, c.Stream):
		return refuse(`claim "stream" is not among its "streams"`)
	}
	for _, name := range c.Streams {
		if err := signal.CheckName("stream", name); err != nil {
			return refuse(`claim "streams" is wrong: %s`, signal.AsRefusal(err).Detail)
		}
	}
	if terms.Streams = signal.ListStreams(c.Streams); c.Until != nil {
		terms.Until = max(c.Until.Unix(), 1)
	}
	if c.MaxLayer != nil {
		terms.Layers = int(min(*c.MaxLayer+1, media.MaxLayers))
	}
	if c.Screens != nil {
		sum := sha256.Sum256([]byte(c.Subject))
		terms.Screens, terms.Account = int(min(*c.Screens, math.MaxInt32)), binary.BigEndian.Uint64(sum[:])
	}
	return terms, nil
}
