package run

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
	"spillway.example/spillway/lab/shaper"
)

const (
	startPatience = time.Minute
	adminPatience = 5 * time.Second
)

// fleet is the scenario's nodes, as processes on this machine, and the lab's hold on their network.
type fleet struct {
	*launch.Fleet
	nodes     map[string]*node
	network   *network
	shaped    *shaper.Network // if the edges have shaped links
	edgeCores []int           // those that are kept for edges
	unpin     func()
	logs      []io.Closer
	// With HTTPS, keyFile holds the edges' certificate and key, and roots trusts it.
	keyFile string
	roots   *x509.CertPool

	programFor      func(scenario.Action) string
	changingRelease sync.Mutex // held throughout an upgrade or a roll-back
}

// startFleet starts the scenario's nodes, or those that local's layout puts on this machine.
func startFleet(ctx context.Context, s *scenario.Scenario, local Local) (*fleet, error) {
	if i := slices.IndexFunc(s.Faults, func(f scenario.Fault) bool { return f.Do.FromOutside() }); i >= 0 && s.Machines == nil {
		return nil, fmt.Errorf("the fault at %v: %s needs a list of machines", s.Faults[i].At, s.Faults[i].Do)
	}
	own := s.Fleet.OwnNames
	plan, err := launch.Plan(launch.Config{
		Binary: local.Binary, Origins: s.Fleet.Origins, Relays: s.Fleet.Relays, Edges: s.Fleet.Edges, Doors: s.Fleet.Doors, Seats: s.SeatsPerEdge(),
		Layout: local.Layout, SecretFile: local.SecretFile, NoMigration: s.Fleet.NoMigration,
		Names: map[string][]string{"origin": own.Origins, "relay": own.Relays, "edge": own.Edges},
	})
	if err != nil {
		return nil, err
	}
	f := &fleet{Fleet: plan, nodes: map[string]*node{}, network: &network{}, unpin: func() {}, programFor: local.programFor}
	if err := f.start(ctx, s, local); err != nil {
		f.close()
		return nil, fmt.Errorf("the fleet did not start (its logs are in %s): %w", local.Logs, err)
	}
	return f, nil
}

func (f *fleet) start(ctx context.Context, s *scenario.Scenario, local Local) error {
	if err := os.MkdirAll(local.Logs, 0o755); err != nil {
		return err
	}
	if shaped := local.Network; shaped != nil {
		local.NAT = NAT{Inside: shaped.Inside, Outside: shaped.Outside}
	}
	reach := s.Reach()
	for _, n := range f.Nodes {
		file, err := os.Create(local.logPath(n.Name))
		if err != nil {
			return err
		}
		var log io.WriteCloser = file
		if local.logLimit > 0 {
			log = &boundedLog{file: file, half: local.logLimit / len(f.Nodes) / 2}
		}
		f.logs, n.Log, n.Nice = append(f.logs, log), log, local.nice
		f.nodes[n.Name] = &node{Node: n, gauge: gauge{account: record.Node{Name: n.Name, Role: n.Role, Zone: s.Fleet.Zone(n.Name)}}}
		if zone := s.Fleet.Zone(n.Name); zone != "" {
			n.Argv = append(n.Argv, "--zone="+zone)
		}
		if n.Name == s.Fleet.Idle() {
			n.Argv, n.HTTP = append(n.Argv, "--no-door"), ""
		}
		if reach[n.Name] != nil {
			n.Argv = append(n.Argv, "--zone-only")
		}
		if mbit := s.Fleet.EdgeRate / link.Mbit; mbit > 0 && n.Role == string(scenario.Edge) {
			n.Argv = append(n.Argv, fmt.Sprintf("--max-mbit=%d", mbit))
		}
		if packets := s.Fleet.EdgePackets; packets > 0 && n.Role == string(scenario.Edge) {
			n.Argv = append(n.Argv, fmt.Sprintf("--max-packets=%d", packets))
		}
		if shards := s.Fleet.EdgeShards; shards > 0 && n.Role == string(scenario.Edge) {
			n.Argv, f.nodes[n.Name].account.Shards = append(n.Argv, fmt.Sprintf("--shards=%d", shards)), shards
		}
		if s.Fleet.Unsegmented && n.Role == string(scenario.Edge) {
			n.Argv = append(n.Argv, "--unsegmented")
		}
		if nat := local.NAT; nat.Inside.IsValid() && n.Role == string(scenario.Edge) {
			n.Argv = append(n.Argv, fmt.Sprintf("--media=%v:%d", nat.Inside, n.Media.Port()), "--announce="+nat.Outside.String())
			if nat.XDP != "" {
				n.Argv = append(n.Argv, "--xdp="+nat.XDP)
			}
		}
		f.nodes[n.Name].shiftClock(s.Fleet.Clocks[n.Name])
	}
	if s.Fleet.HTTPS {
		if err := f.secureDoors(s.Fleet.ViewersAsk(), s.Duration+2*startPatience, s.Fleet.RSA); err != nil {
			return err
		}
	}
	if err := f.network.lay(s, f.Fleet); err != nil {
		return err
	}
	if err := f.shapeLinks(s.Fleet.EdgeLink, local.Network); err != nil {
		return err
	}
	if err := f.pin(s.Fleet.EdgeCores, s.Fleet.EdgesShareCores); err != nil {
		fmt.Fprintf(local.Progress, "edges are not pinned: %v\n", err)
	}
	fmt.Fprintf(local.Progress, "starting %d origins, %d relays and %d edges\n", len(f.Role("origin")), len(f.Role("relay")), len(f.Role("edge")))
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, startPatience)
		defer cancel()
	}
	if local.Layout != nil {
		return f.startCold(ctx, local)
	}
	return f.Start(ctx)
}

// startCold starts this machine's nodes all at once, as the other machines do, and says how long they took.
func (f *fleet) startCold(ctx context.Context, local Local) error {
	began := time.Now()
	for _, n := range f.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	await := func(members int) error {
		for _, n := range f.Nodes {
			if err := n.Await(ctx, members); err != nil {
				return err
			}
		}
		fmt.Fprintf(local.Progress, "%v after their start, all are ready and know of at least %d nodes\n", time.Since(began).Round(time.Millisecond), members)
		return nil
	}
	err := await(1)
	if err == nil && local.nodesReady != nil {
		err = local.nodesReady()
	}
	if err != nil {
		return err
	}
	return await(len(f.All))
}

// holds reports whether the node runs on this machine.
func (f *fleet) holds(name string) bool { return f.nodes[name] != nil }

func (f *fleet) close() {
	f.Close()
	f.network.close()
	f.unpin()
	if f.keyFile != "" {
		os.Remove(f.keyFile)
	}
	for _, log := range f.logs {
		log.Close()
	}
}

// doors returns the front doors of a role's nodes.
func (f *fleet) doors(role scenario.Role) []string {
	var doors []string
	for _, n := range f.All {
		if n.HTTP != "" && (role == scenario.AnyRole || n.Role == string(role)) {
			doors = append(doors, n.HTTP)
		}
	}
	return doors
}

// door returns a node's front door. A nil fleet is somebody else's, whose doors the lab cannot tell apart.
func (f *fleet) door(name string) string {
	if f == nil {
		return ""
	}
	return f.All[slices.IndexFunc(f.All, func(n *launch.Node) bool { return n.Name == name })].HTTP
}

// disturb begins a fault on nodes, or on the links between them.
func (f *fleet) disturb(ctx context.Context, fault *scenario.Fault, names []string) (undo, error) {
	each := func(do func(*node) error) error {
		var all errgroup.Group
		for _, name := range names {
			all.Go(func() error { return do(f.nodes[name]) })
		}
		return all.Wait()
	}
	restart := func() error { return each((*node).restart) }
	switch fault.Do {
	case scenario.Kill:
		return restart, each((*node).kill)
	case scenario.Pause:
		return func() error { return each((*node).resume) }, each((*node).pause)
	case scenario.Slow:
		slowed, stop := context.WithCancel(ctx)
		done := make(chan error, 1)
		go func() { done <- each(func(n *node) error { return n.slow(slowed) }) }()
		return func() error { stop(); return <-done }, nil
	case scenario.Restart:
		return nil, each(func(n *node) error { n.shiftClock(fault.Clock); return n.restart() })
	case scenario.Drain:
		return restart, each(func(n *node) error { return n.drain(ctx) })
	case scenario.Terminate:
		return nil, each(func(n *node) error { return n.stopFor(ctx, fault.For) })
	case scenario.BlockGossip:
		return f.network.blockGossip(), nil
	default:
		return f.network.impair(fault, names), nil
	}
}

// meter samples every node's use of the machine, once a second.
func (f *fleet) meter(ctx context.Context, start time.Time) {
	eachSecond(ctx, start, func(now record.Millis) {
		for _, n := range f.nodes {
			n.sample(now)
		}
	})
}

// followRepairs reads every node's count of repairs once a second, if the links between them are the lab's.
func (f *fleet) followRepairs(ctx context.Context, start time.Time) {
	if len(f.network.links) == 0 {
		return
	}
	var all sync.WaitGroup
	for _, n := range f.nodes {
		all.Go(func() { eachSecond(ctx, start, func(now record.Millis) { n.sampleRepairs(ctx, now) }) })
	}
	all.Wait()
}

// accounts returns what is known of each node at the end of the run.
func (f *fleet) accounts(ctx context.Context) []record.Node {
	var accounts []record.Node
	for _, n := range f.Nodes {
		account := f.nodes[n.Name].lastAccount()
		account.Door = n.HTTP
		if len(f.network.links) > 0 {
			account.LinkDrops, account.Repairs = f.network.drops(n.Name), f.nodes[n.Name].repairs(ctx)
		}
		accounts = append(accounts, account)
	}
	return accounts
}

// parents returns each node's parents whose links are in the given states, in the order of those states.
func (f *fleet) parents(ctx context.Context, states ...status.LinkState) (map[string][]string, error) {
	view, err := f.view(ctx)
	parents := map[string][]string{}
	for _, state := range states {
		for _, n := range view.Nodes {
			for _, parent := range n.Parents {
				if parent.State == state {
					parents[n.Name] = append(parents[n.Name], parent.Name)
				}
			}
		}
	}
	return parents, err
}

// view fetches the fleet view from the first node in service.
func (f *fleet) view(ctx context.Context) (status.Fleet, error) {
	for _, n := range f.Nodes {
		if f.nodes[n.Name].serving() {
			return f.nodes[n.Name].view(ctx)
		}
	}
	return status.Fleet{}, errors.New("no node is in service")
}
