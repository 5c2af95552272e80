package audience

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/viewer"
)

// These are the web player's times while it waits for a broadcast to start.
const (
	// Between one and two times lookEvery passes between its looks at the list of streams.
	lookEvery = 2 * time.Second
	// tokenEvery is how often it shows its token. Its other looks take the path that all viewers share.
	tokenEvery = 2 * time.Minute
)

// streamList is a door's answer to a look.
type streamList struct {
	Streams  []string `json:"streams"`
	AgainMS  int      `json:"again_ms"`
	SpreadMS int      `json:"spread_ms"`
	shared   string   // the path for later looks, if the answer names one
}

// awaitKickoff looks at the list of streams as the player does, until one is live and the viewer's turn has come.
// It runs on a goroutine of its own. If a door fails, the next one gets the later looks.
func (v *Viewer) awaitKickoff(ctx context.Context) {
	home, endpoint, _ := strings.Cut(v.spec.URL, "/whep/")
	broadcast, _, _ := strings.Cut(endpoint, "?")
	doors, random := append([]string{home}, v.spec.Doors...), rand.New(rand.NewPCG(v.audience.config.Seed, uint64(v.spec.ID)))
	sleep := func(least, spread time.Duration) {
		select {
		case <-time.After(least + time.Duration(random.Float64()*float64(spread))):
		case <-ctx.Done():
		}
	}
	var shared string
	var tokenAt time.Time
	for door, waiting := 0, false; ctx.Err() == nil; {
		path, token := shared, ""
		if shared == "" || time.Since(tokenAt) > tokenEvery {
			if path, token = "/streams/"+broadcast, v.spec.Token; waiting {
				path += "?waits=1"
			}
		}
		v.looks.Add(1)
		list, err := v.look(ctx, doors[door%len(doors)]+path, token)
		again, spread := time.Duration(list.AgainMS)*time.Millisecond, time.Duration(list.SpreadMS)*time.Millisecond
		switch {
		case err != nil:
			door, shared = door+1, ""
		case len(list.Streams) > 0:
			if waiting && spread > max(again, 2*lookEvery) {
				sleep(0, spread)
			}
			v.post(v.join)
			return
		case waiting && token != "":
			shared, tokenAt = list.shared, time.Now()
		default:
			waiting = true
		}
		sleep(max(again, lookEvery), lookEvery)
	}
}

func (v *Viewer) look(ctx context.Context, url, token string) (list streamList, err error) {
	ctx, cancel := context.WithTimeout(ctx, viewer.RequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return list, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	time.Sleep(v.spec.Link.Delay) // the answer's way back is added when the viewer is told of it
	response, err := v.browser.RoundTrip(request)
	if err != nil {
		return list, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return list, fmt.Errorf("the list of streams: %s", response.Status)
	}
	list.shared = response.Header.Get("Spillway-Shared")
	return list, json.NewDecoder(response.Body).Decode(&list)
}

// beginWaiting holds the viewer's first offer back until the broadcast is live.
func (v *Viewer) beginWaiting(now mono.Time) {
	var ctx context.Context
	ctx, v.stopWaiting = context.WithCancel(v.audience.life)
	v.stuck, v.waitedFrom = true, now
	if v.spec.Stay > 0 {
		v.leaveAt = now.Add(v.spec.Stay)
	}
	go v.awaitKickoff(ctx)
}
