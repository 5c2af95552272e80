package token

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"slices"
	"strings"

	"spillway.example/spillway/internal/control/secret"
)

// sessionTagLength is the characters at the end of a session's ID that show that the fleet made it. They hold 40 bits.
const sessionTagLength = 8

// NewSessionID returns an ID that cannot be guessed, and that a front door can tell from a made-up one.
func NewSessionID(ring *secret.Ring) string {
	random := rand.Text()
	return random + sessionTag(ring.Keys(secret.Sessions)[0], random)
}

// IsSessionID reports whether the ID was made with one of the ring's secrets. A session may outlive that secret.
func IsSessionID(ring *secret.Ring, id string) bool {
	end := max(len(id)-sessionTagLength, 0)
	return slices.ContainsFunc(ring.Keys(secret.Sessions), func(key []byte) bool {
		return hmac.Equal([]byte(id[end:]), []byte(sessionTag(key, id[:end])))
	})
}

// Retag returns a name for an ID that IsSessionID accepts for as long as the present signing secret is in the ring.
func Retag(ring *secret.Ring, id string) string {
	key, end := ring.Keys(secret.Sessions)[0], max(len(id)-sessionTagLength, 0)
	if hmac.Equal([]byte(id[end:]), []byte(sessionTag(key, id[:end]))) {
		return id
	}
	return id + retagMark + sessionTag(key, id+retagMark)
}

// Untag returns the ID of a name from Retag.
func Untag(name string) string {
	id, _, _ := strings.Cut(name, retagMark)
	return id
}

const retagMark = "."

func sessionTag(key []byte, random string) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(random))
	return base32.StdEncoding.EncodeToString(mac.Sum(nil))[:sessionTagLength]
}
