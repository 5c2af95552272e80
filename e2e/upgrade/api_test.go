//go:build e2e

package upgrade

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func TestTheAPIAndTheCommandsAnswerInAMixedFleet(t *testing.T) {
	t.Parallel()
	fleet := testkit.Must(launch.Plan(launch.Config{Binary: is, Origins: 2, Edges: 2, StateDir: t.TempDir()}))
	defer fleet.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	newer, older := fleet.Node("origin-1"), fleet.Node("origin-2")
	older.Argv[0], fleet.Node("edge-2").Argv[0] = was, was
	testkit.Must(0, fleet.Start(ctx))
	sender := testkit.Must(senders.Start(ctx, senders.Options{Doors: []string{newer.HTTP}, Broadcast: "cup", Token: fleet.PublishToken, Wait: true},
		senders.Config{Stream: "game", FrameRate: 5, Layers: []senders.Layer{{Rate: 50 * link.Kbit}}}))
	defer sender.Close()
	const viewers = 8
	for i := range viewers {
		viewer := testkit.Must(client.Watch(ctx, newer.HTTP+"/whep/cup/game?edge="+[]string{"edge-1", "edge-2"}[i%2], client.WatchOptions{Token: fleet.ViewToken, Wait: true}))
		defer viewer.Close()
	}
	call := func(method, path, body string, answer any) int {
		response, err := http.DefaultClient.Do(testkit.Must(http.NewRequestWithContext(ctx, method, newer.Admin+status.API+path, strings.NewReader(body))))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		testkit.Must(0, json.NewDecoder(response.Body).Decode(answer))
		return response.StatusCode
	}
	testkit.Eventually(t, time.Minute, "pages of one have each session once", func() bool {
		var ids []string
		for after := ""; len(ids) <= viewers; {
			var page status.Sessions
			if call(http.MethodGet, "/sessions?limit=1&after="+after, "", &page); len(page.Sessions) != 1 || len(page.Unreached) > 0 {
				return false
			}
			if ids, after = append(ids, page.Sessions[0].ID), page.Next; after == "" {
				break
			}
		}
		return len(ids) == viewers && len(slices.Compact(slices.Sorted(slices.Values(ids)))) == viewers
	})
	testkit.Eventually(t, time.Minute, "this release's client reads an older node, and that a newer edge", func() bool {
		found, _ := status.Client{URL: older.Admin}.Sessions(ctx, "", "cup")
		view, _ := status.Client{URL: older.Admin}.Fleet(ctx)
		return len(found.Sessions) == viewers && len(view.Broadcasts) == 1 && view.Broadcasts[0].Viewers == viewers
	})
	var usage struct {
		Usage     []status.Usage
		Unreached []string
	}
	testkit.Eventually(t, time.Minute, "the usage has the older edge's sessions", func() bool {
		return call(http.MethodGet, "/usage", "", &usage) == http.StatusOK && len(usage.Usage) == 1 && usage.Usage[0].Sessions >= viewers && usage.Usage[0].Bytes > 0
	})
	testkit.Eventually(t, time.Minute, "a choice is confirmed by both origins", func() bool {
		var answer any
		return call(http.MethodPut, "/broadcasts/cup/streams/game/on-air", `{"priority": 0}`, &answer) == http.StatusOK
	})
}
