package frontdoor

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"spillway.example/spillway/internal/fleet"
)

// otherDoors is how many alternatives a client is given. With a third of the
// fleet lost, about one client in eighty finds all four gone.
const otherDoors = 4

// linkOtherDoors lists doors for the client to fail over to. It leaves out the
// node that holds the session, whose failure is the likeliest reason to need one.
func (d *Door) linkOtherDoors(header http.Header, holder string) {
	unfit := func(door fleet.Member) bool { return door.Name == d.config.Name || door.Name == holder }
	near, far := d.config.Members().SampleDoors(d.config.Zone, otherDoors+2)
	for _, door := range inTurn(slices.DeleteFunc(near, unfit), slices.DeleteFunc(far, unfit)) {
		header.Add("Link", "<"+door.URL+`>; rel="alternate"`)
	}
}

// inTurn orders the doors as a client should try them. A viewer is seated in the zone of the door
// that it asks, so the first is near. If that fails too the zone may be lost, so the second is far.
func inTurn(near, far []fleet.Member) (doors []fleet.Member) {
	for len(doors) < otherDoors && len(near)+len(far) > 0 {
		if len(near) > 0 {
			doors, near = append(doors, near[0]), near[1:]
		}
		near, far = far, near
	}
	return doors
}

// ICEServer is a STUN or TURN server that clients are told of (RFC 9725, section 4.6).
type ICEServer struct{ link string }

var iceServerForm = regexp.MustCompile(`^(stuns?|turns?):(?://)?(?:([^:]+):(.+)@)?([\w.:\[\]-]+(?:\?transport=(?:udp|tcp))?)$`)

// ParseICEServer reads turn:USER:PASSWORD@HOST:PORT?transport=udp, and the
// like for turns, stun and stuns. The user and password may be percent-encoded.
func ParseICEServer(text string) (ICEServer, error) {
	parts := iceServerForm.FindStringSubmatch(text)
	if parts == nil {
		return ICEServer{}, errors.New("a server is written turn:USER:PASSWORD@HOST:PORT, perhaps with ?transport=tcp")
	}
	scheme, host := parts[1], parts[4]
	link := fmt.Sprintf(`<%s:%s>; rel="ice-server"`, scheme, host)
	if parts[2] == "" {
		if strings.HasPrefix(scheme, "turn") {
			return ICEServer{}, errors.New("browsers refuse a TURN server without credentials: write turn:USER:PASSWORD@HOST:PORT")
		}
		return ICEServer{link}, nil
	}
	for i, name := range []string{"username", "credential"} {
		value, err := url.PathUnescape(parts[2+i])
		if err != nil || strings.ContainsFunc(value, unicode.IsControl) {
			return ICEServer{}, fmt.Errorf("the %s has a control character or a bad %% escape", name)
		}
		link += fmt.Sprintf(`; %s="%s"`, name, quotedPair.Replace(value))
	}
	return ICEServer{link + `; credential-type="password"`}, nil
}

var quotedPair = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
