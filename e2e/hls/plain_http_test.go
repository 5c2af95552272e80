//go:build e2e && linux

package hls

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
)

func TestChromiumsOwnPlayerIsKnownWithoutHTTPS(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, launch.Config{Packagers: 2})
	send(t, fleet, nil)
	address := "http://" + startVarnish(t, fleet) + streamPath + "index.m3u8?token=" + fleet.ViewToken
	for encodings, muxed := range map[string]bool{"identity;q=1, *;q=0": true, "identity": false} {
		var index []byte
		testkit.Eventually(t, patience, "the index is served", func() bool {
			request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))
			request.Header.Set("Accept-Encoding", encodings)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			index = testkit.Must(io.ReadAll(response.Body))
			return response.StatusCode == http.StatusOK
		})
		if strings.Contains(string(index), "with=") != muxed {
			t.Errorf("with %q, the index is\n%s", encodings, index)
		}
	}
}
