package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/phases"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/report"
	"spillway.example/spillway/lab/run"
	"spillway.example/spillway/lab/scenario"
	"spillway.example/spillway/lab/shaper"
)

// scenarioFlags choose a scenario. Every part of one run must be given the same.
type scenarioFlags struct {
	Scenario           string `arg:"" help:"A scenario file, or the name of a built-in one, such as tidewater."`
	scenario.Overrides `embed:""`
}

func (f scenarioFlags) load() (*scenario.Scenario, error) {
	return scenario.Load(f.Scenario, f.Overrides)
}

// loadForReport first removes the report in dir, so that a run which fails does not leave an earlier verdict there.
func (f scenarioFlags) loadForReport(dir string) (*scenario.Scenario, error) {
	if err := report.Remove(dir); err != nil {
		return nil, err
	}
	return f.load()
}

type reportFlag struct {
	Report string `default:"lab-report" placeholder:"DIR" help:"Where to write report.json and report.html."`
}

type binaryFlag struct {
	Binary string `placeholder:"FILE" help:"The spillway program. By default: the one beside this one, or built from the checkout, or on PATH."`
}

// find fills in the default. The program that it may have built lasts until discard is called.
func (f *binaryFlag) find(ctx context.Context) (discard func(), err error) {
	if f.Binary != "" {
		return func() {}, nil
	}
	scratch, err := os.MkdirTemp("", "spillway-lab-")
	if err != nil {
		return nil, err
	}
	discard = func() { os.RemoveAll(scratch) }
	if f.Binary, err = run.FindServer(ctx, scratch); err != nil {
		discard()
	}
	return discard, err
}

type runCommand struct {
	scenarioFlags
	reportFlag
	binaryFlag
	UpgradeTo string `placeholder:"FILE" type:"existingfile" help:"The spillway program that an upgrade among the faults starts. By default the same as --binary."`
	Isolated  bool   `hidden:"" help:"This process was started in a network namespace of its own."`
}

func (c *runCommand) Run(ctx context.Context) error {
	s, err := c.loadForReport(c.Report)
	if c.Machines != "" {
		return errors.New("--machines: run `spillway-lab together` on each of them")
	}
	if err != nil {
		return err
	}
	discard, err := c.find(ctx)
	if err != nil {
		return err
	}
	defer discard()
	saved := filepath.Join(c.Report, "record.json.gz")
	if err := os.RemoveAll(saved); err != nil { // its logs are about to go
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var network *shaper.Network
	if c.Isolated {
		if network, err = shaper.Open(); err != nil {
			return err
		}
		defer network.Close()
	} else if s.Fleet.EdgeLink.Rate > 0 {
		return c.runIsolated(ctx, self)
	}
	audience := []string{
		self, "audience", c.Scenario, fmt.Sprint("--viewers=", s.Viewers), fmt.Sprint("--seed=", s.Seed), fmt.Sprint("--duration=", s.Duration), fmt.Sprint("--offload=", s.Offload),
	}
	r, err := run.Whole(ctx, s, run.Local{
		AudienceCommand: audience, Binary: c.Binary, UpgradeTo: c.UpgradeTo, Network: network, Logs: filepath.Join(c.Report, "logs"), Progress: os.Stderr,
	})
	if err != nil {
		return err
	}
	if err := r.Save(saved); err != nil {
		return err
	}
	return c.judge(s, r)
}

// runIsolated repeats the command in a network namespace of its own, since a process cannot move into one.
func (c *runCommand) runIsolated(ctx context.Context, self string) error {
	cmd := shaper.Isolated(ctx, self, slices.Concat(os.Args[1:], []string{"--isolated", "--binary=" + c.Binary})...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // it has nodes to stop
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("an edge_link needs a user and network namespace: %w", err)
	}
	err := cmd.Wait()
	if status := cmd.ProcessState.ExitCode(); status > 0 {
		return exitStatus(status)
	}
	return err
}

type checkCommand struct {
	scenarioFlags
	Records []string `arg:"" help:"The records of the senders, every shard and every machine, or that of a whole run."`
	Phases  bool     `help:"Also print where the time went in each wave of arrivals and each fault of a run on many machines."`
	reportFlag
}

func (c *checkCommand) Run() error {
	s, err := c.loadForReport(c.Report)
	if err != nil {
		return err
	}
	r, err := record.Load(c.Records...)
	if err != nil {
		return err
	}
	if c.Phases { // after the verdict, since judging completes the record's faults
		defer func() { phases.Print(os.Stdout, phases.Of(s.Arrivals, r)) }()
	}
	return c.judge(s, r)
}

// judge writes the report, prints its summary, and returns the exit status unless the run passed.
func (f reportFlag) judge(s *scenario.Scenario, r *record.Record) error {
	if err := s.Complete(r); err != nil {
		return err
	}
	result := report.New(s, r)
	if err := result.Save(f.Report); err != nil {
		return err
	}
	result.Print(os.Stdout)
	fmt.Printf("The report is %s\n", filepath.Join(f.Report, report.PageName))
	switch {
	case result.Broken():
		return exitStatus(exitBroken)
	case result.Outcome == check.Void:
		return exitStatus(exitVoid)
	}
	return nil
}
