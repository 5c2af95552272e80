package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

type wrappedTransport struct{ http.RoundTripper }

func TestRequestsGoAsTheProgramsDefaultsSay(t *testing.T) {
	door := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer door.Close()
	trusting := door.Client().Transport
	for name, change := range map[string]func(){
		"client":            func() { http.DefaultClient = door.Client() },
		"transport":         func() { http.DefaultTransport = trusting },
		"wrapped transport": func() { http.DefaultTransport = wrappedTransport{trusting} },
	} {
		t.Run(name, func(t *testing.T) {
			client, transport := http.DefaultClient, http.DefaultTransport
			defer func() { http.DefaultClient, http.DefaultTransport = client, transport }()
			change()
			_, watchErr := Watch(t.Context(), door.URL+"/whep/cup/game", WatchOptions{})
			_, publishErr := Publish(t.Context(), door.URL+"/whip/cup/game", PublishOptions{})
			for _, err := range []error{watchErr, publishErr} {
				if refusal, ok := errors.AsType[*RefusedError](err); !ok || refusal.Status != http.StatusForbidden {
					t.Errorf("the door's refusal was not heard: %v", err)
				}
			}
		})
	}
}

// Such a transport turns HTTP/2 on by itself, which a plain copy of it would offer and then not speak.
func TestAPlainTransportReachesADoorOverHTTP2(t *testing.T) {
	door := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	door.EnableHTTP2 = true
	door.StartTLS()
	defer door.Close()
	plain, usual := new(http.Transport), http.DefaultTransport
	plain.CloseIdleConnections() // which makes its TLS configuration
	plain.TLSClientConfig.RootCAs = door.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	http.DefaultTransport = plain
	defer func() { http.DefaultTransport = usual }()
	_, err := Watch(t.Context(), door.URL+"/whep/cup/game", WatchOptions{})
	if refusal, ok := errors.AsType[*RefusedError](err); !ok || refusal.Status != http.StatusForbidden {
		t.Errorf("the door's refusal was not heard: %v", err)
	}
}
