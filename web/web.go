// Package web serves the pages that are built into the binary: the player, the publisher and the
// fleet view. They are plain ES modules, sent as they were written.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"
)

//go:embed pages assets
var files embed.FS

// basePolicy allows nothing inline and no script but our own. The player's clock is a worker made
// from a blob, because a page of another origin cannot load a worker from us.
const basePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; "

const (
	// The watch page may be framed by anyone, and fails over to front doors that it learns of later.
	watchPolicy = basePolicy + "connect-src http: https:; media-src blob: http: https:; worker-src blob:"
	// Pages that can open a camera or drain a node may not be framed.
	publishPolicy = watchPolicy + "; frame-ancestors 'none'"
	fleetPolicy   = basePolicy + "connect-src 'self'; frame-ancestors 'none'"
)

// MountPublic adds a front door's pages: /watch/{broadcast}, /publish/{broadcast}/{stream} and
// /assets/. They hold no secrets, so they need no token.
func MountPublic(mux *http.ServeMux) {
	mux.Handle("GET /watch/{broadcast}", page("watch.html", "../", watchPolicy, "player", "common"))
	mux.Handle("GET /publish/{broadcast}/{stream}", page("publish.html", "../../", publishPolicy))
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

// MountAdmin adds the fleet page at / and its /assets/. The page reads /fleet.json and posts to
// /nodes/{name}/drain, with whatever credentials the browser was asked for.
func MountAdmin(mux *http.ServeMux) {
	mux.Handle("GET /{$}", page("fleet.html", "/", fleetPolicy))
	mountAssets(mux)
}

// page serves a page that asks at once for the modules in some directories. A browser would
// otherwise find them one level of imports at a time, at a round trip each. Its links
// lead by way of root, which is relative for the pages that a load balancer may put below a prefix.
func page(name, root, policy string, preload ...string) http.HandlerFunc {
	var links strings.Builder
	for _, directory := range preload {
		modules, _ := fs.Glob(files, "assets/"+directory+"/*.js") // fails only for a malformed pattern
		for _, module := range modules {
			fmt.Fprintf(&links, `<link rel="modulepreload" href="/%s">`, module)
		}
	}
	content, err := files.ReadFile("pages/" + name)
	if err != nil {
		panic(err) // the page is missing from the build
	}
	content = bytes.Replace(content, []byte("</head>"), []byte(links.String()+"</head>"), 1)
	html := newFile(name, bytes.ReplaceAll(content, []byte(`"/assets/`), []byte(`"`+root+"assets/")))
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Referrer-Policy", "no-referrer") // the address may hold a token
		html.ServeHTTP(w, r)
	}
}

// mountAssets adds a route for each asset. Other sites may import them.
func mountAssets(mux *http.ServeMux) {
	err := fs.WalkDir(files, "assets", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := files.ReadFile(name)
		asset := newFile(name, content)
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			asset.ServeHTTP(w, r)
		})
		return err
	})
	if err != nil {
		panic(err) // embedded files cannot fail to be read
	}
}

// file is ready to be sent to any number of browsers.
type file struct {
	content           []byte
	contentType, etag string
}

func newFile(name string, content []byte) file {
	sum := sha256.Sum256(content)
	return file{content: content, contentType: mime.TypeByExtension(path.Ext(name)), etag: fmt.Sprintf(`"%x"`, sum[:12])}
}

// ServeHTTP has browsers revalidate every time, so that modules of two releases do not mix.
func (f file) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", f.etag)
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("Content-Type", f.contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(f.content))
}
