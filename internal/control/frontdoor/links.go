package frontdoor

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/token"
)

// otherDoors is how many alternatives a client is given. With a tenth of the fleet lost,
// one in ten thousand would find four all gone, and a large event has several such viewers.
const otherDoors = 8

// linkOtherDoors lists doors for the client to fail over to. It leaves out itself and the given
// nodes: those that the client has just fled, which membership is slow to miss,
// and last the one that holds the session, whose failure is the likeliest reason to need a door.
// The doors of the nodes in first lead the list, even if membership has given them up.
func (d *Door) linkOtherDoors(header http.Header, r *http.Request, first []string, except ...string) {
	d.linkDoors(header, r, d.config.Zone, first, except...)
}

// linkDoors is linkOtherDoors for a client that belongs in some zone.
func (d *Door) linkDoors(header http.Header, r *http.Request, zone string, first []string, except ...string) {
	view := d.config.Members()
	kind := d.kindFor(r, view)
	var doors []fleet.Member
	for _, name := range first {
		if member, ok := view.Find(name); ok && member.HasDoor(kind) {
			doors = append(doors, member)
		}
	}
	doors = fleet.Sample(doors, otherDoors/2)
	unfit := func(door fleet.Member) bool {
		return door.Name == d.config.Name || slices.Contains(except, door.Name) || slices.Contains(first, door.Name)
	}
	near, far := view.SampleDoors(kind, zone, otherDoors+1+len(except))
	fit, far := slices.DeleteFunc(slices.Clone(near), unfit), slices.DeleteFunc(far, unfit)
	if len(fit) == 0 && len(far) > 0 && len(except) > 0 && fromViewer(r) {
		fit = d.lastResort(near, except[len(except)-1])
	}
	doors = append(doors, inTurn(fit, far)...)
	for _, door := range doors[:min(len(doors), otherDoors)] {
		header.Add("Link", "<"+door.URL+`>; rel="alternate"`)
	}
}

// lostDoors is how many doors that gossip has given up are named at a time.
const lostDoors = 2

// linkLostDoors names doors that may be on the other side of a cut. They are no alternatives, since they are more often dead.
func (d *Door) linkLostDoors(header http.Header, r *http.Request) {
	parted := d.config.Parted()
	if len(parted) == 0 {
		return
	}
	kind := d.kindFor(r, d.config.Members())
	doors := slices.DeleteFunc(slices.Clone(parted), func(m fleet.Member) bool { return !m.HasDoor(kind) })
	if slices.ContainsFunc(doors, fleet.Member.TakesCrowds) {
		doors = slices.DeleteFunc(doors, func(m fleet.Member) bool { return !m.TakesCrowds() })
	}
	for _, door := range fleet.Sample(doors, lostDoors) {
		header.Add("Link", "<"+door.URL+`>; rel="related"`)
	}
}

// lastResort returns one door of a small zone, without which its viewers' next move would take them abroad:
// this one, or else one that the client has fled and that may be back by then.
func (d *Door) lastResort(near []fleet.Member, holder string) []fleet.Member {
	near = slices.DeleteFunc(near, func(door fleet.Member) bool { return door.Name == holder })
	own := slices.IndexFunc(near, func(door fleet.Member) bool { return door.Name == d.config.Name })
	near = near[max(own, 0):]
	return near[:min(len(near), 1)]
}

func fromViewer(r *http.Request) bool {
	return strings.HasPrefix(r.Pattern, "/whep/") || strings.HasPrefix(r.Pattern, "/streams/")
}

// kindFor returns the kind of door that would serve the client. A public door's viewer is sent to public ones,
// unless there is no other and it shows a good token.
func (d *Door) kindFor(r *http.Request, view *fleet.View) fleet.DoorKind {
	// A sender has shown a token, and a session's URL needs none.
	kind := fleet.DoorKind{HTTPS: d.secure(r), Public: d.config.Public && fromViewer(r), Crowd: fromViewer(r)}
	if shown := token.Bearer(r); kind.Public && shown != "" {
		near, far := view.SampleDoors(kind, d.config.Zone, 2)
		if !slices.ContainsFunc(append(near, far...), func(door fleet.Member) bool { return door.Name != d.config.Name }) {
			_, _, err := d.config.Tokens.CheckViewer(shown, token.Ticket{}, r.PathValue("broadcast"), time.Now())
			kind.Public = err != nil
		}
	}
	return kind
}

// forwardedHTTPS finds the protocol in a Forwarded header, where it may be quoted and in any case (RFC 7239).
var forwardedHTTPS = regexp.MustCompile(`(?i)\bproto="?https`)

// secure reports whether the client speaks HTTPS, if only as far as a load balancer. A browser
// would refuse it a door that does not, and any other client would give its token away.
func (d *Door) secure(r *http.Request) bool {
	return r.TLS != nil || isHTTPS(d.config.URL) || isHTTPS(r.Header.Get("Origin")) ||
		slices.ContainsFunc(r.Header.Values("X-Forwarded-Proto"), func(list string) bool { return strings.Contains(strings.ToLower(list), "https") }) ||
		slices.ContainsFunc(r.Header.Values("Forwarded"), forwardedHTTPS.MatchString)
}

func isHTTPS(url string) bool { return strings.HasPrefix(url, "https:") }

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
