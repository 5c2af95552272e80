package main

import (
	"context"
	"fmt"

	"spillway.example/spillway/internal/control/token"
)

type sessionsCommand struct {
	Holder    string `arg:"" optional:"" help:"A holder's name, a token, a link that holds one, or a token's fingerprint."`
	Broadcast string `help:"List only this broadcast's sessions."`
	History   bool   `help:"Show the holder's ended sessions too, each with its edges, layers and freezes."`
	adminFlags
	outputFlags
}

func (c *sessionsCommand) Run(ctx context.Context) error {
	if c.Holder != "" {
		who, err := token.ParseRevocation(c.Holder)
		if err != nil {
			return fmt.Errorf("the holder: %w", err)
		}
		c.Holder = who.Quoted() // a token itself does not belong in a URL
	}
	if c.History {
		history, err := c.client().History(ctx, c.Holder, c.Broadcast)
		if err != nil {
			return err
		}
		return c.print(history)
	}
	found, err := c.client().Sessions(ctx, c.Holder, c.Broadcast)
	if err != nil {
		return err
	}
	return c.print(found)
}
