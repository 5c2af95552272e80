package jwks

import (
	"bytes"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

const (
	// leastRSABits is what RFC 7518 requires.
	leastRSABits = 2048
	// mostNamed bounds the keys that one warning names.
	mostNamed = 5
)

// keys is one content of a source.
type keys struct {
	text    []byte
	usable  []jwkset.JWK
	skipped []string // each key for signatures that is not usable, with the cause
}

// parse leaves out the keys that cannot check a token, as RFC 7517 asks.
func parse(text []byte) (*keys, error) {
	var set struct{ Keys []json.RawMessage }
	err := json.Unmarshal(text, &set)
	if err == nil && set.Keys == nil {
		err = errors.New(`it has no member "keys"`)
	}
	if err != nil {
		return nil, fmt.Errorf(`it is no JWKS, which is JSON like {"keys": [...]}: %w`, err)
	}
	parsed := &keys{text: text}
	for i, raw := range set.Keys {
		var members jwkset.JWKMarshal
		if err = json.Unmarshal(raw, &members); members.USE == jwkset.UseEnc {
			continue
		}
		var key jwkset.JWK
		if err == nil {
			key, err = publicKey(members)
		}
		if err != nil {
			parsed.skipped = append(parsed.skipped, fmt.Sprintf("key %d (kid %.64q) is left out: %s", i+1, members.KID, strings.ReplaceAll(err.Error(), "\n", ": ")))
			continue
		}
		parsed.usable = append(parsed.usable, key)
	}
	return parsed, nil
}

// publicKey ignores a key's certificates and their digests. They prove nothing here, and some providers write them wrongly.
func publicKey(members jwkset.JWKMarshal) (jwkset.JWK, error) {
	members.X5C, members.X5T, members.X5TS256, members.X5U = nil, "", "", ""
	key, err := jwkset.NewJWKFromMarshal(members, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
	if public, isRSA := key.Key().(*rsa.PublicKey); err == nil && isRSA && public.N.BitLen() < leastRSABits {
		err = errors.New("an RSA key needs 2,048 bits")
	}
	return key, err
}

// find is a jwt.Keyfunc. It returns every key that fits, since keys may share an id (RFC 7517, section 4.5).
func (k *keys) find(token *jwt.Token) (any, error) {
	var found jwt.VerificationKeySet
	id, named := token.Header[jwkset.HeaderKID]
	for _, key := range k.usable {
		if members := key.Marshal(); (!named || id == members.KID) && (members.ALG == "" || token.Header["alg"] == members.ALG.String()) {
			found.Keys = append(found.Keys, key.Key())
		}
	}
	if len(found.Keys) == 0 {
		return nil, jwkset.ErrKeyNotFound
	}
	return found, nil
}

func (k *keys) hasAllOf(earlier *keys) bool {
	return bytes.Equal(k.text, earlier.text) || !slices.ContainsFunc(earlier.usable, func(old jwkset.JWK) bool {
		return !slices.ContainsFunc(k.usable, func(key jwkset.JWK) bool { return reflect.DeepEqual(key.Marshal(), old.Marshal()) })
	})
}

// flaws returns what an operator must know of the set, or "".
func (k *keys) flaws() string {
	var flaws []string
	if len(k.usable) == 0 {
		flaws = append(flaws, "it has no public key for RS256, ES256 or EdDSA, so all of the site's tokens are refused")
	}
	return strings.Join(append(flaws, k.skipped[:min(len(k.skipped), mostNamed)]...), "; ")
}
