package packager

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestChromiumsOwnPlayerIsKnownWithoutHTTPS(t *testing.T) {
	const chromiums = "identity;q=1, *;q=0"
	for _, c := range []struct {
		header http.Header
		muxed  bool
	}{
		{http.Header{"Accept-Encoding": {chromiums}}, true},
		{http.Header{"Accept-Encoding": {chromiums}, "Origin": {"http://example.com"}}, true},
		{http.Header{"Accept-Encoding": {"identity"}}, false},
		{http.Header{"Accept-Encoding": {"deflate"}, "Origin": {"http://example.com"}}, false},
	} {
		segments := joinLive(t, time.Unix(1_800_000_000, 0), 17*time.Second, "", c.header).Segments
		if name := segments[len(segments)-3].URI; strings.Contains(name, "+opus-") != c.muxed {
			t.Errorf("with %v, a player gets %s", c.header, name)
		}
	}
}
