//go:build e2e

package upgrade

import (
	"context"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// The viewer has paused one stream and added another, of which its backup may know nothing.
func TestLinesOutlastAMigrationToThePreviousRelease(t *testing.T) {
	t.Parallel()
	fleet := testkit.Must(launch.Plan(launch.Config{Binary: is, Origins: 1, Edges: 2, StateDir: t.TempDir()}))
	defer fleet.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	door := fleet.Node("origin-1").HTTP
	fleet.Node("edge-2").Argv[0] = was
	testkit.Must(0, fleet.Start(ctx))
	for _, stream := range []string{"game", "cam"} {
		sender := testkit.Must(senders.Start(ctx, senders.Options{Doors: []string{door}, Broadcast: "cup", Token: fleet.PublishToken, Wait: true},
			senders.Config{Stream: stream, FrameRate: 15, Layers: []senders.Layer{{Rate: 200 * link.Kbit}}, Keyframes: senders.Keyframes{Every: time.Second}}))
		defer sender.Close()
	}
	time.Sleep(2 * time.Second) // for the edges to get the streams, and to hear of each other
	viewer := testkit.Must(client.Watch(ctx, door+"/whep/cup/game?edge=edge-1", client.WatchOptions{Token: fleet.ViewToken, Wait: true}))
	defer viewer.Close()
	awaitVideo := func(stream, edge string) {
		for frames := 0; frames < 30; {
			if frame := testkit.Must(viewer.Next(ctx)); frame.Stream == stream && viewer.Stats().Edge == edge {
				frames++
			}
		}
	}
	awaitVideo("game", "edge-1")
	testkit.Must(0, viewer.SetWishes(ctx, client.Wish{Stream: "game", Paused: true}, client.Wish{Stream: "cam"}))
	awaitVideo("cam", "edge-1")
	testkit.Must(0, fleet.Node("edge-1").Signal(syscall.SIGTERM))
	awaitVideo("cam", "edge-2")
	wishes := viewer.Wishes()
	wishes[0].Paused = false
	testkit.Must(0, viewer.SetWishes(ctx, wishes...))
	awaitVideo("game", "edge-2")
	t.Log("sessions:", viewer.Stats().Sessions)
}
