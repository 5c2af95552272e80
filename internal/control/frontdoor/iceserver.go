package frontdoor

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha1"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"time"
	"unicode"
)

// ICEServer is a STUN or TURN server that clients are told of (RFC 9725, section 4.6).
type ICEServer struct {
	link   string
	secret string // shared with the server, if each client gets a password of its own
}

// turnPasswordLife outlasts any session: a TURN server may check the password again whenever a client renews its relay.
const turnPasswordLife = 24 * time.Hour

var iceServerForm = regexp.MustCompile(`^(stuns?|turns?):(?://)?(?:([^:]+):(.+)@)?([\w.:\[\]-]+(?:\?transport=(?:udp|tcp))?)$`)

// ParseICEServer reads turn:USER:PASSWORD@HOST:PORT?transport=udp, and the
// like for turns, stun and stuns. The user and password may be percent-encoded.
// A TURN server without them needs a secret, from which passwords are made.
func ParseICEServer(text, secret string) (ICEServer, error) {
	parts := iceServerForm.FindStringSubmatch(text)
	if parts == nil {
		return ICEServer{}, errors.New("a server is written turn:USER:PASSWORD@HOST:PORT, perhaps with ?transport=tcp")
	}
	scheme, host := parts[1], parts[4]
	link := fmt.Sprintf(`<%s:%s>; rel="ice-server"`, scheme, host)
	if parts[2] == "" {
		if !strings.HasPrefix(scheme, "turn") {
			return ICEServer{link: link}, nil
		}
		if secret == "" {
			return ICEServer{}, errors.New("browsers refuse a TURN server without credentials: write turn:USER:PASSWORD@HOST:PORT, or give --turn-secret")
		}
		return ICEServer{link, secret}, nil
	}
	for i, name := range []string{"username", "credential"} {
		value, err := url.PathUnescape(parts[2+i])
		if err != nil || strings.ContainsFunc(value, unicode.IsControl) {
			return ICEServer{}, fmt.Errorf("the %s has a control character or a bad %% escape", name)
		}
		link += fmt.Sprintf(`; %s="%s"`, name, quotedPair.Replace(value))
	}
	return ICEServer{link: link + `; credential-type="password"`}, nil
}

// linkAt returns the Link header's value for a client that asks now. A password is made as TURN servers
// expect it (draft-uberti-behave-turn-rest): it is the HMAC of a user name that begins with its expiry.
func (s ICEServer) linkAt(now time.Time) string {
	if s.secret == "" {
		return s.link
	}
	user := fmt.Sprintf("%d:%.10s", now.Add(turnPasswordLife).Unix(), rand.Text())
	mac := hmac.New(sha1.New, []byte(s.secret))
	mac.Write([]byte(user))
	return fmt.Sprintf(`%s; username=%q; credential=%q; credential-type="password"`, s.link, user, base64.StdEncoding.EncodeToString(mac.Sum(nil)))
}

var quotedPair = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
