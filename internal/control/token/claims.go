package token

import (
	"cmp"
	"encoding/json"
	"errors"
	"math/big"
	"reflect"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/signal"
)

const (
	// clockSkew is how far the clock of a site that signs tokens may be ahead of a node's.
	clockSkew = time.Minute
	// longestEarlyWait is the longest Retry-After for a token that is not valid yet. A clock may be corrected meanwhile.
	longestEarlyWait = 5 * time.Second
)

// tokenClaims is the body of a token. Of the registered claims, nodes read only sub, exp, nbf, aud and iss, and all but the dates may have any type.
type tokenClaims struct {
	Scope
	Limits
	jwt.RegisteredClaims
	audiences, issuers names
	public             bool // it is signed with one of the publicMethods
}

// UnmarshalJSON reads each claim by its own name. Left to encoding/json, a site's claim Stream would replace stream.
func (c *tokenClaims) UnmarshalJSON(body []byte) error {
	var claims map[string]json.RawMessage
	if err := json.Unmarshal(body, &claims); err != nil {
		return err
	}
	var expires, starts date
	err := cmp.Or(
		readClaim(claims, "action", &c.Action), readClaim(claims, "broadcast", &c.Broadcast), readClaim(claims, "stream", &c.Stream),
		readClaim(claims, "sub", (*subject)(&c.Subject)), readClaim(claims, "exp", &expires), readClaim(claims, "nbf", &starts),
		readClaim(claims, "aud", &c.audiences), readClaim(claims, "iss", &c.issuers), c.read(claims))
	if c.Action == limitedWatch {
		c.Action = Watch
	}
	c.ExpiresAt, c.NotBefore = expires.at, starts.at
	return err
}

// readClaim takes the name in another case only if the token lacks the name itself. Ignoring a lone Stream or Sub would lift a limit that its site meant.
func readClaim(claims map[string]json.RawMessage, name string, into any) error {
	spelling := ""
	for given := range claims {
		if spelling != name && (given == name || strings.EqualFold(given, name) && given > spelling) {
			spelling = given
		}
	}
	if spelling == "" {
		return nil
	}
	err := json.Unmarshal(claims[spelling], into)
	if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mistyped.Type != reflect.TypeFor[json.Number]() {
		mistyped.Field = name
	}
	return err
}

// date is a claim in seconds since 1970.
type date struct{ at *jwt.NumericDate }

// lastDate is the end of the year 9999. Sites write "never" as the largest number that they have, which would overflow.
const lastDate = 253402300799

func (d *date) UnmarshalJSON(claim []byte) error {
	var number json.Number
	if err := json.Unmarshal(claim, &number); err != nil || number == "" {
		return err
	}
	seconds, _ := number.Float64() // one that is out of range is infinite
	d.at = jwt.NewNumericDate(time.Unix(int64(min(max(seconds, 0), lastDate)), 0))
	return nil
}

// GetNotBefore returns when nodes begin to accept the token. The parser's own leeway would also delay its expiry.
func (c tokenClaims) GetNotBefore() (*jwt.NumericDate, error) {
	if c.NotBefore == nil {
		return nil, nil
	}
	return jwt.NewNumericDate(c.NotBefore.Add(-clockSkew)), nil
}

// refuseEarly returns the refusal of a token that will be good once its start has come.
func refuseEarly(start, now time.Time) *signal.Refusal {
	refusal := signal.Refuse(signal.Unauthorized, "the token is not valid yet: it starts at %s", start.UTC().Format(time.RFC3339))
	refusal.Early, refusal.Wait = true, min(max(start.Sub(now)-clockSkew, time.Second), longestEarlyWait)
	return refusal
}

// subject is a token's sub claim. A number reads as its digits, so that the holder can be revoked by them.
type subject string

// UnmarshalJSON leaves the subject empty unless the claim is a string or a number.
func (s *subject) UnmarshalJSON(claim []byte) error {
	var number json.Number
	if json.Unmarshal(claim, (*string)(s)) != nil && json.Unmarshal(claim, &number) == nil {
		*s = subject(digits(number.String()))
	}
	return nil
}

// digits writes a whole number in one way, since some languages write every number as a float. Any other stays as it is.
func digits(number string) string {
	const longest, bits = 256, 1024 // more than any name has. They bound the work on a token whose signature is not yet checked
	if len(number) > longest {
		return number
	}
	value, _, err := big.ParseFloat(number, 10, bits, big.ToNearestEven)
	if err != nil || !value.IsInt() || value.MantExp(nil) > bits {
		return number
	}
	whole, _ := value.Int(nil)
	return whole.String()
}

// kindOf names what a claim must be, as JSON has it.
func kindOf(wanted reflect.Type) string {
	switch kind := wanted.Kind(); kind {
	case reflect.Slice:
		return "list"
	case reflect.Float64:
		return "number"
	default:
		return kind.String()
	}
}
