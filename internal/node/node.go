// Package node puts one process together: its roles, its listeners and its place in the fleet.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/admission"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/jwks"
	"spillway.example/spillway/internal/control/messages"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/screens"
	"spillway.example/spillway/internal/control/seals"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/tether"
	"spillway.example/spillway/internal/control/turnrelay"
	"spillway.example/spillway/internal/control/voting"
	"spillway.example/spillway/internal/ops/gateways"
	"spillway.example/spillway/internal/ops/hostcheck"
	"spillway.example/spillway/internal/ops/orders"
	"spillway.example/spillway/internal/ops/signoffs"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/xdp"
)

// closeWithin is how long requests under way get to finish when the node stops.
const closeWithin = 500 * time.Millisecond

// Node is a running node.
type Node struct {
	machine Machine
	plan    *plan
	ring    *secret.Ring
	log     *slog.Logger
	self    fleet.Member

	listeners   listeners
	fleet       *fleet.Fleet
	protocol    *protocol.Agreement
	calls       *rpc.Endpoint
	voting      *voting.Service
	revocations *revocation.Service
	seals       *seals.Keys
	tokenKeys   *jwks.Set // nil without --token-keys
	messages    *messages.Service
	signOffs    *signoffs.Book
	savedOrders orders.Saved
	tls         *tls.Config      // the door's; nil without HTTPS
	relay       *turnrelay.Relay // nil unless the door has one
	webhooks    *webhook.Service // nil unless it is an origin
	feeds       gateways.Board
	door        *frontdoor.Door
	holders     *frontdoor.Holders
	joins       *admission.Queue           // the door and the edge share it
	listed      atomic.Pointer[fleet.View] // the latest that the edge's tree is known to have had
	startedAt   mono.Time
	unrivalled  atomic.Bool // as in cascade.Standing
	roles
	counting
	drain  drain
	files  []*reloadable
	advice []string // from the host check

	queueDrops hostcheck.QueueDrops
	card       hostcheck.Card
	rings      *xdp.Card // nil without --xdp

	failed  chan error
	closers []func()       // run last first
	writers sync.WaitGroup // all that may write to the state directory
}

// Start opens the node's ports and starts its roles. It does not wait for the fleet.
func Start(config Config, ring *secret.Ring, log *slog.Logger) (*Node, error) {
	return Machine{}.Start(config, ring, log)
}

// Machine is where a node runs. The zero Machine is the real one.
type Machine struct {
	Host   host.Host
	Gossip memberlist.Transport // on the same machine
	// DroppedLogLines, if set, counts the lines for which the log had no room.
	DroppedLogLines func() uint64
	// StateHome, if set, is where a node without --state-dir finds or makes its state directory.
	StateHome string
	// NewFleet says that no node of the fleet ran before this one's directory was made, so none has anything that it lacks.
	NewFleet bool
	// WebhookDir, if set, returns where release 0.7.1 kept the webhooks of an origin of that name without --state-dir.
	WebhookDir func(name string) (string, error)
	// Election is left zero, except by simulations.
	Election election.Timing
	// Revocations is too.
	Revocations revocation.Shortcuts
	// AlwaysSelective is as in cascade.Config.
	AlwaysSelective bool
	// Protocol is left zero, except by simulations of other releases.
	Protocol protocol.Range
}

// Start starts a node on the machine.
func (m Machine) Start(config Config, ring *secret.Ring, log *slog.Logger) (*Node, error) {
	slow := time.AfterFunc(2*resolveWithin, func() { log.Warn("still starting; a name of --join may not resolve yet") })
	plan, err := config.plan()
	slow.Stop()
	if err != nil {
		return nil, err
	}
	if m.DroppedLogLines == nil {
		m.DroppedLogLines = func() uint64 { return 0 }
	}
	n := &Node{machine: m, plan: plan, ring: ring, log: log.With("node", plan.Name), startedAt: mono.Now(), failed: make(chan error, 1)}
	n.joins = admission.NewQueue(m.Host, n.mediaIsLate)
	n.drain.done = make(chan struct{})
	for _, step := range []func() error{
		n.listen, n.lockState, n.openHTTPS, n.openTokenKeys, n.askCard, n.openRings, n.join, n.prepareVoting, n.openRevocations, n.startCounting, n.readOrders, n.acceptSignOffs, n.startRoles, n.listenToGateways, n.openWebhooks,
		n.shareLoads, n.watchRoom, n.keepTethers, n.watchRivals, n.startMessages,
		n.checkHost, n.serve, n.startVoting, n.followRevocations, n.startCollecting, n.sendWebhooks,
	} {
		if err := step(); err != nil {
			n.Close()
			return nil, err
		}
	}
	n.log.Info("started", "version", n.self.Version, "encryption", gcm.Implementation(), "roles", plan.roles, "door", n.self.URL,
		"admin", plan.admin, "gossip", n.fleet.Addr(), "announce", plan.announce, "state", plan.StateDir)
	return n, nil
}

func (n *Node) join() (err error) {
	p := n.plan
	n.self = fleet.Member{Name: p.Name, Roles: p.roles, Zone: p.Zone, Version: Version(), Link: p.linkAddress(), URL: p.doorURL(), Public: p.Public, KeepsState: p.StateDir != "", KeepsDiskSets: true}
	if p.has(fleet.Packager) {
		n.self.HLS, n.self.Records = cmp.Or(p.HLSURL, n.self.URL), p.Record != ""
	}
	if p.has(fleet.Edge) {
		n.self.Size = n.edgeSize()
	}
	n.self.KeepsHistories, n.self.ZoneOnly = true, p.ZoneOnly
	n.self.Protocol = cmp.Or(n.machine.Protocol, protocol.ThisRelease())
	n.protocol = protocol.NewAgreement(n.self.Protocol)
	n.calls, err = rpc.New(rpc.Config{
		Name: p.Name, Alias: n.self.Alias(), Ring: n.ring, Host: n.machine.Host, Exchanged: n.makeWay, Log: n.log,
		Protocol: n.protocol,
		Find: func(name string) (netip.AddrPort, bool) {
			member, ok := n.fleet.View().Find(name)
			return n.callAddress(member), ok
		},
	})
	if err != nil {
		return err
	}
	n.fleet, err = fleet.Join(fleet.Config{
		Self: n.self, Listen: p.gossip, Advertise: p.gossipAdvertise, Seeds: p.seeds, Voters: p.voters, Ring: n.ring, Transport: n.machine.Gossip,
		Protocol: n.protocol, Witness: tether.Witness{Calls: n.calls, Address: n.callAddress}, Log: n.log,
	})
	if err != nil {
		return fmt.Errorf("--gossip: %w", err)
	}
	n.onClose(n.fleet.Leave)
	return nil
}

func (n *Node) callAddress(member fleet.Member) netip.AddrPort {
	return cmp.Or(n.plan.callVia[member.Name], member.Link)
}

// checkHost never stops the start: a node on a poor host is better than none.
func (n *Node) checkHost() error {
	if n.machine.Host.Simulated != nil {
		return nil
	}
	_, _ = n.countQueueDrops() // starts the count; where that fails, the metric is left out
	if found, err := hostcheck.Inspect(); err != nil {
		n.advice = []string{"the host could not be checked: " + err.Error()}
	} else {
		n.advice = found.Advice()
	}
	n.reportCard()
	if p := n.plan; n.endpoint != nil && len(p.Announce) == 0 && !p.advertise.IsLoopback() {
		n.advice = append(n.advice, hostcheck.AddressAdvice(p.announce)...)
	}
	if n.plan.advertiseGuessed {
		n.advice = append(n.advice, "no name of --join could be found at its start, so other nodes are told "+n.plan.advertise.String()+": restart it, or give --advertise")
	}
	if n.self.URL == "" && n.plan.certificate != nil && !n.plan.NoDoor {
		n.advice = append(n.advice, "viewers cannot fail over to this front door, because its certificate does not name this host: give its address with --url")
	}
	level := slog.LevelWarn
	if n.plan.advertise.IsLoopback() {
		level = slog.LevelInfo // a trial, in which each of many nodes would say the same
	}
	for _, line := range n.advice {
		n.log.Log(context.Background(), level, "host check", "advice", line)
	}
	return nil
}

func (n *Node) serve() error {
	p := n.plan
	tokens := n.verifier()
	n.holders = frontdoor.NewHolders(tokens, n.session)
	if n.edge != nil {
		n.holders.Edge, n.holders.Screens = n.edge, screens.New(n.peers(), n.edge)
		n.runUntilClosed(n.holders.Screens.Run)
	}
	n.watchFiles()
	if n.service().Open(n.calls); n.edge != nil {
		n.edge.TellViewers(n.bulletins)
	}
	n.door = frontdoor.New(frontdoor.Config{
		Name: p.Name, Zone: p.Zone, ZoneOnly: p.ZoneOnly, URL: n.self.URL, Proxied: p.URL != "", Joins: n.joins, Tokens: tokens, Public: p.Public, ICEServers: p.iceServers, Relays: n.relay != nil,
		Calls: n.calls, Members: n.fleet.View, Parted: n.fleet.Parted, Hints: n.hints, Homes: n.survey.SomeHomes, Unaccounted: n.unaccounted, FedAt: n.survey.Loads().FedAt, Draining: n.drain.begun.Load, Log: n.log,
		HasFleetsSecret: n.fleet.HasFleetsSecret, MayLackMembers: n.mayLackMembers, Cores: n.machine.Host.Cores(), Packager: n.hlsHandler(), Messages: n.messages, Reports: &n.register, Feeds: &n.feeds,
		Refused: func(broadcast string, reason signal.Reason) { n.register.Refuse(mono.Now(), broadcast, reason) },
	})
	operators := n.operators(tokens)
	n.run(func() error { return n.calls.Serve(n.listeners.calls) }, n.calls.Close)
	n.serveAdmin(operators)
	if !p.NoDoor {
		n.serveDoor()
	}
	return nil
}

// Members returns how many nodes gossip has alive, this one included.
func (n *Node) Members() int { return len(n.fleet.View().Alive) }

// Seats returns how many newcomers the node's edge admits, or zero if it has none.
func (n *Node) Seats() int {
	if n.edge == nil {
		return 0
	}
	return n.edge.Stats().Seats
}

// Shards returns the threads that send an edge's media, and the mean share of their time for which they work.
func (n *Node) Shards() (threads []int, busy float64) {
	if n.edge == nil {
		return nil, 0
	}
	for shard := range n.endpoint.Shards() {
		threads = append(threads, n.endpoint.Work(shard).ThreadID)
	}
	return threads, n.endpoint.Stats().Busy
}

// Failed yields the error of a listener that has stopped by itself.
func (n *Node) Failed() <-chan error { return n.failed }

// Frozen returns how many of the edge's viewers count as frozen.
func (n *Node) Frozen() int { return n.edge.Stats().Frozen }

// Audience returns how many viewers the node has, and how many it has taken from other edges so far.
func (n *Node) Audience() (viewers, movers int) {
	if n.edge == nil {
		return 0, 0
	}
	return n.edge.Load().Viewers, n.edge.Movers()
}

func (n *Node) onClose(closer func()) { n.closers = append(n.closers, closer) }

// Close stops the node. Drain it first to spare its clients.
func (n *Node) Close() {
	for _, closer := range slices.Backward(n.closers) {
		closer()
	}
	n.closers = nil
}
