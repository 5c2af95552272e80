package run

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

const progressInterval = 5 * time.Second

// play is a scenario under way. Of fleet, cast and crowd it holds those that this process runs.
type play struct {
	scenario *scenario.Scenario
	start    time.Time
	whole    bool // no other process has a part
	fleet    *fleet
	cast     *cast
	crowd    *crowd
	load     *load         // of this machine, if it is one of a list
	own      *gauge        // of this process, if anyone asks
	tardy    record.Millis // the longest that a fault was behind its time

	mu       sync.Mutex // guards the rest
	progress io.Writer
	faults   []record.Fault
}

// open starts the cast and a shard of the crowd.
func (p *play) open(ctx context.Context, publishing, watching Server, shard Shard) (err error) {
	if p.cast, err = startCast(ctx, p.scenario, publishing, p.start); err != nil {
		return err
	}
	if err := inTime(p.start); err != nil && p.scenario.Matches != nil {
		p.cast.close()
		return fmt.Errorf("the senders took too long to go live: %w", err)
	}
	if p.crowd, err = startCrowd(p.scenario, watching, p.start, p.scenario.Visits(shard.Index, shard.Count), shard); err != nil {
		p.cast.close()
	}
	return err
}

// run plays to the end of the scenario, closes the cast and the crowd, and gathers the record.
func (p *play) run(parent context.Context) (*record.Record, error) {
	spent, end := ownCPU(), p.start.Add(p.scenario.Duration)
	ctx, cancel := context.WithDeadline(parent, end)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.direct(ctx, tasks) })
	if p.cast != nil || p.crowd != nil {
		tasks.Go(func() error { p.showProgress(ctx); return nil })
	}
	if p.crowd != nil {
		tasks.Go(func() error { return p.crowd.admit(ctx) })
	}
	if p.cast != nil {
		tasks.Go(func() error { return p.cast.matches.play(ctx) })
	}
	if p.cast != nil && p.cast.kickOff != nil {
		tasks.Go(func() error { return p.cast.kickOff(ctx) })
	}
	if idle := p.scenario.Fleet.Idle(); p.fleet != nil && (p.scenario.Matches != nil || idle != "") {
		tasks.Go(func() error { p.fleet.followCarriage(ctx, p.start, idle); return nil })
	}
	if p.fleet != nil {
		tasks.Go(func() error { p.fleet.meter(ctx, p.start); return nil })
		tasks.Go(func() error { return p.fleet.followLinks(ctx, p.start) })
		tasks.Go(func() error { p.fleet.followRepairs(ctx, p.start); return nil })
	}
	if p.load != nil {
		tasks.Go(func() error { p.load.follow(ctx, p.start, p.crowd); return nil })
	}
	if p.own != nil {
		tasks.Go(func() error {
			eachSecond(ctx, p.start, func(now record.Millis) { p.own.read(now, os.Getpid()) })
			return nil
		})
	}
	err := tasks.Wait()

	if p.whole && p.cast != nil {
		p.cast.endRun()
	}
	r := &record.Record{Start: p.start}
	if p.crowd != nil {
		r.Merge(p.crowd.close())
	}
	if !p.whole && err == nil && (p.cast != nil || p.fleet != nil) {
		sleepUntil(parent, end.Add(linger))
	}
	if p.cast != nil {
		r.Merge(p.cast.close())
	}
	if parent.Err() != nil {
		return nil, fmt.Errorf("the run was cut short: %w", context.Cause(parent))
	}
	if err != nil {
		return nil, err
	}
	p.account(parent, r, ownCPU()-spent)
	return r, nil
}

// account adds what this process knows of the fleet and of its own load.
func (p *play) account(ctx context.Context, r *record.Record, cpu time.Duration) {
	if p.fleet != nil {
		if p.whole { // otherwise it saw only some of the faults, and the checker reads them from the scenario
			r.Merge(&record.Record{Faults: p.faults})
		} else {
			r.Parts = append(r.Parts, record.Part{Name: "nodes", Lag: p.tardy})
		}
		nodes := p.fleet.accounts(ctx)
		r.Merge(&record.Record{Nodes: nodes, Parts: p.fleet.network.health(), Tally: record.Tally{PathLoad: pathLoads(p.scenario.Fleet.EdgeLink, nodes)}})
	}
	r.Parts[0].Cores = cpu.Seconds() / time.Since(p.start).Seconds() // the first part stands for the process
}

// ownCPU returns the CPU time of this process, earlier runs included, or zero where that cannot be read.
func ownCPU() time.Duration {
	cpu, _, _ := usage(os.Getpid())
	return cpu
}

func (p *play) showProgress(ctx context.Context) {
	var verified int64
	for at := progressInterval; sleepUntil(ctx, p.start.Add(at)); at += progressInterval {
		if p.crowd == nil {
			p.say("%d senders have sent %d MB", len(p.cast.senders), p.cast.sent()/1e6)
			continue
		}
		now := p.crowd.judge.Progress(time.Now())
		gbit := float64(now.Verified-verified) * 8 / 1e9 / progressInterval.Seconds()
		p.say("%d watching of %d joined, %.2f Gbit/s verified, %d flawed frames", now.Watching, now.Joined, gbit, now.Flaws)
		verified = now.Verified
	}
}

func (p *play) say(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintf(p.progress, "%6.1f s  %s\n", time.Since(p.start).Seconds(), fmt.Sprintf(format, args...))
}

func (p *play) now() record.Millis { return record.ToMillis(time.Since(p.start)) }

// sleepUntil reports whether the moment came before ctx ended.
func sleepUntil(ctx context.Context, moment time.Time) bool {
	select {
	case <-time.After(time.Until(moment)):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func sleep(ctx context.Context, d time.Duration) bool { return sleepUntil(ctx, time.Now().Add(d)) }
