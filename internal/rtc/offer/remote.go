package offer

import (
	"encoding/hex"
	"slices"
	"strings"

	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/rtc/transport"
)

// maxCredential is the longest ICE user name fragment or password (RFC 8839, section 5.4).
const maxCredential = 256

// digestSizes holds the bytes in each fingerprint that is strong enough to accept.
var digestSizes = map[string]int{"sha-224": 28, "sha-256": 32, "sha-384": 48, "sha-512": 64}

// remote reads the one transport that all accepted sections share.
// There must be at least one of them.
func (d *description) remote(accepted []*section) (transport.Remote, error) {
	var remote transport.Remote
	for _, s := range accepted {
		if len(accepted) > 1 && !slices.Contains(d.bundle, s.mid) {
			return remote, badOffer("m=%s (mid %q) is not in a=group:BUNDLE; all media must share one transport", s.kind, s.mid)
		}
	}
	if d.session.Has("ice-lite") {
		return remote, badOffer("the offer says a=ice-lite; so is this server, and one side must make the checks")
	}
	// Some clients give each section its own credentials; those of the first count
	// (RFC 9143, section 7.3.1). A bundle-only section may have none.
	scopes := []sdp.Attributes{accepted[0].Attributes, d.session}
	for _, s := range d.sections {
		scopes = append(scopes, s.Attributes)
	}
	lookUp := func(key string) sdp.Attributes {
		if i := slices.IndexFunc(scopes, func(scope sdp.Attributes) bool { return scope.Has(key) }); i >= 0 {
			return scopes[i]
		}
		return nil
	}
	ufrag, _ := lookUp("ice-ufrag").First("ice-ufrag")
	password, _ := lookUp("ice-pwd").First("ice-pwd")
	var err error
	if remote.Credentials, err = credentials(ufrag, password); err != nil {
		return remote, err
	}
	if remote.Fingerprint, err = fingerprint(lookUp("fingerprint")); err != nil {
		return remote, err
	}
	setup, _ := lookUp("setup").First("setup")
	if !slices.Contains([]string{"", "actpass", "active", "passive"}, setup) {
		return remote, badOffer("a=setup:%.20q must be actpass, active or passive", setup)
	}
	remote.Passive = setup == "passive"
	return remote, nil
}

func credentials(ufrag, password string) (transport.Credentials, error) {
	// A colon would make the STUN user name ambiguous.
	forbidden := func(r rune) bool { return r <= ' ' || r > '~' || r == ':' }
	for _, field := range [...]struct{ name, value string }{{"ice-ufrag", ufrag}, {"ice-pwd", password}} {
		if field.value == "" {
			return transport.Credentials{}, badOffer("a=%s is missing", field.name)
		}
		if len(field.value) > maxCredential || strings.ContainsFunc(field.value, forbidden) {
			return transport.Credentials{}, badOffer("a=%s must be at most %d ICE characters", field.name, maxCredential)
		}
	}
	return transport.Credentials{Ufrag: strings.Clone(ufrag), Password: strings.Clone(password)}, nil
}

// SoleFingerprint returns an offer's fingerprint as it is written, if every mention of one is the same. It is much cheaper
// than parsing the offer, which can then only find that one or fail.
func SoleFingerprint(text string) (sole string, ok bool) {
	for first := true; ; first = false {
		if _, text, ok = strings.Cut(text, "fingerprint"); !ok {
			return strings.CutPrefix(strings.TrimSpace(sole), ":")
		}
		rest, _, _ := strings.Cut(text, "\n")
		if !first && rest != sole {
			return "", false
		}
		sole = rest
	}
}

// fingerprint returns the first SHA-2 fingerprint, as "sha-256 AB:CD:...".
func fingerprint(scope sdp.Attributes) (string, error) {
	for value := range scope.All("fingerprint") {
		hash, digest, _ := strings.Cut(value, " ")
		hash, digest = strings.ToLower(hash), strings.TrimSpace(digest)
		size, strong := digestSizes[hash]
		if !strong {
			continue
		}
		raw, err := hex.DecodeString(strings.ReplaceAll(digest, ":", ""))
		if err != nil || len(raw) != size || len(digest) != 3*size-1 {
			return "", badOffer("a=fingerprint:%s must be %d hexadecimal bytes between colons", hash, size)
		}
		return hash + " " + strings.ToUpper(digest), nil
	}
	return "", badOffer("the offer has no a=fingerprint with sha-256, sha-384, sha-512 or sha-224")
}
