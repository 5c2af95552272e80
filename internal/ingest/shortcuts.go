package ingest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strings"
)

// keyForm is short enough for any encoder's field, and long enough not to be guessed, since it stands for a token.
var keyForm = regexp.MustCompile(`^[A-Za-z0-9_.-]{12,64}$`)

// shortcuts holds the addresses of encoders that cannot send their own.
type shortcuts struct {
	byKey map[[sha256.Size]byte]string // hashed, so that a lookup's time tells nothing of a key
	ports []portFeed
}

// portFeed is an SRT port whose every caller has one address.
type portFeed struct{ listen, address string }

// parseShortcuts reads the values of --feed. No error quotes one, since it holds a token.
func parseShortcuts(feeds []string, hasPassphrase bool) (s shortcuts, _ error) {
	s.byKey = map[[sha256.Size]byte]string{}
	for i, text := range strings.Fields(strings.Join(feeds, " ")) {
		if err := s.add(text, hasPassphrase); err != nil {
			return s, fmt.Errorf("--feed number %d: %w", i+1, err)
		}
	}
	return s, nil
}

func (s *shortcuts) add(text string, hasPassphrase bool) error {
	key, target, _ := strings.Cut(text, "=")
	hash := sha256.Sum256([]byte(key))
	host, _, notPort := net.SplitHostPort(key)
	if notPort != nil && !keyForm.MatchString(key) {
		return errors.New("write KEY=BROADCAST/STREAM?token=TOKEN, where KEY is an SRT port such as :9001, or 12 to 64 of A-Z a-z 0-9 _ . - as from `openssl rand -hex 8`")
	}
	if _, err := parseAddress(target, address{}); err != nil {
		return errors.New(refusalOf(err).Detail)
	}
	switch ip, _ := netip.ParseAddr(host); {
	case notPort != nil && s.byKey[hash] != "":
		return errors.New("an earlier one has the same key")
	case notPort != nil:
		s.byKey[hash] = target
	case !hasPassphrase && !ip.IsLoopback():
		return errors.New("anybody who reaches its port could publish: give the gateway and the encoder an SRT passphrase (--srt-passphrase)")
	default:
		s.ports = append(s.ports, portFeed{key, target})
	}
	return nil
}

// expand returns the address that a caller's text stands for. A key may follow any path, since RTMP encoders insist on one.
func (s shortcuts) expand(text string) string {
	key := strings.TrimSpace(text[strings.LastIndex(text, "/")+1:])
	if target, known := s.byKey[sha256.Sum256([]byte(key))]; known {
		return target
	}
	return text
}
