package webhook

import (
	"context"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/fleet"
)

// An only voter that starts cannot tell a fleet of its own from one that is split. So an origin keeps the members that stand in
// for the voters on its disk, and goes by them after a restart until it has accounted for each.

const (
	// renewPanelEvery is how often an unchanged panel is written again.
	renewPanelEvery = fleet.ForgetAfter / 12
	// panelLife is how long a stored panel counts. By then the other side has forgotten the voter, and has stopped sending for that.
	panelLife = fleet.ForgetAfter + 2*renewPanelEvery
)

// storedPanel is the members that stood in, in their order.
type storedPanel struct {
	At    time.Time `json:"at"`
	Seats []seat    `json:"seats"`
}

type seat struct {
	Name   string `json:"name"`
	Gossip string `json:"gossip"`
	Origin bool   `json:"origin,omitempty"`
}

// formerPanel is the panel of the origin's last process, less the members that are known to have stopped.
type formerPanel struct {
	file statefile.File[storedPanel]

	mu sync.Mutex
	storedPanel
	vacated []string // the names of those
}

// formerSeats returns the former panel while it has an origin that this process has not met, and otherwise nil.
func (s *Service) formerSeats() (seats []seat) {
	f := &s.former
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.Seats) == 0 {
		return nil
	}
	view := s.config.Members()
	unmet := func(seat seat) bool {
		_, met := view.Find(seat.Name)
		return seat.Origin && !met
	}
	if time.Since(f.At) > panelLife || len(s.config.Fleet.Voters()) >= fewestVoters || !slices.ContainsFunc(f.Seats, unmet) {
		f.Seats = nil
	}
	return slices.Clone(f.Seats)
}

// dropVacated asks the machines of the former panel whether their nodes have stopped.
// One that starts again beyond a split cannot meet the voter, and so sends nothing.
func (s *Service) dropVacated(seats []seat) {
	var probes sync.WaitGroup
	for _, asked := range seats {
		if _, met := s.config.Members().Find(asked.Name); met {
			continue
		}
		probes.Go(func() {
			if f := &s.former; s.config.Fleet.Vacated(asked.Gossip) {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.Seats = slices.DeleteFunc(f.Seats, func(other seat) bool { return other == asked })
				f.vacated = append(f.vacated, asked.Name)
			}
		})
	}
	probes.Wait()
}

// stopped reports whether a node is known not to be running. Of one that this process has never met, only the former panel has the address.
func (s *Service) stopped(name string) bool {
	if _, met := s.config.Members().Find(name); met {
		return s.config.Fleet.Stopped(name)
	}
	s.former.mu.Lock()
	defer s.former.mu.Unlock()
	return slices.Contains(s.former.vacated, name)
}

// keepPanel settles the former panel, and then keeps the present one on disk until the context ends.
func (s *Service) keepPanel(ctx context.Context) {
	var stored storedPanel
	for range ticks(ctx, roundInterval) {
		if former := s.formerSeats(); former != nil {
			s.dropVacated(former)
			continue
		}
		if len(s.config.Fleet.Voters()) >= fewestVoters {
			return
		}
		present, origins := storedPanel{At: time.Now()}, s.config.Running(fleet.Origin)
		for _, name := range standIns(s.config.Peers) {
			present.Seats = append(present.Seats, seat{name, s.config.Fleet.AddrOf(name), slices.Contains(origins, name)})
		}
		// A disk that fails is reported by the writes of the histories.
		if (!slices.Equal(present.Seats, stored.Seats) || present.At.Sub(stored.At) >= renewPanelEvery) && s.former.file.Save(present) == nil {
			stored = present
		}
	}
}
