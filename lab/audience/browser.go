package audience

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

// browser makes one viewer's HTTP requests as the player's are made: on connections of its own, with HTTP/2 where
// there is TLS, and with a preflight before any that goes to another door than the page's.
//
// It waits out the round trips that all this takes on the viewer's link. Those of the first connection are
// not counted, since a page has opened that one before it makes its offer; the door pays for it all the same.
type browser struct {
	plain     plainTransport
	secure    func() *http.Transport
	home      string // the host that served the page
	roundTrip time.Duration
	opened    atomic.Bool
}

func newBrowser(endpoint string, roots *x509.CertPool, roundTrip time.Duration) *browser {
	b := &browser{roundTrip: roundTrip}
	if page, err := url.Parse(endpoint); err == nil {
		b.home = page.Host
	}
	setUp := roundTrip
	if roots != nil {
		setUp += roundTrip
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if b.opened.Swap(true) {
			time.Sleep(setUp)
		}
		return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
	}
	b.plain.dial = dial
	b.secure = sync.OnceValue(func() *http.Transport {
		// A browser resumes its TLS session at a door that has closed its idle connection.
		config := &tls.Config{RootCAs: roots, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		return &http.Transport{DialContext: dial, TLSClientConfig: config, ForceAttemptHTTP2: true}
	})
	return b
}

func (b *browser) send(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "http" {
		return b.plain.RoundTrip(request)
	}
	return b.secure().RoundTrip(request)
}

// RoundTrip implements http.RoundTripper.
func (b *browser) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host != b.home {
		preflight, err := http.NewRequestWithContext(request.Context(), http.MethodOptions, request.URL.String(), nil)
		if err != nil {
			return nil, err
		}
		response, err := b.send(preflight)
		if err != nil {
			return nil, err
		}
		response.Body.Close()
		time.Sleep(b.roundTrip)
	}
	return b.send(request)
}

// close ends the connections, once a request that has just been made has had its time.
func (b *browser) close() {
	time.AfterFunc(b.roundTrip+goodbyeWait, func() {
		b.plain.CloseIdleConnections()
		b.secure().CloseIdleConnections()
	})
}
