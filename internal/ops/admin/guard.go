package admin

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// guard admits operators. Loopback alone is no protection from the operator's
// own browser, which any web page can aim at it: with a form, or by pointing a
// DNS name of its own at 127.0.0.1.
//
// A scrape goes to doubted if nothing is wrong with its token but that the node does not know who is revoked.
func (c Config) guard(next, doubted http.Handler) http.Handler {
	crossSite := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if crossSite.Check(r) != nil {
			signal.Refuse(signal.Forbidden, "the request comes from another site's page").Write(w)
			return
		}
		if !c.Loopback || !namesLoopback(r.Host) {
			scope := token.Scope{Action: actionFor(r), Broadcast: token.AnyBroadcast}
			if _, err := c.Tokens.Check(shownToken(r), scope, time.Now()); err != nil {
				if scope.Action == token.Metrics && revocation.IsDoubt(err) {
					doubted.ServeHTTP(w, r)
					return
				}
				w.Header().Set("WWW-Authenticate", `Basic realm="spillway: any user, and an admin or read token as the password"`)
				signInRefusal(r, err).Write(w)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// signInRefusal makes a 401 of a 403 at the fleet page, since a browser keeps its password until it gets one.
func signInRefusal(r *http.Request, err error) *signal.Refusal {
	refusal := signal.AsRefusal(err)
	if _, _, typed := r.BasicAuth(); typed && r.URL.Path == "/" && (refusal.Reason == signal.Forbidden || refusal.Reason == signal.Revoked) {
		return signal.Refuse(signal.Unauthorized, "%s. Load the page again, and give an admin or read token as the password", refusal.Detail)
	}
	return refusal
}

// onlyHealth gathers the series that say what /readyz tells anybody. Their reader's token may have been revoked.
type onlyHealth struct{ all prometheus.Gatherer }

func (h onlyHealth) Gather() ([]*dto.MetricFamily, error) {
	families, err := h.all.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		return family.GetName() != "spillway_state" && family.GetName() != "spillway_revocation_store_bad"
	}), err
}

// actionFor returns the least action that allows a request. A token reads no more than it must:
// the fleet view names senders and their addresses, and a profile costs processor time.
func actionFor(r *http.Request) token.Action {
	switch {
	case r.URL.Path == "/metrics":
		return token.Metrics
	case (r.Method == http.MethodGet || r.Method == http.MethodHead) && !strings.HasPrefix(r.URL.Path, profiles):
		return token.Read
	}
	return token.Admin
}

// shownToken also takes a Basic password, for which a browser asks by itself.
func shownToken(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	return token.Bearer(r)
}

func namesLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}
