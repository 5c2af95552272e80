package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
)

type adminFlags struct {
	Admin string `default:"127.0.0.1:8081" help:"The admin listener of any node. Begin with https:// if it has a certificate."`
	Token string `help:"An admin token, if the listener is not on loopback. A read token will do for a command that changes nothing."`
}

func (f adminFlags) client() status.Client { return status.Client{URL: f.Admin, Token: f.Token} }

type statusCommand struct {
	adminFlags
	outputFlags
	status.Rows
}

func (c *statusCommand) Run(ctx context.Context) error {
	fleet, err := c.client().Fleet(ctx)
	if err != nil {
		return err
	}
	if !c.JSON {
		return fleet.WriteRows(os.Stdout, c.Rows)
	}
	return c.print(fleet)
}

type outputFlags struct {
	JSON bool `help:"Print JSON instead of tables."`
}

func (f outputFlags) print(answer interface{ WriteTable(io.Writer) error }) error {
	if !f.JSON {
		return answer.WriteTable(os.Stdout)
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(answer)
}

type drainCommand struct {
	Node string `arg:"" optional:"" help:"The node's name (default: the node behind --admin)."`
	adminFlags
	Timeout time.Duration `default:"30s" help:"How long to wait for it to be empty."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	client := c.client()
	if c.Node == "" {
		self, err := client.Self(ctx)
		if err != nil {
			return err
		}
		c.Node = self.Name
	}
	risks, err := client.DrainRisks(ctx, c.Node)
	if err != nil {
		return fmt.Errorf("%s was not drained: %w", c.Node, err)
	}
	for _, risk := range risks {
		fmt.Fprintf(os.Stderr, "Warning: %s.\n", risk)
	}
	report, err := client.Drain(ctx, c.Node)
	if err != nil && signal.AsRefusal(err).Reason != signal.Unavailable {
		return fmt.Errorf("%s was not drained: %w", c.Node, err)
	}
	for err == nil && report.State == status.Draining && !report.Drained {
		switch {
		case report.Spooled > 0:
			fmt.Printf("%s: %d recordings are yet to reach the disk or the bucket, or to be announced\n", c.Node, report.Spooled)
		case report.Relayed > 0:
			fmt.Printf("%s: %d viewers and %d relayed ones left\n", c.Node, report.Viewers, report.Relayed)
		case report.Empty():
			fmt.Printf("%s: other nodes are yet to take its backups, counts, usage or orders\n", c.Node)
		default:
			fmt.Printf("%s: %d viewers, %d senders and %d children left\n", c.Node, report.Viewers, len(report.Senders), report.Children)
		}
		time.Sleep(500 * time.Millisecond)
		report, err = client.Report(ctx, c.Node)
	}
	switch {
	case err != nil:
		return unsettled{fmt.Errorf("%s was not seen to be empty, and may still drain: %w", c.Node, err)}
	case report.State != status.Draining:
		return fmt.Errorf("%s has restarted meanwhile, and is in service", c.Node)
	}
	fmt.Printf("%s is empty, and takes nobody new until it is restarted\n", c.Node)
	return nil
}

// unsettled is the error of a command whose effect is not known.
type unsettled struct{ error }

// ExitCode is for kong.
func (unsettled) ExitCode() int { return 2 }
