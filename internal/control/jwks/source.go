package jwks

import (
	"context"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxBytes = 1 << 20
	// leastRSABits is what RFC 7518 requires.
	leastRSABits = 2048
)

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

// keys is one content of a source.
type keys struct {
	text []byte
	find jwt.Keyfunc
}

// parse leaves out the keys that cannot check a token, as RFC 7517 asks. It fails if none is left, since that is more likely a fault than a wish.
func parse(text []byte) (*keys, error) {
	var set struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(text, &set); err != nil {
		return nil, fmt.Errorf(`it is no JWKS, which is JSON like {"keys": [...]}: %w`, err)
	}
	var usable []jwkset.JWK
	for _, raw := range set.Keys {
		key, err := jwkset.NewJWKFromRawJSON(raw, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
		if err != nil || key.Marshal().USE == jwkset.UseEnc {
			continue
		}
		if public, isRSA := key.Key().(*rsa.PublicKey); !isRSA || public.N.BitLen() >= leastRSABits {
			usable = append(usable, key)
		}
	}
	if len(usable) == 0 {
		return nil, errors.New(`its member "keys" has no public key for RS256 of 2,048 bits or more, ES256 or EdDSA`)
	}
	storage := jwkset.NewMemoryStorage()
	if err := storage.KeyReplaceAll(context.Background(), usable); err != nil {
		return nil, err
	}
	finder, err := keyfunc.New(keyfunc.Options{Storage: storage})
	if err != nil {
		return nil, err
	}
	return &keys{text, finder.Keyfunc}, nil
}
