package jwks

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxBytes = 1 << 20

// source is a URL, or else a file.
type source struct {
	url  *url.URL
	path string
}

func parseSource(location string) (source, error) {
	if !strings.Contains(location, "://") {
		return source{path: location}, nil
	}
	address, err := url.Parse(location)
	if err != nil {
		return source{}, err
	}
	return source{url: address}, checkURL(address)
}

func checkURL(address *url.URL) error {
	ip, _ := netip.ParseAddr(address.Hostname())
	if address.Scheme == "https" && address.Host != "" || address.Scheme == "http" && (ip.IsLoopback() || address.Hostname() == "localhost") {
		return nil
	}
	return errors.New("give a file or an https URL, since whoever could change the keys on their way could sign tokens")
}

func (s source) String() string {
	if s.url == nil {
		return s.path
	}
	return s.url.Redacted()
}

var client = http.Client{CheckRedirect: func(next *http.Request, before []*http.Request) error {
	if len(before) > 5 {
		return errors.New("it redirects too often")
	}
	return checkURL(next.URL)
}}

func (s source) open(ctx context.Context) (io.ReadCloser, error) {
	if s.url == nil {
		return os.Open(s.path)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("it answers %s", response.Status), response.Body.Close())
	}
	return response.Body, nil
}

func (s source) read(ctx context.Context) ([]byte, error) {
	content, err := s.open(ctx)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(content, unicode.BOMOverride(transform.Nop)), maxBytes+1))
	if len(text) > maxBytes {
		return nil, errors.New("it has over 1 MiB")
	}
	return text, err
}
