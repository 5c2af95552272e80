package run

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// undo ends a fault.
type undo func() error

// direct starts each fault at its time.
func (p *play) direct(ctx context.Context, tasks *errgroup.Group) error {
	aim := aim{play: p, random: p.scenario.TargetDraws()}
	for i := range p.scenario.Faults {
		f := &p.scenario.Faults[i]
		if !sleepUntil(ctx, p.start.Add(f.At)) {
			break
		}
		p.tardy = max(p.tardy, p.now()-record.ToMillis(f.At))
		explain := func(err error) error {
			if err == nil || ctx.Err() != nil && errors.Is(err, ctx.Err()) { // the run has ended first
				return nil
			}
			return fmt.Errorf("the fault at %v (%s) could not be done: %w", f.At, f.Name(f.Target.String()), err)
		}
		nodes, err := aim.resolve(ctx, f.Target)
		if err != nil {
			return explain(err)
		}
		tasks.Go(func() error { return explain(p.inflict(ctx, f, nodes)) })
	}
	return nil
}

// inflict does as much of a fault as lies within this process's parts.
func (p *play) inflict(ctx context.Context, f *scenario.Fault, nodes []string) error {
	switch f.Do {
	case scenario.Loss, scenario.DegradeViewers, scenario.AskKeyframes, scenario.Misbehave:
		if p.crowd != nil {
			return p.hold(ctx, f, nil, func() (undo, error) { return p.crowd.disturb(ctx, f) })
		}
	case scenario.RestartSender, scenario.PauseSender, scenario.StillPicture, scenario.StopLayer, scenario.DegradeSender:
		if p.cast != nil {
			return p.hold(ctx, f, nil, func() (undo, error) { return p.cast.disturb(f) })
		}
	case scenario.PowerOff, scenario.Isolate:
		p.announceFromOutside(f)
	case scenario.Cut:
		if f.From != scenario.FromViewers {
			return p.inflictOnFleet(ctx, f, nodes)
		}
		if p.crowd != nil && len(nodes) > 0 {
			return p.hold(ctx, f, nodes, func() (undo, error) { return p.crowd.cut(nodes, p.fleet.door, f.Way), nil })
		}
	default:
		return p.inflictOnFleet(ctx, f, nodes)
	}
	return nil
}

func (p *play) inflictOnFleet(ctx context.Context, f *scenario.Fault, nodes []string) error {
	if p.fleet == nil {
		return nil
	}
	// The proxy on a link runs beside the child, wherever the parent is, and that on calls beside the caller.
	if f.From != scenario.FromChildren && f.From != scenario.FromPeers && len(nodes) > 0 {
		if nodes = slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return !p.fleet.holds(name) }); len(nodes) == 0 {
			return nil
		}
	}
	switch f.Do {
	case scenario.CrashLoop:
		return p.crashLoop(ctx, f, nodes)
	case scenario.RollingRestart:
		return p.rollingRestart(ctx, f, nodes)
	case scenario.Upgrade, scenario.RollBack:
		return p.changeRelease(ctx, f, nodes)
	}
	return p.hold(ctx, f, nodes, func() (undo, error) { return p.fleet.disturb(ctx, f, nodes) })
}

// hold does a fault, undoes it when its time is up, and records it. A fault with nothing to undo is over once done.
func (p *play) hold(ctx context.Context, f *scenario.Fault, nodes []string, do func() (undo, error)) error {
	began, entry := time.Now(), p.announce(f, nodes)
	defer func() { p.note(entry) }()
	end, err := do()
	switch {
	case err != nil || end == nil:
		return err
	case f.For == 0:
		<-ctx.Done()
	case sleepUntil(ctx, began.Add(f.For)):
		return end()
	}
	return nil
}

// crashLoop records each crash as a fault of its own, for each starts the clock of P5 anew.
func (p *play) crashLoop(ctx context.Context, f *scenario.Fault, nodes []string) error {
	crash := &scenario.Fault{Do: scenario.Restart}
	for at := f.At; at < f.At+f.For && sleepUntil(ctx, p.start.Add(at)); at += f.Every {
		if err := p.inflictOnFleet(ctx, crash, nodes); err != nil {
			return err
		}
	}
	return nil
}

func (p *play) rollingRestart(ctx context.Context, f *scenario.Fault, nodes []string) error {
	for i, name := range nodes {
		unfinished := fmt.Errorf("the run ended when %d of %d nodes had been restarted and were ready", i, len(nodes))
		if i > 0 && !sleep(ctx, f.Every) {
			return unfinished
		}
		entry := p.announce(f, []string{name})
		p.fleet.nodes[name].setProgram(p.fleet.programFor(f.Do))
		err := p.fleet.nodes[name].replace(ctx)
		p.note(entry)
		if err != nil && ctx.Err() != nil {
			return unfinished
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (p *play) announce(f *scenario.Fault, nodes []string) record.Fault {
	var role scenario.Role
	if len(nodes) > 0 {
		role = p.scenario.Fleet.RoleOf(nodes[len(nodes)-1])
	}
	entry := f.Entry(role, strings.Join(nodes, ", "))
	entry.From, entry.Nodes, entry.Count = p.now(), nodes, len(nodes)
	p.say("fault: %s", entry.Name)
	return entry
}

// announceFromOutside says which machines a fault is due to strike. scenarios/scale/rehearse.sh reads these lines.
func (p *play) announceFromOutside(f *scenario.Fault) {
	var length string
	if f.For > 0 {
		length = fmt.Sprintf(" for %v s", f.For.Seconds())
	}
	for _, m := range p.scenario.MachinesHit(f) {
		p.say("due from outside: %s %s%s", f.Do, m.Host, length)
	}
}

func (p *play) note(entry record.Fault) {
	p.mu.Lock()
	defer p.mu.Unlock()
	entry.To = p.now()
	p.faults = append(p.faults, entry)
}
