// Spillway-lab rehearses a broadcast, and judges the promises from what its clients saw.
package main

import (
	"errors"
	"os"

	"github.com/alecthomas/kong"

	"spillway.example/spillway/internal/ops/cli"
)

// The exit statuses, besides 0 for a run that passed and 80 for a bad command line.
const (
	exitBroken = 1 // a promise is broken or a threshold missed
	exitError  = 2 // there is no verdict
	exitVoid   = 3 // the lab itself lagged or dropped packets
)

type commands struct {
	Run         runCommand      `cmd:"" help:"Play a scenario on a fleet of local processes, and judge it."`
	Bench       benchCommand    `cmd:"" help:"Measure this machine against every target."`
	BenchOnCard cardCommand     `cmd:"" hidden:""`
	Plot        plotCommand     `cmd:"" help:"Draw the results of benchmarks as SVG."`
	Together    togetherCommand `cmd:"" help:"Play a scenario on a list of machines. Run it on each: they start when all are ready, and the first gives the verdict."`
	Machine     machineCommand  `cmd:"" help:"Play all that a list of machines puts on this one. Run it on each, and then check."`
	Speed       speedCommand    `cmd:"" help:"Measure this machine for a list of machines, in 20 seconds."`
	Fit         fitCommand      `cmd:"" help:"Say in 10 seconds whether this machine's host leaves it enough processor time for a run."`
	Nodes       nodesCommand    `cmd:"" help:"Run this machine's part of a scenario's fleet, and the faults on it."`
	Senders     sendersCommand  `cmd:"" help:"Play a scenario's senders against any WHIP server."`
	Send        sendCommand     `cmd:"" help:"Play senders that are described on the command line, without a scenario."`
	Audience    audienceCommand `cmd:"" help:"Play a scenario's viewers, or a shard of them, against any WHEP server."`
	Link        linkCommand     `cmd:"" help:"Put a lossy link before a server or a UDP port."`
	Check       checkCommand    `cmd:"" help:"Merge the records of one run, and judge them."`
}

// exitStatus is an outcome that has been reported already.
type exitStatus int

func (exitStatus) Error() string { return "the run did not pass" }

func main() {
	_, command := cli.Parse(&commands{},
		kong.Name("spillway-lab"),
		kong.Description("Rehearse a broadcast, and judge the promises from what its clients saw."))
	if err := command.Run(); err != nil {
		status, reported := errors.AsType[exitStatus](err)
		if !reported {
			command.Errorf("%v", err)
			status = exitError
		}
		os.Exit(int(status))
	}
}
