package token

import (
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strings"
	"unicode/utf8"

	"spillway.example/spillway/internal/control/signal"
)

// nameForm admits a person's name, an e-mail address or a ticketing site's id. It has no space, comma
// or quote, so a name stands as it is in a table or a log, and a note in a list cannot pass for one.
var nameForm = regexp.MustCompile(`^[.@+:|/=-]*[\pL\pN_][\pL\pM\pN_.@+:|/=-]*$`)

// isName counts the characters itself: a pattern that did would take 6 ms to compile, at every start of the program.
func isName(text string) bool {
	return utf8.RuneCountInString(text) <= 128 && nameForm.MatchString(text)
}

// CheckName refuses a name that no holder can have.
func CheckName(name string) error {
	if !isName(name) {
		return signal.Refuse(signal.BadRequest, "%.140q is no holder's name: use 1 to 128 letters, digits and _ . @ + : | / = -, with no space, and not punctuation alone", name)
	}
	return nil
}

// holderOf ignores a subject that is no name, since tokens that other sites signed may have any.
func holderOf(token, subject string) signal.Holder {
	holder := signal.Holder{Token: fingerprint(token)}
	if isName(subject) {
		holder.Name = subject
	}
	return holder
}

// fingerprintSize, in bytes, tells a million tokens apart.
const fingerprintSize = 8

// fingerprint names a token without giving it away.
func fingerprint(token string) string {
	if signedPublicly(token) { // anybody can make a second good signature of one by ES256, and would so escape its revocation
		token = token[:max(strings.LastIndexByte(token, '.'), 0)]
	}
	sum := sha256.Sum256([]byte(token))
	return "token-" + hex.EncodeToString(sum[:fingerprintSize])
}
