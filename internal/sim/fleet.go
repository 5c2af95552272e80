package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/sim/simnet"
)

const (
	// The first bytes of nodes' and clients' addresses.
	nodeNetwork, clientNetwork = 10, 100

	httpPort, adminPort, mediaPort, gossipPort, linkPort = 8080, 8081, 5004, 7946, 7947
)

// layout describes a world.
type layout struct {
	origins, relays, edges int
	doors                  int // nodes that are only front doors. If there are any, the edges have none
	zones                  zoning
	stream                 stream
	encoders               [media.MaxLayers]encoderFaults
	group                  time.Duration // between the sender's own keyframes; groupLength if zero
	keepsBeat              bool          // a requested keyframe does not put off the next of those
	deaf                   bool          // the sender ignores keyframe requests
	sound                  bool          // the stream has sound too
	soundBytes             int           // of filling in each audio packet
	senderQuery            string        // ends the sender's URL
	senderDelay            time.Duration // one way; 5 ms if zero
	feedback               time.Duration // between a viewer's reports
	viewerPath             simnet.Path
	protocol               protocol.Range // that all nodes start with; this release's if zero
	revocations            revocation.Shortcuts
	noMigration            bool
	https                  bool
	thinning               float64 // as in simnet.Network

	doorCosts simnet.Costs

	// These are the edges'. Other nodes have all the time and room that they need.
	costs                      simnet.Costs
	path                       simnet.Path
	seats, maxMbit, maxPackets int
	reserveEdges               int
}

// server is a node's place in the fleet, which outlives its process.
type server struct {
	name, role  string
	addr        netip.Addr
	machine     *simnet.Machine
	node        *node.Node
	logLevel    *slog.LevelVar
	clockOffset time.Duration
	protocol    protocol.Range // of its next process; the layout's if zero
	down        bool           // it is dead, paused, cut off or draining
	counted     simnet.Usage   // as of the last second
}

// start starts the fleet and the sender, and returns once the edges are fed.
func (w *world) start(l layout) {
	l.noMigration, l.stream.av1 = l.noMigration || w.noMigration, w.av1
	w.layout, w.network.MediaPort, w.network.Thinning = l, mediaPort, cmp.Or(l.thinning, 1)
	w.network.LinkPort = linkPort
	w.step("%+v", l)
	if l.zones.count > 0 {
		w.network.Distance = w.distance
	}
	w.origins = w.newServers("origin", 1, l.origins)
	w.relays = w.newServers("relay", 2, l.relays)
	w.edges = w.newServers("edge", 3, l.edges)
	w.frontDoors = w.newServers("door", 4, l.doors)
	for _, s := range w.servers() {
		w.boot(s)
	}
	if strings.Contains(l.senderQuery, "origin=") { // a door would pass over an origin that is not yet ready
		time.Sleep(500 * time.Millisecond)
	}
	w.sender = w.publish(l.senderQuery)
	time.Sleep(time.Second)
}

func (w *world) newServers(role string, subnet byte, count int) (servers []*server) {
	for i := 1; i <= count; i++ {
		servers = append(servers, &server{name: fmt.Sprint(role, "-", i), role: role, addr: netip.AddrFrom4([4]byte{nodeNetwork, byte((i - 1) / 240), subnet, byte((i-1)%240 + 1)})})
	}
	return servers
}

func (w *world) servers() []*server { return slices.Concat(w.origins, w.relays, w.edges, w.frontDoors) }

func (w *world) edge(name string) *server {
	return w.edges[slices.IndexFunc(w.edges, func(e *server) bool { return e.name == name })]
}

func (s *server) at(port uint16) string { return netip.AddrPortFrom(s.addr, port).String() }

// boot gives the server a new process.
func (w *world) boot(s *server) {
	config := node.Config{
		Role: strings.Split(s.role, ","), Name: s.name, Zone: w.zoneName(s), Shards: 1, Public: true, ClockOffset: s.clockOffset,
		HTTP: s.at(httpPort), Admin: s.at(adminPort), Media: s.at(mediaPort), Gossip: s.at(gossipPort), Link: s.at(linkPort),
	}
	config.NoMigration = w.layout.noMigration
	for _, origin := range w.origins {
		config.Join = append(config.Join, origin.at(gossipPort))
	}
	for _, voter := range launch.ChooseVoters(w.origins, w.relays, w.edges) {
		config.Voters = append(config.Voters, voter.at(gossipPort))
	}
	if w.layout.https {
		config.TLSCert, config.TLSKey, config.URL = certificateFile, keyFile, w.door(s)
	}
	var costs simnet.Costs
	var path simnet.Path
	if s.role == "edge" {
		costs, path, config.Seats, config.MaxMbit = w.layout.costs, w.layout.path, w.layout.seats, w.layout.maxMbit
		config.MaxPackets, config.NoDoor = w.layout.maxPackets, w.layout.doors > 0
		config.ReserveEdges = w.layout.reserveEdges
	}
	if s.role == "door" {
		costs = w.layout.doorCosts
	}
	if w.configure != nil {
		w.configure(s, &config)
	}
	path.Delay = cmp.Or(path.Delay, 500*time.Microsecond)
	s.machine, s.down, s.counted = w.network.Add(s.addr, path, costs), false, simnet.Usage{}
	machine := node.Machine{Host: host.Host{Simulated: s.machine}, Gossip: must(s.machine.Gossip(gossipPort))}
	machine.Revocations = w.layout.revocations
	machine.Protocol = cmp.Or(s.protocol, w.layout.protocol)
	if machine.AlwaysSelective = w.selective; w.randomElections {
		machine.Election = election.RandomTiming(w.random)
	}
	s.logLevel = new(slog.LevelVar)
	s.node = must(machine.Start(config, w.ring, w.newLog(s.logLevel)))
	if s.role == "edge" {
		go favourShard(s.node, s.machine)
	}
}

// favourShard does for a busy edge what cmd/spillway does.
func favourShard(edge *node.Node, machine *simnet.Machine) {
	const favourFrom = 0.4
	for range time.Tick(time.Second / 4) {
		if _, busy := edge.Shards(); busy >= favourFrom {
			machine.FavourShard()
			return
		}
	}
}

// door returns the base URL of the server's front door.
func (w *world) door(s *server) string {
	if w.layout.https {
		return "https://" + s.at(httpPort)
	}
	return "http://" + s.at(httpPort)
}

// serverBehind returns the server whose front door a URL names, or nil.
func (w *world) serverBehind(url string) *server {
	for _, s := range w.servers() {
		if strings.HasPrefix(url, w.door(s)+"/") {
			return s
		}
	}
	return nil
}

// doors returns the servers' front doors in a random order, as a name with many addresses would.
func (w *world) doors(servers []*server) (doors []string) {
	for _, i := range w.random.Perm(len(servers)) {
		doors = append(doors, w.door(servers[i]))
	}
	return doors
}
