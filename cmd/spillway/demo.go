package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"spillway.example/spillway/internal/ingest"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/logqueue"
	"spillway.example/spillway/lab/senders"
)

const (
	demoBroadcast = "tidewater"
	demoFeeds     = 4
	// lineupWait is far longer than the senders' first frames take to reach an edge.
	lineupWait, lineupPoll = 10 * time.Second, 50 * time.Millisecond
)

type demoCommand struct{ fleetFlags }

func (c *demoCommand) Run(ctx context.Context, log logFlags, lines *logqueue.Queue) error {
	ctx, stop := untilHangUp(ctx)
	defer stop()
	fleet, err := c.start(ctx, log, launch.Config{Public: true, LANMedia: true})
	if err != nil {
		return err
	}
	defer fleet.Stop()
	options := senders.Options{Broadcast: demoBroadcast, Token: fleet.PublishToken, Wait: true}
	for _, node := range fleet.Nodes {
		options.Doors = append(options.Doors, node.HTTP)
	}
	cast := senders.Tidewater()
	all, err := senders.StartAll(ctx, options, cast)
	if err != nil {
		return err
	}
	defer senders.CloseAll(all)
	log.LogLevel = cmp.Or(log.LogLevel, new(slog.LevelWarn))
	gateway, err := ingest.Start(ctx, ingest.Config{Doors: options.Doors, RTMP: "127.0.0.1:0", Priority: 1, Trail: "0", MaxFeeds: demoFeeds, FFmpeg: "ffmpeg"}, log.logger(lines))
	if err != nil {
		return err
	}
	defer gateway.Close()
	first := fleet.Nodes[0]
	if err := awaitLineup(ctx, first.HTTP, cast); err != nil && ctx.Err() == nil {
		return err
	}
	fmt.Print("The Tidewater Cup is live.\n\n")
	fmt.Printf("  Watch:  %s/watch/%s\n  Fleet:  %s/\n", first.HTTP, demoBroadcast, first.Admin)
	for _, packager := range fleet.Role("packager") {
		fmt.Printf("  HLS:    %s/hls/%s/%s/index.m3u8\n", packager.HTTP, demoBroadcast, cast[0].Stream)
	}
	fmt.Printf("\nAdd a stream of your own from OBS:\n  Server:      %s/%s/obs\n  Stream key:  %s\n", gateway.URLs()[0], demoBroadcast, fleet.PublishToken)
	if gateway.NoAAC() != nil {
		fmt.Println("  What OBS sends has to be converted, so first install ffmpeg and start the demo again.")
	}
	fmt.Println("\nKill an edge and its viewers move:")
	for _, edge := range fleet.Role("edge") {
		fmt.Printf("  kill -9 %d  # %s\n", edge.PID(), edge.Name)
	}
	fmt.Println("\nCtrl-C ends it all.")
	<-ctx.Done()
	return nil
}

// awaitLineup waits until a door lists every sender, with the first in front.
// A page that was opened sooner would keep whichever had come first as its main picture.
func awaitLineup(ctx context.Context, door string, cast []senders.Config) error {
	ctx, cancel := context.WithTimeout(ctx, lineupWait)
	defer cancel()
	for {
		live, err := lineup(ctx, door)
		if len(live) == len(cast) && live[0] == cast[0].Stream {
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("the demo's streams did not all go live, only %q", live), err)
		case <-time.After(lineupPoll):
		}
	}
}

func lineup(ctx context.Context, door string) ([]string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, door+"/streams/"+demoBroadcast, nil)
	if err != nil {
		return nil, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	var listed struct{ Streams []string }
	err = json.NewDecoder(reply.Body).Decode(&listed)
	return listed.Streams, err
}
