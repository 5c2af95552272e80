package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/run"
	"spillway.example/spillway/lab/scenario"
)

type machineCommand struct {
	scenarioFlags
	binaryFlag
	run.Machine `embed:""`
	Start       moment `required:"" placeholder:"TIME" help:"When the run starts, in Unix seconds or RFC 3339. All machines must be ready by then."`
	SecretFile  string `required:"" placeholder:"FILE" help:"The cluster secret, the same on every machine."`
	Out         string `default:"." placeholder:"DIR" help:"Where to write HOST.json.gz and the nodes' logs."`
}

func (c *machineCommand) Run(ctx context.Context) error {
	discard, err := c.find(ctx)
	if err != nil {
		return err
	}
	defer discard()
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	local := run.Local{Binary: c.Binary, Logs: filepath.Join(c.Out, "logs"), Progress: os.Stderr, SecretFile: c.SecretFile}
	part := partFlags{scenarioFlags: c.scenarioFlags, Start: c.Start, Record: filepath.Join(c.Out, c.Host+".json.gz")}
	return part.play(c.Host, func(s *scenario.Scenario, start time.Time) (*record.Record, error) {
		return run.OnMachine(ctx, s, c.Machine, local, start)
	})
}

type togetherCommand struct {
	scenarioFlags
	binaryFlag
	run.Machine `embed:""`
	run.Meeting `embed:""`
	NotBefore   moment `placeholder:"TIME" help:"Start no earlier than this, in Unix seconds or RFC 3339."`
	SecretFile  string `required:"" placeholder:"FILE" help:"The cluster secret, the same on every machine."`
	Out         string `default:"lab-report" placeholder:"DIR" help:"Where to write HOST.json.gz and the nodes' logs. The first machine gets those of all, and the report."`
}

func (c *togetherCommand) Run(ctx context.Context) error {
	s, err := c.loadForReport(c.Out)
	if err != nil {
		return err
	}
	discard, err := c.find(ctx)
	if err != nil {
		return err
	}
	defer discard()
	local := run.Local{Binary: c.Binary, Logs: filepath.Join(c.Out, "logs"), Progress: os.Stderr, SecretFile: c.SecretFile}
	c.EarliestStart = c.NotBefore.Time
	whole, err := run.Together(ctx, s, c.Machine, c.Meeting, local, c.Out)
	if err != nil || whole == nil {
		return err
	}
	return reportFlag{c.Out}.judge(s, whole)
}

type speedCommand struct{ binaryFlag }

func (c *speedCommand) Run(ctx context.Context) error {
	discard, err := c.find(ctx)
	if err != nil {
		return err
	}
	defer discard()
	logs, err := os.MkdirTemp("", "spillway-lab-")
	if err != nil {
		return err
	}
	speed, err := run.Speed(ctx, run.Local{Binary: c.Binary, Logs: logs, Progress: io.Discard})
	if err == nil {
		fmt.Printf("speed: %.1f\n", speed)
		os.RemoveAll(logs) // an error names them
	}
	return err
}

type fitCommand struct{}

func (fitCommand) Run(ctx context.Context) error {
	stolen, err := run.Stolen(ctx)
	if err != nil {
		return err
	}
	if stolen > run.MostStolen {
		fmt.Printf("unfit: %.1f%% stolen\n", 100*stolen)
		return exitStatus(1)
	}
	fmt.Printf("fit: %.1f%% stolen\n", 100*stolen)
	return nil
}
