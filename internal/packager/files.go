package packager

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	signatureBytes = 15
	// peerLead is how long a packager waits for a file that it knows nothing of. Another packager, a little ahead, may have named it.
	peerLead = 500 * time.Millisecond
)

// signature is the part of a file's address that strangers cannot guess. It is the same for all viewers and at all packagers,
// so a cache needs one copy. It is different for each file, so a viewer who is refused the playlist learns no further address.
func signature(key []byte, id media.StreamID, name string) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%v/%s", id, name)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:signatureBytes])
}

// addresses returns a function that gives the address of one of a stream's files, relative to its playlists.
func (p *Packager) addresses(request frontdoor.PlaylistRequest) func(name string) string {
	key := p.keys.named(request.Query.Get(signingKey))
	return func(name string) string { return signature(key, request.Stream, name) + "/" + name }
}

// ServeFile implements frontdoor.Packager. A request for the next part is held until that is whole.
func (p *Packager) ServeFile(w http.ResponseWriter, r *http.Request, id media.StreamID, shown, name string) (err error) {
	signedWith := func(key []byte) bool { return hmac.Equal([]byte(shown), []byte(signature(key, id, name))) }
	if !slices.ContainsFunc(p.keys.all(), signedWith) {
		return signal.Refuse(signal.Forbidden, "the address is not one that a playlist has given")
	}
	data, err := hls.MuxedFile(name, func(name string) ([]byte, error) { return p.findFile(r.Context(), id, name) })
	if err != nil {
		return err
	}
	data = hls.Extend(name, data, r.URL.Query())
	p.filesServed.Add(1)
	p.respond(w, r, "video/mp4", "public, max-age=86400, immutable", data)
	return nil
}

func (p *Packager) findFile(ctx context.Context, id media.StreamID, name string) (data []byte, err error) {
	if cmaf.IsInBand(name) {
		init, err := cmaf.InBand(name)
		if err != nil {
			return nil, signal.Refuse(signal.NotFound, "%v", err)
		}
		return init.Data, nil
	}
	s := p.stream(id)
	if s != nil {
		s.read(func(state *hls.Stream) { data, _ = state.File(name) })
	}
	if data == nil && p.archive != nil && !hls.IsPart(name) {
		data, err = p.recordedFile(id, name) // a live viewer's file may come even though the disk fails
	}
	if data == nil && s != nil && p.tree.Ready() {
		data = s.awaitFile(ctx, name)
	}
	if data == nil {
		return nil, cmp.Or[error](err, signal.Refuse(signal.NotFound, "this packager does not have the file"))
	}
	return data, nil
}

// awaitFile waits peerLead for any file, and longer for the part that comes next. It returns nil if the file does not come.
func (s *stream) awaitFile(ctx context.Context, name string) (data []byte) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	askedAt := time.Now()
	s.await(ctx, func(state *hls.Stream) bool {
		var coming bool
		data, coming = state.File(name)
		return data != nil || !coming && time.Since(askedAt) >= peerLead
	})
	return data
}

func (p *Packager) respond(w http.ResponseWriter, r *http.Request, contentType, caching string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", caching)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	p.bytesServed.Add(uint64(len(body)))
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
}
