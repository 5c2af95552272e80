package frontdoor

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// A page without a session asks for the list of streams again and again. Once it has shown its token, it does so at an address that
// is the same for all viewers with the same rights, so a cache can answer for the doors. See journal/waiting-pages.md.

const (
	// A shared address changes every passPeriod. The previous one and the next hold too, since pages keep theirs and clocks differ.
	passPeriod = time.Hour
	passBytes  = 15
	// sharedCaching keeps a list in shared caches for a second. A browser has no use for an old one.
	sharedCaching = "public, max-age=0, s-maxage=1"
)

// pass is the part of a shared address that strangers cannot guess.
func pass(key []byte, broadcast string, scope token.Scope, at time.Time) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s/%s/%d", broadcast, scope.Only(), at.Truncate(passPeriod).Unix())
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:passBytes])
}

// sharedAddress returns a path without the door's prefix. Every door answers for it.
func (d *Door) sharedAddress(broadcast string, scope token.Scope, now time.Time) string {
	address := url.URL{Path: "/streams/" + broadcast + "/" + pass(d.config.Tokens.Ring.Keys(secret.SharedLists)[0], broadcast, scope, now)}
	query := url.Values{}
	if only := scope.Only(); only != "" {
		query.Set("stream", string(only))
	}
	if scope.Terms.Screens > 0 {
		query.Set("hls", "0")
	}
	address.RawQuery = query.Encode()
	return address.String()
}

func (d *Door) accepts(shown, broadcast string, scope token.Scope, now time.Time) bool {
	for _, key := range d.config.Tokens.Ring.Keys(secret.SharedLists) {
		for _, shift := range []time.Duration{0, -passPeriod, passPeriod} {
			if hmac.Equal([]byte(shown), []byte(pass(key, broadcast, scope, now.Add(shift)))) {
				return true
			}
		}
	}
	return false
}

// listShared answers with nothing that depends on the viewer, and so names no other doors.
func (d *Door) listShared(w http.ResponseWriter, r *http.Request) error {
	broadcast, scope := r.PathValue("broadcast"), token.Scope{Terms: signal.Terms{Streams: signal.StreamList(r.URL.Query().Get("stream"))}}
	if r.URL.Query().Has("hls") {
		scope.Terms.Screens = 1
	}
	if err := checkNames(broadcast); err != nil {
		return err
	}
	if !d.accepts(r.PathValue("pass"), broadcast, scope, time.Now()) {
		return signal.Refuse(signal.NotFound, "this address is out of date; take another from /streams/%s", broadcast)
	}
	list, err := d.list(r, broadcast, scope)
	if err != nil {
		return err
	}
	list.AgainMs, list.SpreadMs = d.waiting.nextLook().Milliseconds(), d.waiting.spread(mono.Now(), broadcast).Milliseconds()
	w.Header().Set("Cache-Control", sharedCaching)
	list.write(w, scope)
	return nil
}
