package node

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAnOriginSendsWebhooksHoweverLongItTakesToCopyTheHistories(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, paths, directory := newCluster(t), valves{}, t.TempDir()
		var ended []webhook.History
		for i := range 400 {
			name := strconv.Itoa(i)
			history := webhook.History{Latest: webhook.Event{ID: name, Type: webhook.Ended, At: time.Now().UnixMilli()}}
			history.Latest.Airing.Stream = media.StreamID{Broadcast: "earlier", Stream: name}
			for event := range 60 {
				history.Settled = append(history.Settled, name+"-"+strconv.Itoa(event))
			}
			ended = append(ended, history)
		}
		testkit.Must(0, statefile.File[[]webhook.History]{Path: filepath.Join(directory, "webhooks.json"), Version: 1}.Save(ended))
		receiver := c.newBackEnd()
		c.add("far", "origin", receiver.configure, func(config *Config) { config.StateDir = directory })
		home := c.add("a-home", "origin,edge", receiver.configure, paths.to(c, "far"), func(*Config) {
			paths["a-home>far"].delay = func() time.Duration { return 500 * time.Millisecond }
		})
		time.Sleep(2 * time.Minute)
		c.publishAt(home, "a-home", "game", 0)
		if time.Sleep(5 * time.Second); !receiver.has(webhook.Started) {
			t.Error("the first origin has not sent the start")
		}
	})
}
