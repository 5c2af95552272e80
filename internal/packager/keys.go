package packager

import (
	"bytes"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// signingKey is the parameter by which the index ties a player to one key. HLS forbids a playlist to change an address that it has listed.
	signingKey    = "key"
	keyNameLength = 8
	// retiredFor is how long a removed secret's addresses hold. A cache may serve them for as long.
	retiredFor = 24 * time.Hour
	// retiredLead covers the files that were listed at a removal, although the times in their names are ahead of the clock.
	retiredLead = time.Minute
)

// publicKey signs for a packager that shows anybody its files. Its viewers have no token, and so outlast every secret and every restart.
var publicKey = []byte("public")

// keys are those that sign the addresses of files.
type keys struct {
	ring   *secret.Ring
	public bool
	// siteTokens says that viewers may have tokens which outlast a secret. Their players cannot change the addresses that they were given.
	// So a removed secret still signs the files from before its removal, which were open to whoever had it, and no later one.
	siteTokens bool
}

// retired returns the keys of removed secrets that still sign, and the time of the last media for which they do.
func (k *keys) retired() (keys [][]byte, until time.Time) {
	keys, at := k.ring.RetiredKeys(secret.Segments)
	if !k.siteTokens || time.Since(at) >= retiredFor {
		return nil, until
	}
	return keys, at.Add(retiredLead)
}

// forFile returns the keys whose signatures hold for a file.
func (k *keys) forFile(name string) [][]byte {
	if retired, until := k.retired(); retired != nil && !hls.TimeOfFile(name).After(until) {
		return append(k.all(), retired...)
	}
	return k.all()
}

// signer returns a function that gives the key of each file, for a player that was given a key's name.
func (k *keys) signer(keyName string) func(file string) []byte {
	key, all := k.named(keyName), k.all()
	if slices.ContainsFunc(all, func(other []byte) bool { return bytes.Equal(other, key) }) {
		return func(string) []byte { return key }
	}
	_, until := k.retired()
	return func(file string) []byte {
		if hls.TimeOfFile(file).After(until) {
			return all[0]
		}
		return key
	}
}

// all returns the keys whose signatures hold for every file, with that of the first secret first.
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
	retired, _ := k.retired()
	all = append(all, retired...)
	return all[max(slices.IndexFunc(all, func(key []byte) bool { return nameOfKey(key) == name }), 0)]
}
