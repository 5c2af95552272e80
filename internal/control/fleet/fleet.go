// Package fleet lets nodes find each other, by encrypted gossip.
//
// It only says who is there. Whether a node is fit to feed from or to send a
// viewer to is learnt by trying, so nothing that plays waits for gossip.
package fleet

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/secret"
)

// Config describes this node's place in the fleet.
type Config struct {
	Self      Member
	Listen    netip.AddrPort      // UDP and TCP; port 0 picks a free one
	Advertise netip.AddrPort      // where others reach Listen
	Seeds     []string            // HOST:PORT of other nodes; any one that answers is enough
	Voters    []string            // HOST:PORT of the voters; with none, this node is the only one
	Protocol  *protocol.Agreement // nil for a new one of this release. It gives Self its Protocol
	Ring      *secret.Ring
	Transport memberlist.Transport // nil for this machine's sockets
	Witness   Witness              // nil if there is none
	Log       *slog.Logger
}

// Fleet is this node's membership.
type Fleet struct {
	config   Config
	list     *memberlist.Memberlist
	keyring  *memberlist.Keyring
	roster   roster
	mismatch mismatch
	standing standing
	beyond   beyond
	differs  chan string // the gossip address of a node whose member list is not like ours
	stop     context.CancelFunc

	electorate  electorate
	revocations Rumour
	takeNote    atomic.Pointer[func([]byte)]
}

// Join starts to gossip. It returns at once, and keeps trying the seeds for as long as it takes.
func Join(config Config) (*Fleet, error) {
	if config.Protocol == nil {
		config.Protocol = protocol.NewAgreement(protocol.ThisRelease())
	}
	config.Self.Protocol = config.Protocol.Stamp().Sender
	drained := config.Self
	drained.Drained, drained.Votes = true, listID(distinctAddresses(config.Voters))
	meta, err := json.Marshal(drained) // the longer of its two forms
	if err != nil {
		return nil, err
	}
	if len(meta) > memberlist.MetaMaxSize {
		return nil, fmt.Errorf("the zone and URL take %d bytes too many", len(meta)-memberlist.MetaMaxSize)
	}
	if config.Witness == nil {
		config.Witness = noWitness{}
	}
	f := &Fleet{config: config, differs: make(chan string)}
	f.roster = roster{entries: map[string]entry{}, missed: map[string]entry{}, log: config.Log}
	f.electorate = electorate{addresses: distinctAddresses(config.Voters), resolved: map[string][]string{}}
	f.roster.put(entry{Member: config.Self}) // before any namesake
	f.config.Seeds = distinctAddresses(config.Seeds)
	f.standing.instance, f.standing.replies = rand.Text(), make([]atomic.Int32, len(f.config.Seeds))
	f.standing.startedAt = mono.Now()
	f.standing.joined.Store(len(config.Seeds) == 0)
	keys := config.Ring.Keys(secret.Gossip)
	if f.keyring, err = memberlist.NewKeyring(keys, keys[0]); err != nil {
		return nil, err
	}
	if config.Transport == nil {
		if f.config.Transport, err = openSockets(config.Listen, config.Advertise); err != nil {
			return nil, err
		}
	}
	if f.list, err = memberlist.Create(f.gossipConfig()); err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, f.stop = context.WithCancel(context.Background())
	go f.reconnect(ctx)
	go f.catchUp(ctx)
	f.followVoterNames(ctx)
	return f, nil
}

func (f *Fleet) gossipConfig() *memberlist.Config {
	c := memberlist.DefaultLANConfig()
	c.Name = f.config.Self.Alias()
	c.BindAddr, c.BindPort = f.config.Listen.Addr().String(), int(f.config.Listen.Port())
	c.AdvertiseAddr, c.AdvertisePort = f.config.Advertise.Addr().String(), int(f.config.Advertise.Port())
	c.Keyring, c.Transport = f.keyring, f.config.Transport
	c.Delegate, c.Events, c.Ping, c.Alive = delegate{f}, &f.roster, comparer{f}, f
	c.Logger = log.New(debugWriter{f.config.Log}, "", 0)
	c.EnableCompression = false // it takes 80 kB for each datagram, and most are too short to gain
	c.TCPTimeout = 3 * time.Second
	c.UDPBufferSize = 1200                  // fits any tunnel
	c.DeadNodeReclaimTime = time.Nanosecond // a node may come back at once with another gossip address
	if f.config.Self.Zone != "" {
		// Zones may be 600 ms apart. A probe gets time for that round trip, and for one more by way of other nodes.
		// Otherwise every lost probe raises a suspicion, and some members are given up (journal/far-zones.md).
		c.ProbeTimeout, c.ProbeInterval = 700*time.Millisecond, 1500*time.Millisecond
		c.IndirectChecks, c.SuspicionMult = 5, 3
	}
	return c
}

// View returns the members as they are known now. It is cheap enough to call for every request.
func (f *Fleet) View() *View { return f.roster.current() }

// LostAt returns when gossip gave a member up, if it is absent.
func (f *Fleet) LostAt(name string) (at mono.Time, lost bool) {
	at = f.roster.find(name).absentSince
	return at, at != 0
}

// Addr returns the address at which others can join this node.
func (f *Fleet) Addr() string { return f.AddrOf(f.config.Self.Name) }

// AddrOf returns a member's gossip address, or "" if this node has never met it.
func (f *Fleet) AddrOf(name string) string { return f.roster.find(name).gossip }

// Rekey takes up the secrets that are now in the ring.
func (f *Fleet) Rekey() error {
	keys := f.config.Ring.Keys(secret.Gossip)
	for _, key := range keys {
		if err := f.keyring.AddKey(key); err != nil {
			return err
		}
	}
	if err := f.keyring.UseKey(keys[0]); err != nil {
		return err
	}
	// Last first: RemoveKey shifts the keys after the removed one under concurrent readers.
	for _, old := range slices.Backward(slices.Clone(f.keyring.GetKeys())) {
		if !slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, old) }) {
			if err := f.keyring.RemoveKey(old); err != nil {
				return err
			}
		}
	}
	return nil
}

// SetDrained tells the others that this node carries no more media. It waits for the news to leave,
// since that of Leave would take its place in the queue, and looks like a death to those who hear it.
func (f *Fleet) SetDrained() {
	const threeRounds = 600 * time.Millisecond
	f.standing.drained.Store(true)
	_ = f.list.UpdateNode(threeRounds) // it fails only in waiting for the news to leave
}

// Drained reports whether SetDrained has been called.
func (f *Fleet) Drained() bool { return f.standing.drained.Load() }

// Leave tells the others that this node is going, and stops.
func (f *Fleet) Leave() {
	f.stop()
	// Should either fail, the others find out by probing, as after a crash.
	_ = f.list.Leave(300 * time.Millisecond)
	_ = f.list.Shutdown()
}

// debugWriter keeps memberlist's lines at debug level: it writes one for every stray packet.
type debugWriter struct{ log *slog.Logger }

func (w debugWriter) Write(line []byte) (int, error) {
	w.log.Debug("gossip", "line", string(bytes.TrimSpace(line)))
	return len(line), nil
}
