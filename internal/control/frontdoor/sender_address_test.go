package frontdoor

import (
	"net/http"
	"testing"
)

func TestABalancersAddressIsNotTakenForTheSenders(t *testing.T) {
	for _, c := range []struct {
		proxied               bool
		peer, forwarded, want string
	}{
		{false, "10.0.0.9:1", "", "10.0.0.9"},
		{false, "127.0.0.1:1", "", ""},
		{true, "10.0.0.9:1", "unknown", ""},
		{true, "10.0.0.9:1", "203.0.113.9, 10.0.0.8", "203.0.113.9"},
		{true, "203.0.113.9:1", "", "203.0.113.9"},
	} {
		d := &Door{config: Config{Proxied: c.proxied}}
		if got := d.senderAddress(&http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": {c.forwarded}}}); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}
