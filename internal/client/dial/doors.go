package dial

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// maxLearnedDoors bounds what a server can add to the list.
const maxLearnedDoors = 8

// Doors lists front doors by base URL. It is immutable.
type Doors struct {
	// All is the order in which to try them. Until more are learned, the endpoint's own is first.
	All        []string
	configured []string
}

// ParseEndpoint takes a WHIP or WHEP endpoint, and the base URLs of other front doors that serve
// the same path. A proxy may serve Spillway below a prefix: whatever precedes root, such as
// "/whep/", belongs to that door alone and is not part of the path.
func ParseEndpoint(endpoint, root string, others []string) (doors Doors, path string, query url.Values, err error) {
	u, err := parseHTTP(endpoint)
	if err != nil {
		return Doors{}, "", nil, err
	}
	if query, err = url.ParseQuery(u.RawQuery); err != nil { // a mistyped priority must not pass for none
		return Doors{}, "", nil, fmt.Errorf("the endpoint's query is malformed: %w", err)
	}
	path = u.EscapedPath()
	prefix := path[:max(strings.Index(path, root), 0)]
	bases := []string{(&url.URL{Scheme: u.Scheme, User: u.User, Host: u.Host}).String() + prefix}
	for _, door := range others {
		base, err := parseDoor(door)
		if err != nil {
			return Doors{}, "", nil, err
		}
		if !slices.Contains(bases, base) {
			bases = append(bases, base)
		}
	}
	return Doors{All: bases, configured: bases}, path[len(prefix):], query, nil
}

// Learn puts a server's alternatives first, since the door in use may be the node that
// fails. It keeps their order, which the server draws anew for each client. Doors that were
// learned before go last: a server does not list itself, and may list only doors that are dead.
func (d Doors) Learn(bases []string) Doors {
	all := d.Usable(bases)
	if len(all) == 0 {
		return d
	}
	for _, base := range d.configured {
		if !slices.Contains(all, base) {
			all = append(all, base)
		}
	}
	for _, base := range d.All {
		if len(all) < maxLearnedDoors+len(d.configured) && !slices.Contains(all, base) {
			all = append(all, base)
		}
	}
	d.All = all
	return d
}

// Usable returns those of a server's doors that the client may ask.
func (d Doors) Usable(bases []string) (usable []string) {
	for _, base := range bases[:min(len(bases), maxLearnedDoors)] {
		if base, err := parseDoor(base); err == nil && !downgrades(d.Home(), base) && !slices.Contains(usable, base) {
			usable = append(usable, base)
		}
	}
	return usable
}

// Home returns the endpoint's own door.
func (d Doors) Home() string { return d.configured[0] }

// Prefer puts a door first.
func (d Doors) Prefer(base string) Doors {
	others := slices.DeleteFunc(slices.Clone(d.All), func(other string) bool { return other == base })
	d.All = slices.Insert(others, 0, base)
	return d
}

func parseDoor(base string) (string, error) {
	_, err := parseHTTP(base)
	return strings.TrimSuffix(base, "/"), err
}

func parseHTTP(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not an http or https URL", text)
	}
	return u, nil
}

// downgrades reports whether going from one door to the other would send the token in the clear.
func downgrades(from, to string) bool {
	return strings.HasPrefix(from, "https:") && !strings.HasPrefix(to, "https:")
}
