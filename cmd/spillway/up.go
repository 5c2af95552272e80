package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/packager/recording"
)

// readyWithin is far more than a hundred nodes need on a busy machine.
const readyWithin = 2 * time.Minute

// fleetFlags size a local fleet.
type fleetFlags struct {
	Origins     int    `default:"2" help:"How many origins."`
	Relays      int    `default:"2" help:"How many relays; with none, edges feed from the origins."`
	Edges       int    `default:"3" help:"How many edges."`
	Packagers   int    `help:"How many packagers, which serve HLS."`
	Record      string `placeholder:"DIR" help:"Have each packager record to a directory of its own name in this one."`
	Seats       int    `placeholder:"PER_EDGE" help:"The most newcomers that each edge admits."`
	NoMigration bool   `help:"Give sessions no backup edges, so that viewers must ask again when their edge fails or drains."`
	State       string `placeholder:"FILE" help:"Write the tokens and nodes here, as JSON, once every node is ready."`
	secretFlag
}

// untilHangUp returns a context that also ends with the terminal, so that a node drains and a fleet's files are removed then too.
func untilHangUp(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) { // by nohup
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// untilFleetStops returns a context that ends only when the up or demo that started this node stops its whole fleet.
func untilFleetStops(ctx context.Context) (context.Context, context.CancelFunc) {
	if ctx = context.WithoutCancel(ctx); os.Getenv(launch.ChildVariable) == "" {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, launch.StopSignal)
}

// start returns a fleet that is ready. The caller must close it.
func (f fleetFlags) start(ctx context.Context, log logFlags, config launch.Config) (fleet *launch.Fleet, err error) {
	if config.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	config.Origins, config.Relays, config.Edges, config.Seats = f.Origins, f.Relays, f.Edges, f.Seats
	if err := recording.CheckDirectory(f.Record); err != nil {
		return nil, err
	}
	if config.Packagers = f.Packagers; f.Record != "" {
		config.Record = kong.ExpandPath(f.Record)
	}
	config.Secret, config.SecretFile, config.Log = os.Getenv(secretVariable), f.SecretFile, os.Stderr
	config.LogLevel, config.LogFormat, config.NoMigration = log.LogLevel, log.LogFormat, f.NoMigration
	if err := launch.ClearState(f.State); err != nil {
		return nil, err
	}
	if fleet, err = launch.Plan(config); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	if err = fleet.Start(ctx); err == nil && f.State != "" {
		err = fleet.WriteState(f.State)
	}
	if err != nil {
		fleet.Close()
		return nil, err
	}
	return fleet, nil
}

type upCommand struct {
	fleetFlags
	Doors       int    `help:"How many nodes are only front doors. If there are any, the edges have none."`
	RevokedFile string `type:"path" placeholder:"FILE" help:"Lists holders and tokens for every node to shut out."`
	StateDir    string `type:"path" placeholder:"DIR" help:"Have each node keep its state in a directory of its own name in this one."`
	SessionLog  string `type:"path" placeholder:"FILE" help:"Append one JSON line for each viewer's session that ends."`
	Webhook     string `placeholder:"URL" help:"POST here when a stream starts, ends or is taken over."`
	Public      bool   `help:"Let anyone watch, without a token."`
	LANMedia    bool   `name:"lan-media" help:"Offer media on this machine's network address instead of loopback, which Firefox ignores."`
}

func (c *upCommand) Run(ctx context.Context, log logFlags) error {
	ctx, stop := untilHangUp(ctx)
	defer stop()
	lasts := c.SecretFile != "" || os.Getenv(secretVariable) != "" // its tokens outlive it, so its revocations must too
	fleet, err := c.start(ctx, log, launch.Config{KeepState: lasts, Doors: c.Doors, RevokedFile: c.RevokedFile, StateDir: c.StateDir, SessionLog: c.SessionLog, Webhook: c.Webhook, Public: c.Public, LANMedia: c.LANMedia})
	if err != nil {
		return err
	}
	defer fleet.Stop()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tPID\tFRONT DOOR\tADMIN")
	for _, node := range fleet.Nodes {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", node.Name, node.PID(), cmp.Or(node.HTTP, "-"), node.Admin)
	}
	if c.State == "" {
		fmt.Fprintf(table, "\nPublish token:\t%s\nView token:\t%s\n", fleet.PublishToken, fleet.ViewToken)
	}
	fmt.Fprintln(table, "\nAll nodes are ready. Ctrl-C ends them.")
	if err := table.Flush(); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
