package main

import (
	"context"
	"fmt"

	"spillway.example/spillway/internal/launch"
	"spillway.example/spillway/lab/senders"
)

const demoBroadcast = "tidewater"

type demoCommand struct{ fleetFlags }

func (c *demoCommand) Run(ctx context.Context) error {
	fleet, err := c.start(ctx, launch.Config{Public: true, LANMedia: true})
	if err != nil {
		return err
	}
	defer fleet.Close()
	options := senders.Options{Broadcast: demoBroadcast, Token: fleet.PublishToken, Wait: true}
	for _, node := range fleet.Nodes {
		options.Doors = append(options.Doors, node.HTTP)
	}
	all, err := senders.StartAll(ctx, options, senders.Tidewater())
	if err != nil {
		return err
	}
	defer senders.CloseAll(all)
	first := fleet.Nodes[0]
	fmt.Print("The Tidewater Cup is live.\n\n")
	fmt.Printf("  Watch:  %s/watch/%s\n  Fleet:  %s/\n\n", first.HTTP, demoBroadcast, first.Admin)
	fmt.Println("Kill an edge and its viewers move:")
	for _, edge := range fleet.Role("edge") {
		fmt.Printf("  kill -9 %d  # %s\n", edge.PID(), edge.Name)
	}
	fmt.Println("\nCtrl-C ends it all.")
	<-ctx.Done()
	return nil
}
