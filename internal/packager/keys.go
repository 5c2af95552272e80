package packager

import (
	"slices"

	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/media"
)

const (
	// signingKey is the parameter by which the index ties a player to one key. HLS forbids a playlist to change an address that it has listed.
	signingKey    = "key"
	keyNameLength = 8
)

// publicKey signs for a packager that shows anybody its files. Its viewers have no token, and so outlast every secret and every restart.
var publicKey = []byte("public")

// keys are those that sign the addresses of files.
type keys struct {
	ring   *secret.Ring
	public bool
}

// all returns the keys whose signatures hold, with that of the first secret first.
func (k *keys) all() [][]byte {
	if k.public {
		return append(slices.Clip(k.ring.Keys(secret.Segments)), publicKey)
	}
	return k.ring.Keys(secret.Segments)
}

func nameOfKey(key []byte) string { return signature(key, media.StreamID{}, "")[:keyNameLength] }

// currentName names the key for new players.
func (k *keys) currentName() string {
	if k.public {
		return nameOfKey(publicKey)
	}
	return nameOfKey(k.all()[0])
}

// named returns the key that has a name, or else that of the first secret.
func (k *keys) named(name string) []byte {
	all := k.all()
	return all[max(slices.IndexFunc(all, func(key []byte) bool { return nameOfKey(key) == name }), 0)]
}
