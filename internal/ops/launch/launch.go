// Package launch runs a fleet, a process per node: all of it on loopback, or this machine's part of it.
package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"spillway.example/spillway/internal/ops/status"
)

const (
	// seedsPerRole is enough that a restarted node finds the fleet with some seeds down.
	seedsPerRole = 2
	// maxShards keeps a few edges on a large machine from each claiming all its cores.
	maxShards = 8
	// stopWithin is longer than a node that stops waits for its disk.
	stopWithin = 10 * time.Second

	// StopSignal makes a fleet's node end without a drain, which would be in vain when the whole fleet stops.
	StopSignal = syscall.SIGUSR1
	// ChildVariable is in the environment of a fleet's nodes. Any other node ignores StopSignal, since it would end sessions that could live on.
	ChildVariable = "STARTED_BY_SPILLWAY"
	// NewFleetVariable is in that of a node's first process, if the fleet has new state directories. The node need not then wait for others to bring it older state.
	NewFleetVariable = "NEW_FLEET_OF_SPILLWAY"
)

// Config describes a fleet. Its nodes are named origin-1, relay-1, edge-1 and so on.
type Config struct {
	Binary                 string // the spillway program
	Origins, Relays, Edges int
	Doors                  int // nodes that are only front doors. If there are any, the edges have none
	Packagers              int
	StateDir               string // an absolute path; each node keeps its state in a directory of its own name in it
	KeepState              bool   // without a StateDir, nodes use their default directories, in place of new ones that Close removes
	SessionLog, Webhook    string // as for a node
	Record                 string // an absolute path; each packager records to a directory of its own name in it
	Seats                  int    // per edge; 0 is the edge's default
	NoMigration            bool   // edges do not back up each other's sessions
	Public                 bool   // watching needs no token
	// LANMedia offers the media ports on this machine's network addresses,
	// because Firefox ignores loopback candidates. All else stays on loopback.
	LANMedia bool
	// The cluster secret is that in SecretFile, or else Secret, or else a random one.
	SecretFile, Secret string
	RevokedFile        string              // an absolute path, since argv may be run from anywhere
	Log                io.Writer           // takes every node's log, from several goroutines; nil discards it
	LogLevel           *slog.Level         // nil is warn
	LogFormat          string              // empty is the node's default
	Names              map[string][]string // by role, in place of the usual ones
	Layout             *Layout             // nil puts every node on this machine's loopback
}

// Fleet is a set of local nodes. Its JSON is the state file of `spillway up`.
type Fleet struct {
	PublishToken string  `json:"publish_token"`
	ViewToken    string  `json:"view_token"`
	SecretFile   string  `json:"secret_file"`
	Nodes        []*Node `json:"nodes"` // those on this machine: origins, relays, edges, packagers, and then doors
	All          []*Node `json:"-"`     // the same, with those on other machines

	ports    portBlocks
	cleanUps []func() // remove the files that it has made
}

// Plan reserves ports and works out each node's command, but starts nothing,
// so that the caller can first adjust a node's Argv, CPUs and Log. The caller
// must Close the fleet.
func Plan(config Config) (*Fleet, error) {
	if config.Origins < 1 || config.Relays < 0 || config.Edges < 1 {
		return nil, errors.New("a fleet needs at least one origin and one edge, and zero or more relays")
	}
	if config.Doors < 0 {
		return nil, errors.New("--doors cannot be negative")
	}
	if config.Packagers < 0 {
		return nil, errors.New("--packagers cannot be negative")
	}
	if config.Record != "" && config.Packagers == 0 {
		return nil, errors.New("--record needs --packagers")
	}
	if config.Seats < 0 {
		return nil, errors.New("--seats cannot be negative")
	}
	f := new(Fleet)
	if err := f.plan(config); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Fleet) plan(config Config) error {
	if err := f.provideSecret(config); err != nil {
		return err
	}
	isNew := config.StateDir == "" && !config.KeepState
	if isNew {
		directory, err := os.MkdirTemp("", "spillway-state-*")
		if err != nil {
			return err
		}
		config.StateDir, f.cleanUps = directory, append(f.cleanUps, func() { os.RemoveAll(directory) })
	}
	var seeds []string
	for _, tier := range []struct {
		role  string
		count int
	}{{"origin", config.Origins}, {"relay", config.Relays}, {"edge", config.Edges}, {"packager", config.Packagers}, {"door", config.Doors}} {
		for i := range tier.count {
			ports, err := f.place(config.Layout, tier.role, i)
			if err != nil {
				return err
			}
			node := newNode(tier.role, i+1, ports, config.Log)
			node.newFleet = isNew
			if own := config.Names[tier.role]; i < len(own) {
				node.Name = own[i]
			}
			if tier.role == "edge" && config.Doors > 0 {
				node.HTTP = ""
			}
			f.All = append(f.All, node)
			if config.Layout == nil || ports.host == config.Layout.Self {
				f.Nodes = append(f.Nodes, node)
			}
			if i < seedsPerRole {
				seeds = append(seeds, node.Gossip.String())
			}
		}
	}
	var voters []string
	for _, node := range ChooseVoters(f.All[:config.Origins], f.All[config.Origins:][:config.Relays], f.All[config.Origins+config.Relays:]) {
		voters = append(voters, node.Gossip.String())
	}
	for _, node := range f.Nodes {
		node.Argv = append(node.command(config, len(f.Role("edge"))),
			"--join", strings.Join(seeds, ","), "--voters", strings.Join(voters, ","), "--secret-file", f.SecretFile)
	}
	return nil
}

func (f *Fleet) place(layout *Layout, role string, index int) (block, error) {
	if layout == nil {
		return f.ports.reserve()
	}
	return layout.place(role, index, f.All)
}

// command returns the arguments of a node that shares its machine with so many edges.
func (n *Node) command(config Config, edges int) []string {
	media := n.Media.String()
	if config.LANMedia {
		media = fmt.Sprintf("0.0.0.0:%d", n.Media.Port())
	}
	shards := 1
	switch n.Role {
	case "edge":
		shards = min(max(runtime.GOMAXPROCS(0)/edges, 1), maxShards)
	case "relay":
		shards = 0 // one for each core, which it starts only as its load requires
	}
	argv := []string{
		config.Binary, "node", "--role", n.Role, "--name", n.Name,
		"--admin", strings.TrimPrefix(n.Admin, "http://"),
		"--media", media, "--gossip", n.Gossip.String(), "--link", n.Link.String(),
		"--shards", strconv.Itoa(shards),
		"--log-level", strings.ToLower(cmp.Or(config.LogLevel, new(slog.LevelWarn)).String()),
	}
	if n.HTTP == "" {
		argv = append(argv, "--no-door")
	} else {
		argv = append(argv, "--http", strings.TrimPrefix(n.HTTP, "http://"))
	}
	if config.LogFormat != "" {
		argv = append(argv, "--log-format", config.LogFormat)
	}
	if n.Role == "edge" && config.Seats != 0 {
		argv = append(argv, "--seats", strconv.Itoa(config.Seats))
	}
	if n.Role == "packager" && config.Record != "" {
		argv = append(argv, "--record", filepath.Join(config.Record, n.Name))
	}
	if n.Role == "edge" && config.NoMigration {
		argv = append(argv, "--no-migration")
	}
	if config.StateDir != "" {
		argv = append(argv, "--state-dir", filepath.Join(config.StateDir, n.Name))
	}
	if config.SessionLog != "" {
		argv = append(argv, "--session-log", config.SessionLog)
	}
	if config.Webhook != "" {
		argv = append(argv, "--webhook", config.Webhook)
	}
	if config.RevokedFile != "" {
		argv = append(argv, "--revoked-file", config.RevokedFile)
	}
	if config.Public {
		argv = append(argv, "--public")
	}
	return argv
}

// Start starts every node, and returns once all are ready, know each other and accept tokens.
// It goes tier by tier, so that no edge settles on an origin for want of a relay.
func (f *Fleet) Start(ctx context.Context) error {
	// The others would wait for a node that has ended.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	started := 0
	for _, role := range []string{"origin", "relay", "edge", "packager", "door"} {
		for _, node := range f.Role(role) {
			if err := node.Start(); err != nil {
				return err
			}
			started++
			go func() {
				select {
				case <-node.Exited():
					cancel(fmt.Errorf("%s ended as the fleet started", node.Name))
				case <-ctx.Done():
				}
			}()
		}
		for _, node := range f.Nodes[:started] {
			if err := node.Await(ctx, started); err != nil {
				return err
			}
		}
	}
	for _, node := range f.Nodes { // only now, since it takes voters of every tier
		if err := node.await(ctx, func(answer status.Readiness) bool { return !answer.RefusesTokens }); err != nil {
			return err
		}
	}
	return nil
}

// Role returns the nodes that have the given role.
func (f *Fleet) Role(role string) []*Node {
	var nodes []*Node
	for _, node := range f.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Node returns the node of the given name, or nil.
func (f *Fleet) Node(name string) *Node {
	for _, node := range f.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// Stop has every node store what it holds and end, and then closes the fleet. The origins go
// last, so that the others write their open segments and their sessions' lines with the streams still on air.
func (f *Fleet) Stop() {
	defer f.Close()
	for _, tier := range [][]*Node{slices.Concat(f.Role("door"), f.Role("packager"), f.Role("edge")), slices.Concat(f.Role("relay"), f.Role("origin"))} {
		ctx, cancel := context.WithTimeout(context.Background(), stopWithin)
		for _, node := range tier {
			_, _ = node.Signal(StopSignal), node.Resume() // they fail only for a node that has already ended
		}
		for _, node := range tier {
			select {
			case <-node.Exited():
			case <-ctx.Done():
			}
		}
		cancel()
	}
}

// Close kills every node, paused ones too, and gives up the ports and its files.
func (f *Fleet) Close() {
	for _, node := range f.Nodes {
		_ = node.Signal(os.Kill) // fails only for a node that has already ended
	}
	for _, node := range f.Nodes {
		<-node.Exited()
	}
	f.ports.release()
	for _, cleanUp := range f.cleanUps {
		cleanUp()
	}
}
