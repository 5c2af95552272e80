package node

import (
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/trail"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestStatusSaysWhatATakeoverWillCostAndWhichStandbysWereClosed(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("edge", "edge")
		// A file plays from its start for each sender. Any other source is live.
		publish := func(stream, query string, trail *time.Duration, encoder byte, file bool) *client.Publisher {
			p := testkit.Must(client.Publish(c.Context(), origin.self.URL+"/whip/cup/"+stream+query, client.PublishOptions{Token: c.token(token.Publish, "cup"), Codec: "VP8", Trail: trail}))
			c.Cleanup(p.Close)
			go func() {
				for n := int64(0); c.Context().Err() == nil; n++ {
					if time.Sleep(100 * time.Millisecond); !file {
						n = time.Now().UnixMilli() / 100
					}
					_ = p.WriteVideo(client.Picture{Data: []byte{0, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0, encoder, byte(n >> 8), byte(n)}})
				}
			}()
			return p
		}
		standbys := map[string]struct {
			trail   *time.Duration
			encoder byte
			want    string
		}{
			"unstated": {nil, 1, "30.0 s"}, "stated": {new(800 * time.Millisecond), 1, "0.8 s"}, "camera": {new(time.Duration(0)), 1, ""},
			"same-encoder": {nil, 0, ""}, "replay": {nil, 0, "30.0 s"},
		}
		for stream := range standbys {
			publish(stream, "?priority=2", nil, 0, stream == "replay")
		}
		time.Sleep(8 * time.Second)
		publishers := map[string]*client.Publisher{}
		for stream, s := range standbys {
			publishers[stream] = publish(stream, "?priority=1", s.trail, s.encoder, stream == "replay")
		}
		time.Sleep(3 * time.Second)
		var table strings.Builder
		if err := (status.Fleet{Senders: origin.report().Senders}).WriteTable(&table); err != nil {
			t.Fatal(err)
		}
		for stream, s := range standbys {
			_, after, listed := strings.Cut(table.String(), "Takeover, cup/"+stream+": the standby at origin may trail by ")
			if listed != (s.want != "") || !strings.HasPrefix(after, s.want) {
				t.Errorf("want a cost of %q for %s in:\n%s", s.want, stream, table.String())
			}
		}
		if !strings.Contains(table.String(), "Warning, cup/camera, cup/stated: the sender on air states no trail") {
			t.Errorf("want a warning of the primaries that could not come back in:\n%s", table.String())
		}

		time.Sleep(trail.CompareTime)
		warnings := strings.Join(origin.report().Warnings, "\n")
		for stream, s := range standbys {
			err, unmeasurable := publishers[stream].WriteVideo(client.Picture{Data: []byte{1, 0, 0, 0}}), s.want == "30.0 s"
			if (err != nil) != unmeasurable || unmeasurable && !strings.Contains(err.Error(), "add trail=") {
				t.Errorf("the standby of %s was told: %v", stream, err)
			}
			if strings.Contains(warnings, "closed the standby of cup/"+stream+" with priority 1") != unmeasurable {
				t.Errorf("for %s, the origin warns: %s", stream, warnings)
			}
		}
	})
}
