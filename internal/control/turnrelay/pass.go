package turnrelay

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/secret"
)

// A user name is EXPIRY,SESSION,KEY,ADDRESS,... and its password is a MAC of that. So any door knows whom it may reach, and keeps nothing.

const (
	// passLife ends a pass of release 0.8.0, which names no session, and any pass at a door of that release.
	passLife = 24 * time.Hour
	// longestName is STUN's limit on a user name.
	longestName = 512
)

// Pass returns the credentials with which a viewer can reach the edges of one answer, and nothing else, for as long as its session lasts.
// The session is given as Config.Ended takes it, with a slash and no comma. Pass reports false if the relay could reach no edge.
func Pass(ring *secret.Ring, session, answer string, now time.Time) (user, password string, ok bool) {
	key := ring.Keys(secret.Relays)[0]
	user = fmt.Sprintf("%d,%s,%s", now.Add(passLife).Unix(), session, nameOf(key))
	var peers []string
	for line := range strings.Lines(answer) {
		fields := strings.Fields(line)
		if len(fields) < 6 || !strings.HasPrefix(line, "a=candidate:") || !strings.EqualFold(fields[2], "udp") {
			continue
		}
		// Browsers ask for no relay of IPv6.
		if peer, err := netip.ParseAddrPort(fields[4] + ":" + fields[5]); err == nil && !slices.Contains(peers, peer.String()) && len(user)+len(peer.String()) < longestName {
			user, peers = user+","+peer.String(), append(peers, peer.String())
		}
	}
	return user, passwordOf(key, user), peers != nil
}

func passwordOf(key []byte, user string) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(user))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:18])
}

func nameOf(key []byte) string { return passwordOf(key, "")[:6] }

// password returns that of a user name which has not expired, and whose secret the fleet still has.
func password(ring *secret.Ring, user string, now time.Time) (string, bool) {
	fields := strings.SplitN(user, ",", 4)
	if expires, err := strconv.ParseInt(fields[0], 10, 64); err != nil || len(fields) < 4 || expires < now.Unix() && sessionOf(user) == "" {
		return "", false
	}
	for _, key := range ring.Keys(secret.Relays) {
		if nameOf(key) == fields[2] {
			return passwordOf(key, user), true
		}
	}
	return "", false
}

// sessionOf returns the session that a user name is for, or "" if it names none.
func sessionOf(user string) string {
	if fields := strings.Split(user, ","); len(fields) > 1 && strings.Contains(fields[1], "/") {
		return fields[1]
	}
	return ""
}

// peersOf reads a user name that has shown its password.
func peersOf(user string) (peers []netip.AddrPort) {
	for _, field := range strings.Split(user, ",")[3:] {
		if peer, err := netip.ParseAddrPort(field); err == nil {
			peers = append(peers, peer)
		}
	}
	return peers
}
