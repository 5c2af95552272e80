package main

import (
	"context"
	"errors"
	"time"
)

type checkCommand struct {
	Viewers int           `placeholder:"N" help:"The audience for which the edges must have room, without the largest of them."`
	Measure time.Duration `default:"1m" help:"How long to try at most to measure each standby that is another encoder, up to 1m. That finds a trail of up to a third as long. Give 0 to measure none."`
	adminFlags
	outputFlags
}

func (c *checkCommand) Run(ctx context.Context) error {
	verdict, err := c.client().Check(ctx, c.Viewers, c.Measure)
	if err != nil {
		return unsettled{err}
	}
	if err := c.print(verdict); err != nil || verdict.Passes {
		return err
	}
	return errors.New("the fleet is not ready for an event")
}
