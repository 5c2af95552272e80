// Spillway is a live broadcast relay: WHIP in, WHEP out, and a tree of servers between.
package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/cli"
	"spillway.example/spillway/internal/ops/logqueue"
)

// flushWithin is how long a program that ends waits for its log to be read.
const flushWithin = time.Second

type commands struct {
	Demo       demoCommand       `cmd:"" endless:"" help:"Start a local fleet and a synthetic Tidewater Cup, and print the watch page's address."`
	Up         upCommand         `cmd:"" endless:"" help:"Start a fleet on free loopback ports, a process per node."`
	Node       nodeCommand       `cmd:"" endless:"" help:"Run one node."`
	Ingest     ingestCommand     `cmd:"" endless:"" help:"Take encoders' feeds by RTMP and SRT, and publish them to a fleet."`
	Secret     secretCommand     `cmd:"" help:"Print a new cluster secret."`
	Token      tokenCommand      `cmd:"" help:"Sign a token."`
	WatchKey   watchKeyCommand   `cmd:"" help:"Print a key with which a ticketing site can sign watch tokens, and no others."`
	WebhookKey webhookKeyCommand `cmd:"" help:"Print the key with which a receiver checks webhooks."`
	Revoke     revokeCommand     `cmd:"" help:"Shut out a holder or a token."`
	Status     statusCommand     `cmd:"" help:"Show the fleet."`
	Check      checkCommand      `cmd:"" help:"Pass or fail the fleet before an event, with a remedy for each finding."`
	Sessions   sessionsCommand   `cmd:"" help:"Look up viewers' live sessions, or one viewer's history."`
	Drain      drainCommand      `cmd:"" help:"Empty a node."`
	Export     exportCommand     `cmd:"" help:"Write a recorded stream as one MP4 file."`
	Calibrate  calibrateCommand  `cmd:"" help:"Measure what an edge's network carries, and print the flags that state it."`
	Publish    publishCommand    `cmd:"" endless:"" help:"Send the test pattern."`
	Watch      watchCommand      `cmd:"" endless:"" help:"Watch, with live figures."`

	logFlags
	Version kong.VersionFlag `env:"-" help:"Print the version."`
}

type logFlags struct {
	LogLevel  *slog.Level `help:"One of debug, info, warn and error (default: info, and warn for the nodes of up and demo)."`
	LogFormat string      `default:"text" enum:"text,json" help:"One of text and json."`
}

func main() {
	var flags commands
	ctx, command := cli.Parse(&flags,
		kong.Name("spillway"),
		kong.Description("A live broadcast relay: WHIP in, WHEP out, and a tree of servers between."),
		kong.Vars{"version": node.Version()})
	lines := logqueue.New(os.Stderr, func(out io.Writer, dropped uint64) {
		flags.logger(out).Error("lines of this log were dropped, because nothing read them", "lines", dropped)
	})
	command.Stderr, command.Exit = lines, func(status int) {
		lines.Flush(flushWithin)
		os.Exit(status)
	}
	err := command.Run(flags.logger(lines), lines, flags.logFlags)
	// A signal is the usual end of some commands. Any other has then not done its work.
	if stopped := ctx.Err() != nil && errors.Is(err, context.Canceled); !stopped || !command.Selected().Tag.Has("endless") {
		command.FatalIfErrorf(err)
	}
	lines.Flush(flushWithin)
}

func (c logFlags) logger(out io.Writer) *slog.Logger {
	options := new(slog.HandlerOptions)
	if c.LogLevel != nil {
		options.Level = *c.LogLevel
	}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}
