package node

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge"
	"spillway.example/spillway/internal/edge/backup"
)

// backupStream carries what edges ask of their backups and arbiters.
const backupStream rpc.Stream[backup.Request, backup.Reply] = "backup"

// startBackups has the node arbitrate between other edges. Its own edge joins in when it starts.
func (n *Node) startBackups() {
	describe := func(m fleet.Member, absent bool) backup.Member {
		return backup.Member{
			Name: m.Name, Zone: m.Zone, Machine: m.Link.Addr(),
			Origin: m.Has(fleet.Origin), Relay: m.Has(fleet.Relay), Edge: m.Has(fleet.Edge), Absent: absent,
		}
	}
	var view *fleet.View
	var others []backup.Member
	n.backups = backup.New(backup.Config{
		Self: describe(n.self, false), ZoneOnly: n.plan.ZoneOnly, Homes: n.survey, Host: n.machine.Host, Log: n.log,
		Members: func() []backup.Member {
			if latest := n.fleet.View(); latest != view {
				view, others = latest, nil
				for i, m := range slices.Concat(view.Alive, view.Absent) {
					if m.Link != n.self.Link && !m.Drained {
						others = append(others, describe(m, i >= len(view.Alive)))
					}
				}
			}
			return others
		},
		Accepts: n.calls.Accepts,
		Dial: func(ctx context.Context, node string) (func(backup.Request) (backup.Reply, error), error) {
			return backupStream.Dial(ctx, n.calls, node)
		},
	})
	backupStream.Handle(n.calls, n.backups.Exchange)
	n.onClose(n.backups.Close)
}

// withBackups has an edge take part in migrations, unless those are turned off.
func (n *Node) withBackups(config edge.Config) edge.Config {
	if !n.plan.NoMigration {
		config.Backups, config.ManyStreams = n.backups, n.HasManyStreams
		config.Migrated = func(session string, request signal.WatchRequest, inherited signal.Inheritance) {
			n.holders.Adopt(session, request, inherited) // n.holders is set later
		}
	}
	return config
}

// leavePacts waits until a draining edge has delivered its last hand-over, and other edges no longer count on it.
func (n *Node) leavePacts(ctx context.Context) {
	const within, lookInterval = 2 * time.Second, 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for ctx.Err() == nil && !n.backups.Idle() {
		time.Sleep(lookInterval)
	}
}

func (s series) backups(stats backup.Stats) {
	s.gauge("viewers_covered", "Viewers whose session a backup edge could take over now, and keep.", float64(stats.Covered))
	s.gauge("viewers_covered_in_interim", "Other viewers, whose session a backup edge could serve only until their own edge is back.", float64(stats.CoveredInInterim))
	s.gauge("viewers_covered_abroad", "Viewers whose session a backup edge in another zone could take over, if this whole zone were lost.", float64(stats.CoveredAbroad))
	s.counter("sessions_taken_over_total", "Sessions that have migrated to this edge.", uint64(stats.TakenOver))
	s.counter("sessions_handed_over_total", "Sessions that this edge gave to a backup, because it drained, or lost its feed or its viewers.", uint64(stats.HandedOver))
}

// HasLongTerms reports whether one of its edge's pacts has the long term.
func (n *Node) HasLongTerms() bool { return n.backups.Owner().HasLongTerms() }

// loadForTree adds that to the edge's load, since an origin must know how long a lost zone may go on sending.
func (n *Node) loadForTree() signal.Load {
	load := n.edge.Load()
	load.LongTerms = n.HasLongTerms()
	return load
}
