package packager

import (
	"bytes"
	"slices"
	"sync"

	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/media"
)

const (
	// signingKey is the parameter by which the index ties a player to one key. HLS forbids a playlist to change an address that it has listed.
	signingKey = "key"
	// maxRetiredKeys bounds those that a public packager remembers.
	maxRetiredKeys = 8
	keyNameLength  = 8
)

// keys are those that sign the addresses of files.
type keys struct {
	ring *secret.Ring
	// keepRetired is for a packager whose viewers have no token, and so go on watching when a secret is removed. It shows anybody its files anyway.
	keepRetired bool

	mu   sync.Mutex
	seen [][]byte
}

// all returns the keys whose signatures hold, with the one for new players first.
func (k *keys) all() [][]byte {
	all := k.ring.Keys(secret.Segments)
	if !k.keepRetired {
		return all
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	most := len(all) + maxRetiredKeys
	for _, key := range k.seen {
		if len(all) < most && !slices.ContainsFunc(all, func(other []byte) bool { return bytes.Equal(key, other) }) {
			all = append(all, key)
		}
	}
	k.seen = all
	return all
}

func nameOfKey(key []byte) string { return signature(key, media.StreamID{}, "")[:keyNameLength] }

func (k *keys) currentName() string { return nameOfKey(k.all()[0]) }

// named returns the key that has a name, or else the one for new players.
func (k *keys) named(name string) []byte {
	all := k.all()
	return all[max(slices.IndexFunc(all, func(key []byte) bool { return nameOfKey(key) == name }), 0)]
}
