package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
	"spillway.example/spillway/lab/senders"
)

// cast is the scenario's senders.
type cast struct {
	configs []senders.Config
	senders []*senders.Sender // in the same order
	matches matches
	// kickOff is set if the senders start during the run. Started is closed when they have, or never will.
	kickOff func(context.Context) error
	started chan struct{}
}

// startCast returns once every sender is live, unless they are to start at a kickoff. It waits for the server until the run is over.
func startCast(ctx context.Context, s *scenario.Scenario, server Server, start time.Time) (*cast, error) {
	c := &cast{configs: slices.Clone(s.Senders), started: make(chan struct{})}
	if slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Do == scenario.DegradeSender }) {
		for i := range c.configs {
			c.configs[i].Link = cmp.Or(c.configs[i].Link, &link.Settings{})
		}
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(s.Duration))
	defer cancel()
	options := senders.Options{
		Doors: server.Doors, Broadcast: server.Broadcast, Endpoint: server.URL, Token: server.Token,
		Wait: true, Start: start, Seed: s.Seed,
	}
	if s.Kickoff > 0 {
		c.kickOff = func(ctx context.Context) (err error) {
			defer close(c.started)
			if sleepUntil(ctx, start.Add(s.Kickoff)) {
				c.senders, err = senders.StartAll(ctx, options, c.configs)
			}
			return err
		}
		return c, nil
	}
	defer close(c.started)
	err := c.matches.open(ctx, s, options)
	if err == nil {
		c.senders, err = senders.StartAll(ctx, options, c.configs)
	}
	if err != nil {
		c.matches.close()
		return nil, fmt.Errorf("the senders did not go live: %w", err)
	}
	return c, nil
}

// disturb begins a fault on one sender, or on all.
func (c *cast) disturb(f *scenario.Fault) (undo, error) {
	<-c.started
	set := func(on bool) (err error) {
		for i, sender := range c.senders {
			if f.Stream == "" || f.Stream == sender.Stream() {
				err = errors.Join(err, setFault(sender, c.configs[i], f, on))
			}
		}
		return err
	}
	return func() error { return set(false) }, set(true)
}

func setFault(sender *senders.Sender, config senders.Config, f *scenario.Fault, on bool) error {
	switch f.Do {
	case scenario.RestartSender:
		if on {
			sender.Restart(f.For, false)
		}
	case scenario.PauseSender:
		sender.SetPaused(on)
	case scenario.StillPicture:
		sender.SetStill(on)
	case scenario.StopLayer:
		return sender.SetLayerStopped(f.Layer, on)
	case scenario.DegradeSender:
		if on {
			return sender.SetLink(degraded(*config.Link, f))
		}
		return sender.SetLink(*config.Link)
	}
	return nil
}

// origin returns the name of the origin that holds the first sender.
func (c *cast) origin() string {
	if <-c.started; len(c.senders) == 0 {
		return ""
	}
	return c.senders[0].Origin()
}

// sent returns the bytes that the senders have sent so far.
func (c *cast) sent() (bytes int64) {
	select {
	case <-c.started:
	default:
		return 0
	}
	for _, sender := range c.senders {
		bytes += sender.Record().Uplink.Total()
	}
	return bytes
}

// endRun keeps the lab's own work after a run, such as closing thousands of sessions, from counting as the senders' lag in it.
func (c *cast) endRun() {
	for _, sender := range slices.Concat(c.senders, c.matches.senders) {
		if sender != nil {
			sender.EndRun()
		}
	}
}

func (c *cast) close() *record.Record {
	senders.CloseAll(c.senders)
	r := &record.Record{}
	health := record.Part{Name: "senders"}
	for _, sender := range c.senders {
		r.Senders = append(r.Senders, sender.Record())
		health.Lag = max(health.Lag, record.ToMillis(sender.Lag()))
	}
	accounts, lag := c.matches.close()
	r.Senders, health.Lag = append(r.Senders, accounts...), max(health.Lag, record.ToMillis(lag))
	r.Parts = []record.Part{health}
	return r
}
