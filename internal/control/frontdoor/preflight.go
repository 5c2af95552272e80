package frontdoor

import (
	"net/http"
	"strconv"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/token"
)

// checkSender answers GET and HEAD at a WHIP endpoint. With ?check it also judges the token as for an offer, and says how
// many origins the fleet has. So the ingest gateway, which holds no secret, can refuse an encoder before it takes any media.
func (d *Door) checkSender(w http.ResponseWriter, r *http.Request) error {
	if r.URL.Query().Has("check") {
		scope := token.Scope{Action: token.Publish, Broadcast: r.PathValue("broadcast"), Stream: r.PathValue("stream")}
		if _, err := d.config.Tokens.Check(token.Bearer(r), scope, time.Now()); err != nil {
			return err
		}
		w.Header().Set("Spillway-Origins", strconv.Itoa(len(d.config.Members().WithRole(fleet.Origin))))
	}
	return describeEndpoint(w, r)
}
