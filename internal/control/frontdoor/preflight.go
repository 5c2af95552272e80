package frontdoor

import (
	"net/http"
	"strconv"
	"time"

	"spillway.example/spillway/internal/control/fleet"
)

// whepExtension is the link relation that announces what a viewer's session has beyond WHEP: several streams, and PATCH with JSON.
const whepExtension = "urn:spillway:whep:session"

// checkSender answers GET and HEAD at a WHIP endpoint. With ?check it also judges the token as for an offer, and says how
// many origins the fleet has. So the ingest gateway, which holds no secret, can refuse an encoder before it takes any media.
func (d *Door) checkSender(w http.ResponseWriter, r *http.Request) error {
	if r.URL.Query().Has("check") {
		if err := d.mayPublish(r); err != nil {
			d.noteBadToken(r, err)
			return err
		}
		w.Header().Set("Spillway-Origins", strconv.Itoa(len(d.config.Members().WithRole(fleet.Origin))))
	}
	return describeEndpoint(w, r)
}

func (d *Door) mayPublish(r *http.Request) error {
	_, err := d.identifySender(r)
	return err
}

// describeWHEPEndpoint adds the profile by which a player tells WHEP from other uses of SDP.
func describeWHEPEndpoint(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Link", `<urn:ietf:params:whep>; rel="profile"`)
	return describeEndpoint(w, r)
}

// Some clients ask for the TURN servers with OPTIONS before they make an offer (RFC 9725, section 4.6).
// The links hold credentials, so only a client whose offer would be authorised gets them.

func (d *Door) tellSenderOfICEServers(w http.ResponseWriter, r *http.Request) error {
	if d.mayPublish(r) == nil {
		d.linkICEServers(w.Header())
	}
	return nil
}

func (d *Door) tellViewerOfICEServers(w http.ResponseWriter, r *http.Request) error {
	if _, err := d.identify(r, nil); err == nil {
		d.linkICEServers(w.Header())
	}
	return nil
}

func (d *Door) linkICEServers(header http.Header) {
	for _, server := range d.config.ICEServers {
		header.Add("Link", server.linkAt(time.Now()))
	}
}
