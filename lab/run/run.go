// Package run plays scenarios: whole, on real processes on this machine, or one
// part at a time against any WHIP and WHEP server.
package run

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
	"spillway.example/spillway/lab/shaper"
)

const (
	// lead is how long senders have to go live before a whole run's clock starts.
	lead = 3 * time.Second
	// linger keeps senders going until the last viewer has left, on whichever machine.
	linger = 2 * time.Second
	// longestUncollected is how much of a whole run the audience may get through without collecting its garbage.
	longestUncollected = 90 * time.Second
	// broadcast is the name under which a whole run publishes.
	broadcast = "lab"
)

// Local says how to run a scenario on this machine.
type Local struct {
	Binary   string    // the spillway program
	Logs     string    // a directory for the nodes' logs
	Progress io.Writer // takes a line every few seconds, and one for each fault
	NAT      NAT       // in front of the edges' media ports; the zero value is none

	// Network is the namespace in which this process runs. Only a scenario with an edge_link needs one.
	Network *shaper.Network

	// AudienceCommand begins the command line that plays the same scenario's audience. Only a scenario with several audience processes needs it.
	AudienceCommand []string

	// UpgradeTo is the program that the fault "upgrade" starts. The default is Binary.
	UpgradeTo string

	// With a Layout only this machine's nodes run here, and all machines need the same SecretFile.
	Layout     *launch.Layout
	SecretFile string

	nice     int    // how much nicer the nodes are than the lab
	logLimit int    // bytes, for all the nodes' logs together; zero is no limit
	own      *gauge // if set, a whole run keeps the lab's own account there
	load     *load  // and the machine's there
	// nodesReady, if set, is called when this machine's nodes are ready, before they have to know the whole fleet.
	nodesReady func() error
}

func (l Local) logPath(node string) string { return filepath.Join(l.Logs, node+".log") }

// NAT is an address that nodes bind, and the one by which viewers reach it.
type NAT struct {
	Inside, Outside netip.Addr
	XDP             string // the edges' --xdp, if any
}

// Whole starts a fleet, plays the scenario on it and returns the record.
// If the machine is too small to pin the edges, it says so and runs them unpinned.
func Whole(ctx context.Context, s *scenario.Scenario, local Local) (*record.Record, error) {
	if s.AudienceProcesses > 1 && local.AudienceCommand == nil {
		return nil, errors.New("only `spillway-lab run` plays a scenario with audience_processes")
	}
	if err := checkPorts(s, freePorts()); err != nil {
		return nil, err
	}
	fleet, err := startFleet(ctx, s, local)
	if err != nil {
		return nil, err
	}
	defer fleet.close()

	shards := make([]*record.Record, max(s.AudienceProcesses, 1))
	heap := audience.PrepareHeap(s.Viewers/len(shards), s.Fleet.HTTPS, min(s.Duration, longestUncollected))
	heap.Wait()

	p := &play{scenario: s, start: time.Now().Add(leadFor(s)), whole: true, fleet: fleet, own: local.own, load: local.load, progress: local.Progress}
	publishing := Server{Doors: fleet.doors(scenario.AnyRole), Broadcast: broadcast, Token: fleet.PublishToken}
	watching := Server{Doors: fleet.doors(s.Fleet.ViewersAsk()), Broadcast: broadcast, Token: fleet.ViewToken, roots: fleet.roots}
	if err := p.open(ctx, publishing, watching, Shard{Count: len(shards), heap: heap}); err != nil {
		return nil, err
	}
	all, ctx := errgroup.WithContext(ctx)
	for i := range shards {
		all.Go(func() (err error) {
			if i == 0 {
				shards[i], err = p.run(ctx)
			} else {
				shards[i], err = local.playShard(ctx, watching, p.start, Shard{Index: i, Count: len(shards)})
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	for _, other := range shards[1:] {
		shards[0].Merge(other)
	}
	return shards[0], nil
}

// Server is a system under test that the lab did not start. Its tags are for the kong flag parser.
type Server struct {
	Doors     []string `name:"door" xor:"server" required:"" placeholder:"URL" help:"The base URLs of Spillway front doors."`
	URL       string   `xor:"server" required:"" help:"Any other server's WHIP or WHEP endpoint, in which {stream} is filled in."`
	Broadcast string   `default:"lab" help:"The broadcast's name at the front doors."`
	Token     string   `help:"The token to publish or to watch with."`

	roots *x509.CertPool // vouch for the doors of the lab's own fleet, if it has HTTPS
	// farDoors are on other machines. Viewers fall back on them, unless they are confined to Doors.
	farDoors []string
	confined bool
}

// Validate reports an address that is no HTTP URL.
func (s Server) Validate() error {
	addresses := s.Doors
	if s.URL != "" {
		addresses = []string{s.URL}
	}
	for _, address := range addresses {
		if u, err := url.Parse(address); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return fmt.Errorf("%q is not a URL such as http://10.0.0.5:8080", address)
		}
	}
	return nil
}

// Shard is one of several processes that share the audience.
type Shard struct {
	Index, Count int
	Whole        bool // its record keeps every viewer, however large that makes it

	heap *audience.Heap // if it has been prepared beforehand
}

// Senders plays the scenario's senders, and the faults on them.
func Senders(ctx context.Context, s *scenario.Scenario, server Server, start time.Time, progress io.Writer) (*record.Record, error) {
	cast, err := startCast(ctx, s, server, start)
	if err != nil {
		return nil, err
	}
	return (&play{scenario: s, start: start, cast: cast, progress: progress}).run(ctx)
}

// Audience plays one shard of the scenario's viewers, and the faults on them.
func Audience(ctx context.Context, s *scenario.Scenario, server Server, start time.Time, shard Shard, progress io.Writer) (*record.Record, error) {
	if shard.Index < 0 || shard.Index >= shard.Count {
		return nil, fmt.Errorf("there is no shard %d of %d: shards are numbered from 0", shard.Index, shard.Count)
	}
	if err := cmp.Or(s.FitsAudiences(), inTime(start)); err != nil {
		return nil, err
	}
	crowd, err := startCrowd(s, server, start, s.Visits(shard.Index, shard.Count), shard)
	if err != nil {
		return nil, err
	}
	r, err := (&play{scenario: s, start: start, crowd: crowd, progress: progress}).run(ctx)
	if err != nil {
		return nil, err
	}
	if !shard.Whole {
		s.Abridge(r, shard.Count)
	}
	return r, nil
}

// Nodes runs the nodes that local's layout puts on this machine, and does the faults on them.
func Nodes(ctx context.Context, s *scenario.Scenario, local Local, start time.Time) (*record.Record, error) {
	if err := s.FitsMachines(); err != nil {
		return nil, err
	}
	fleet, err := startFleet(ctx, s, local)
	if err != nil {
		return nil, err
	}
	defer fleet.close()
	if err := inTime(start); err != nil {
		return nil, err
	}
	r, err := (&play{scenario: s, start: start, fleet: fleet, progress: local.Progress}).run(ctx)
	if err != nil {
		return nil, err
	}
	for i := range r.Parts {
		r.Parts[i].Name += "-" + local.Layout.Self.String()
	}
	return r, nil
}

func inTime(start time.Time) error {
	if late := time.Since(start); late > 0 {
		return fmt.Errorf("the start time passed %v ago", late.Round(time.Millisecond))
	}
	return nil
}
