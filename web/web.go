// Package web serves the pages that are built into the binary: the player, the check of a device, the publisher and the
// fleet view. They are plain ES modules, which a node bundles when they are first asked for.
package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
)

//go:embed pages assets
var files embed.FS

// basePolicy allows nothing inline and no script but our own. The player's clock is a worker made
// from a blob, because a page of another origin cannot load a worker from us.
const basePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; "

const (
	// Viewers and senders fail over to front doors that they learn of later.
	clientPolicy = basePolicy + "connect-src http: https:; media-src blob: http: https:; worker-src blob:"
	// Pages that can open a camera or drain a node may not be framed.
	publishPolicy = clientPolicy + "; frame-ancestors 'none'"
	fleetPolicy   = basePolicy + "connect-src 'self'; frame-ancestors 'none'"
)

// The watch page may be framed by anyone. It takes its libraries from another front door if its own has gone.
var watchPolicy = clientPolicy + "; script-src-elem 'self' " + hashSource("hls.js") + " " + hashSource("cea608.js")

// hashSource allows this very version of a library, from any address.
func hashSource(library string) string {
	hash := sha256.Sum256(embedded(vendor + library))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

// MountPublic adds a front door's pages: /watch/{broadcast}, /check/{broadcast}, /publish/{broadcast}/{stream} and
// /assets/. They hold no secrets, so they need no token.
func MountPublic(mux *http.ServeMux) {
	mux.Handle("GET /watch/{broadcast}", page("watch.html", "../", watchPolicy))
	mux.Handle("GET /publish/{broadcast}/{stream}", page("publish.html", "../../", publishPolicy))
	mux.Handle("GET /check/{broadcast}", page("check.html", "../", publishPolicy))
	mux.HandleFunc("GET /check/{broadcast}/{$}", dropSlash)
	mux.HandleFunc("GET /watch/{broadcast}/{$}", dropSlash)
	mux.HandleFunc("GET /publish/{broadcast}/{stream}/{$}", dropSlash)
	mountAssets(mux)
}

// dropSlash redirects to the address without its final slash. The location is relative, since a
// load balancer may have stripped a prefix, and http.Redirect would make it absolute.
func dropSlash(w http.ResponseWriter, r *http.Request) {
	target := url.URL{Path: "../" + path.Base(r.URL.Path), RawQuery: r.URL.RawQuery}
	w.Header().Set("Location", target.String())
	w.WriteHeader(http.StatusFound)
}

// MountAdmin adds the fleet page at / and its /assets/. The page calls the API
// with whatever credentials the browser was asked for.
func MountAdmin(mux *http.ServeMux) {
	mux.Handle("GET /{$}", page("fleet.html", "/", fleetPolicy))
	mountAssets(mux)
}

// assetLink matches a page's link to an asset.
var assetLink = regexp.MustCompile(`"/assets/[^"]+"`)

// page serves a page that names the version of its script. Its links lead by way of root,
// which is relative for the pages that a load balancer may put below a prefix.
func page(name, root, policy string) http.HandlerFunc {
	html := sync.OnceValue(func() *file {
		return newFile(name, assetLink.ReplaceAllFunc(embedded("pages/"+name), func(link []byte) []byte {
			asset := strings.Trim(string(link), `"/`)
			if path.Ext(asset) != ".js" { // the player links to its stylesheet too, and knows no version
				return fmt.Appendf(nil, `"%s%s"`, root, asset)
			}
			return fmt.Appendf(nil, `"%s%s?v=%s"`, root, asset, assets[asset]().version)
		}))
	})
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Referrer-Policy", "no-referrer") // the address may hold a token
		html().serve(w, r, "no-cache")
	}
}

// mountAssets adds a route for each asset. Other sites may import them.
func mountAssets(mux *http.ServeMux) {
	for _, name := range slices.Sorted(maps.Keys(assets)) {
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) {
			// A module that imports others is checked every time, so that those of two releases do not mix.
			asset, caching := assets[name](), "no-cache"
			if version := r.URL.Query().Get("v"); version == asset.version {
				caching = "public, max-age=31536000, immutable"
			} else if version == "" && standsAlone(name) {
				caching = "public, max-age=600"
			}
			w.Header().Set("Access-Control-Allow-Origin", "*")
			asset.serve(w, r, caching)
		})
	}
}

// file is ready to be sent to any number of browsers.
type file struct {
	plain, compressed    []byte
	contentType, version string
}

func newFile(name string, content []byte) *file {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content) // it writes to memory
	writer.Close()
	return &file{content, compressed.Bytes(), mime.TypeByExtension(path.Ext(name)), fmt.Sprintf("%.12x", sha256.Sum256(content))}
}

func (f *file) serve(w http.ResponseWriter, r *http.Request, caching string) {
	header, content, etag := w.Header(), f.plain, f.version
	if httpguts.HeaderValuesContainsToken(r.Header.Values("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		content, etag = f.compressed, f.version+"-gzip"
	}
	header.Set("Vary", "Accept-Encoding")
	header.Set("ETag", `"`+etag+`"`)
	header.Set("Cache-Control", caching)
	header.Set("Content-Type", f.contentType)
	header.Set("X-Content-Type-Options", "nosniff")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
}
