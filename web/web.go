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
	"path"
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
	watchPolicy = basePolicy + "connect-src http: https:; worker-src blob:"
	// Pages that can open a camera or drain a node may not be framed.
	publishPolicy = watchPolicy + "; frame-ancestors 'none'"
	fleetPolicy   = basePolicy + "connect-src 'self'; frame-ancestors 'none'"
)

// MountPublic adds a front door's pages: /watch/{broadcast}, /publish/{broadcast}/{stream} and
// /assets/. They hold no secrets, so they need no token.
func MountPublic(mux *http.ServeMux) {
	mux.Handle("GET /watch/{broadcast}", page("watch.html", watchPolicy))
	mux.Handle("GET /publish/{broadcast}/{stream}", page("publish.html", publishPolicy))
	mux.HandleFunc("GET /assets/", serveAsset)
}

// MountAdmin adds the fleet page at / and its /assets/. The page reads /fleet.json and posts to
// /nodes/{name}/drain, with whatever credentials the browser was asked for.
func MountAdmin(mux *http.ServeMux) {
	mux.Handle("GET /{$}", page("fleet.html", fleetPolicy))
	mux.HandleFunc("GET /assets/", serveAsset)
}

func page(name, policy string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Referrer-Policy", "no-referrer") // the address may hold a token
		serveFile(w, r, "pages/"+name)
	}
}

func serveAsset(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*") // other sites import the player
	serveFile(w, r, r.URL.Path[1:])
}

// serveFile has browsers revalidate every time, so that modules of two releases never mix.
func serveFile(w http.ResponseWriter, r *http.Request, name string) {
	content, err := fs.ReadFile(files, name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	sum := sha256.Sum256(content)
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sum[:12]))
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
	w.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}
