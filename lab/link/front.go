package link

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

// maxDescription bounds an SDP body. Chromium's offer of four streams is 21 kB.
const maxDescription = 1 << 20

// FrontConfig describes a Front.
type FrontConfig struct {
	Listen   netip.AddrPort // the zero value is a free port on loopback
	Server   string         // the WHIP or WHEP server's base URL
	Settings Settings
	Seed     uint64
}

// Front puts a link between stock clients and a WHIP or WHEP server. It passes HTTP on,
// with the link's delay, and points each answer's candidates at a Proxy. It hides every
// way around the link: TCP candidates, the client's candidates and Link headers.
type Front struct {
	server *http.Server
	url    string

	mu       sync.Mutex
	settings Settings
	seed     uint64
	proxies  map[route]*Proxy // nil once closed
}

// route leads from the address at which a client reached the front to one of the server's candidates.
type route struct {
	local  netip.Addr
	target netip.AddrPort
}

// ListenFront starts a front.
func ListenFront(config FrontConfig) (*Front, error) {
	if err := config.Settings.Validate(); err != nil {
		return nil, err
	}
	server, err := url.Parse(config.Server)
	if err != nil || server.Host == "" || server.Scheme != "http" && server.Scheme != "https" {
		return nil, fmt.Errorf("%q is not an http or https URL", config.Server)
	}
	listener, err := net.Listen("tcp", cmp.Or(config.Listen, anyLoopbackPort).String())
	if err != nil {
		return nil, fmt.Errorf("link: %w", err)
	}
	f := &Front{
		url: "http://" + listener.Addr().String(), settings: config.Settings, seed: config.Seed,
		proxies: map[route]*Proxy{},
	}
	f.server = &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: &httputil.ReverseProxy{
		Rewrite:        func(r *httputil.ProxyRequest) { f.passRequest(r, server) },
		ModifyResponse: func(r *http.Response) error { return f.passResponse(r, server) },
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}}
	go f.server.Serve(listener) //nolint:errcheck // it returns only when closed
	return f, nil
}

// URL returns the base URL for clients to use in place of the server's.
func (f *Front) URL() string { return f.url }

// Set changes every client's link.
func (f *Front) Set(settings Settings) {
	f.mu.Lock()
	f.settings = settings
	f.mu.Unlock()
	f.eachProxy(func(p *Proxy) { p.Set(settings) })
}

// Rebind gives every client a new port toward the server, as a change of network would.
func (f *Front) Rebind() { f.eachProxy((*Proxy).Rebind) }

// Counters returns the media totals over all clients so far.
func (f *Front) Counters() (total Traffic) {
	f.eachProxy(func(p *Proxy) { total = total.Plus(p.Counters()) })
	return total
}

// Close stops the front and its proxies.
func (f *Front) Close() {
	f.server.Close()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.proxies {
		p.Close()
	}
	f.proxies = nil
}

func (f *Front) eachProxy(do func(*Proxy)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.proxies {
		do(p)
	}
}

func (f *Front) wait() {
	f.mu.Lock()
	delay := f.settings.Delay
	f.mu.Unlock()
	time.Sleep(delay)
}

func (f *Front) passRequest(r *httputil.ProxyRequest, server *url.URL) {
	r.SetURL(server)
	r.Out.Header.Del("Accept-Encoding") // an answer has to be readable here
	if carriesCandidates(r.In.Header) && r.Out.Body != nil {
		// If the body cannot be read, the server gets an empty one and refuses it.
		offer, _ := rewriteCandidates(r.Out.Body, func(netip.AddrPort) (netip.AddrPort, error) { return netip.AddrPort{}, nil })
		r.Out.Body, r.Out.ContentLength = io.NopCloser(strings.NewReader(offer)), int64(len(offer))
	}
	f.wait()
}

func (f *Front) passResponse(r *http.Response, server *url.URL) error {
	defer f.wait()
	r.Header.Del("Link")
	if path, absolute := strings.CutPrefix(r.Header.Get("Location"), server.Scheme+"://"+server.Host+"/"); absolute {
		r.Header.Set("Location", "/"+path)
	}
	if !carriesCandidates(r.Header) {
		return nil
	}
	defer r.Body.Close()
	local := r.Request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).AddrPort().Addr().Unmap()
	answer, err := rewriteCandidates(r.Body, func(target netip.AddrPort) (netip.AddrPort, error) {
		return f.proxyFor(route{local, target})
	})
	r.Body, r.ContentLength = io.NopCloser(strings.NewReader(answer)), int64(len(answer))
	r.Header.Set("Content-Length", strconv.Itoa(len(answer)))
	return err
}

func (f *Front) proxyFor(r route) (netip.AddrPort, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.proxies == nil {
		return netip.AddrPort{}, net.ErrClosed
	}
	if f.proxies[r] == nil {
		p, err := Listen(ProxyConfig{
			Listen: netip.AddrPortFrom(r.local, 0), Target: r.target,
			Settings: f.settings, Seed: f.seed + uint64(len(f.proxies))<<32,
		})
		if err != nil {
			return netip.AddrPort{}, err
		}
		f.proxies[r] = p
	}
	return f.proxies[r].Addr(), nil
}

func carriesCandidates(header http.Header) bool {
	kind := header.Get("Content-Type")
	return strings.HasPrefix(kind, "application/sdp") || strings.HasPrefix(kind, "application/trickle-ice-sdpfrag")
}

// rewriteCandidates gives each UDP candidate of a description the address that replace
// returns. It leaves out those for which that is the zero value, and all other candidates.
func rewriteCandidates(body io.Reader, replace func(netip.AddrPort) (netip.AddrPort, error)) (string, error) {
	const protocol, address, port = 2, 4, 5 // fields of a=candidate, RFC 8839 section 5.1
	description, err := io.ReadAll(io.LimitReader(body, maxDescription))
	if err != nil {
		return "", err
	}
	var out strings.Builder
	for line := range strings.Lines(string(description)) {
		if !strings.HasPrefix(line, "a=candidate:") {
			out.WriteString(line)
			continue
		}
		fields := strings.Fields(line)
		if len(fields) <= port || !strings.EqualFold(fields[protocol], "udp") {
			continue
		}
		addr, err := netip.ParseAddrPort(net.JoinHostPort(fields[address], fields[port]))
		if err != nil {
			continue // a host name
		}
		if addr, err = replace(addr); err != nil {
			return "", err
		}
		if addr.IsValid() {
			fields[address], fields[port] = addr.Addr().String(), strconv.Itoa(int(addr.Port()))
			out.WriteString(strings.Join(fields, " ") + "\r\n")
		}
	}
	return out.String(), nil
}
