package turnrelay

import (
	"crypto/hmac"
	"crypto/rand"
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

// A user name is EXPIRY,RANDOM,KEY,ADDRESS,... and its password is a MAC of that. So any door knows whom it may reach, and keeps nothing.

const (
	// passLife outlasts any session, since a client shows its password again whenever it renews its relay.
	passLife = 24 * time.Hour
	// mostPeers keeps a user name within STUN's 512 bytes.
	mostPeers = 20
)

// Pass returns the credentials with which a viewer can reach the edges of one answer, and nothing else. It reports false if the relay could reach none.
func Pass(ring *secret.Ring, answer string, now time.Time) (user, password string, ok bool) {
	var peers []string
	for line := range strings.Lines(answer) {
		fields := strings.Fields(line)
		if len(fields) < 6 || !strings.HasPrefix(line, "a=candidate:") || !strings.EqualFold(fields[2], "udp") {
			continue
		}
		// Browsers ask for no relay of IPv6.
		if peer, err := netip.ParseAddrPort(fields[4] + ":" + fields[5]); err == nil && !slices.Contains(peers, peer.String()) && len(peers) < mostPeers {
			peers = append(peers, peer.String())
		}
	}
	key := ring.Keys(secret.Relays)[0]
	user = fmt.Sprintf("%d,%.8s,%s,%s", now.Add(passLife).Unix(), rand.Text(), nameOf(key), strings.Join(peers, ","))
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
	if expires, err := strconv.ParseInt(fields[0], 10, 64); err != nil || len(fields) < 4 || expires < now.Unix() {
		return "", false
	}
	for _, key := range ring.Keys(secret.Relays) {
		if nameOf(key) == fields[2] {
			return passwordOf(key, user), true
		}
	}
	return "", false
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
