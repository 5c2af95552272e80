//go:build e2e

package upgrade

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func TestScreensAreCountedAcrossReleases(t *testing.T) {
	t.Parallel()
	fleet := testkit.Must(launch.Plan(launch.Config{Binary: is, Origins: 1, Edges: 2, StateDir: t.TempDir()}))
	defer fleet.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	door := fleet.Node("origin-1").HTTP
	fleet.Node("edge-2").Argv[0] = was
	testkit.Must(0, fleet.Start(ctx))
	sender := testkit.Must(senders.Start(ctx, senders.Options{Doors: []string{door}, Broadcast: "cup", Token: fleet.PublishToken, Wait: true},
		senders.Config{Stream: "game", FrameRate: 15, Layers: []senders.Layer{{Rate: 200 * link.Kbit}}, Keyframes: senders.Keyframes{Every: time.Second}}))
	defer sender.Close()
	time.Sleep(2 * time.Second) // for the edges to get the stream, and to hear of each other
	limited := testkit.Must(token.SignWithin(testkit.Must(secret.Load(fleet.SecretFile)), "ann", token.Scope{Action: token.Watch, Broadcast: "cup"}, token.Limits{Screens: new(1.0)}, time.Now().Add(time.Hour)))

	var last *client.Viewer
	for _, url := range []string{door + "/whep/cup/game?edge=edge-2", fleet.Node("edge-2").HTTP + "/whep/cup/game?edge=edge-1", door + "/whep/cup/game?edge=edge-2"} {
		viewer := testkit.Must(client.Watch(ctx, url, client.WatchOptions{Token: limited, Wait: true}))
		defer viewer.Close()
		testkit.Must(viewer.Next(ctx))
		var err error
		for last != nil && err == nil {
			if _, err = last.Next(ctx); err != nil {
				wantRefusal(t, err, signal.TooManyScreens)
			}
		}
		last = viewer
	}
}

func TestALimitOfLayersHoldsThroughAMigrationBetweenReleases(t *testing.T) {
	t.Parallel()
	for _, previous := range []string{"edge-1", "edge-2"} {
		t.Run(previous, func(t *testing.T) { migrateALimitedViewer(t, previous) })
	}
}

// migrateALimitedViewer tells the layers by their frames, which are a twentieth as large in the low one.
func migrateALimitedViewer(t *testing.T, previous string) {
	fleet := testkit.Must(launch.Plan(launch.Config{Binary: is, Origins: 1, Edges: 2, StateDir: t.TempDir()}))
	defer fleet.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	door := fleet.Node("origin-1").HTTP
	fleet.Node(previous).Argv[0] = was
	testkit.Must(0, fleet.Start(ctx))
	sender := testkit.Must(senders.Start(ctx, senders.Options{Doors: []string{door}, Broadcast: "cup", Token: fleet.PublishToken, Wait: true},
		senders.Config{Stream: "game", FrameRate: 15, Layers: []senders.Layer{{Rate: 60 * link.Kbit}, {Rate: 1200 * link.Kbit}}, Keyframes: senders.Keyframes{Every: time.Second}}))
	defer sender.Close()
	limited := testkit.Must(token.SignWithin(testkit.Must(secret.Load(fleet.SecretFile)), "", token.Scope{Action: token.Watch, Broadcast: "cup"}, token.Limits{MaxLayer: new(0.0)}, time.Now().Add(time.Hour)))
	time.Sleep(2 * time.Second) // for the edges to get both layers, and to hear of each other
	viewer := testkit.Must(client.Watch(ctx, door+"/whep/cup/game?edge=edge-1", client.WatchOptions{Token: limited, Wait: true}))
	defer viewer.Close()
	const largestLowFrame = 3000 // between keyframes
	watchAt := func(edge string) {
		for frames := 0; frames < 75; {
			if frame := testkit.Must(viewer.Next(ctx)); !frame.Key && len(frame.Data) > largestLowFrame {
				t.Fatalf("%s sends a frame of %d bytes", viewer.Stats().Edge, len(frame.Data))
			} else if viewer.Stats().Edge == edge {
				frames++
			}
		}
	}
	watchAt("edge-1")
	testkit.Must(0, fleet.Node("edge-1").Signal(syscall.SIGTERM))
	watchAt("edge-2")
	t.Log("sessions:", viewer.Stats().Sessions)
}

func TestAPreviousDoorKeepsTheLimitsOfASitesPlainWatchToken(t *testing.T) {
	t.Parallel()
	fleet := testkit.Must(launch.Plan(launch.Config{Binary: is, Origins: 1, Edges: 1, StateDir: t.TempDir()}))
	defer fleet.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	fleet.Node("edge-1").Argv[0] = was
	testkit.Must(0, fleet.Start(ctx))
	sender := testkit.Must(senders.Start(ctx, senders.Options{Doors: []string{fleet.Node("origin-1").HTTP}, Broadcast: "cup", Token: fleet.PublishToken, Wait: true},
		senders.Config{Stream: "game", FrameRate: 15, Layers: []senders.Layer{{Rate: 200 * link.Kbit}}, Keyframes: senders.Keyframes{Every: time.Second}}))
	defer sender.Close()
	claims := jwt.MapClaims{"action": "watch", "broadcast": "cup", "exp": time.Now().Add(time.Hour).Unix(), "streams": []string{"cam1"}}
	limited := testkit.Must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(testkit.Must(secret.Load(fleet.SecretFile)).Keys(secret.WatchTokens)[0]))
	viewer, err := client.Watch(ctx, fleet.Node("edge-1").HTTP+"/whep/cup/game", client.WatchOptions{Token: limited, Wait: true})
	if err == nil {
		viewer.Close()
	}
	wantRefusal(t, err, signal.Forbidden)
}

func wantRefusal(t *testing.T, err error, reason signal.Reason) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Reason != string(reason) {
		t.Errorf("got %v, want %s", err, reason)
	}
}
