package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

const (
	// A view is reused for longer the more it cost: half a second for a few
	// nodes and 3.5 s for a thousand, however many operators are looking.
	reuseAtLeast, reusePerNode = 500 * time.Millisecond, 3 * time.Millisecond
)

// survey gathers the fleet view when somebody asks. Nodes report nothing unasked.
type survey struct {
	config Config

	mu     sync.Mutex // held while gathering, so that those who ask meanwhile share the result
	latest status.Fleet
	// Its reports were asked for at askedAt or later, and it was whole at doneAt.
	askedAt, doneAt mono.Time
}

// fleet returns a view that may be a little old.
func (s *survey) fleet() status.Fleet {
	came := mono.Now()
	return s.view(func() bool { return came < s.doneAt || came.Sub(s.askedAt) < reuseFor(len(s.latest.Nodes)) })
}

// present returns a view that shows all that was done before the call, such as another drain.
func (s *survey) present() status.Fleet {
	came := mono.Now()
	return s.view(func() bool { return came < s.askedAt })
}

func reuseFor(nodes int) time.Duration { return reuseAtLeast + time.Duration(nodes)*reusePerNode }

func (s *survey) view(fresh func() bool) status.Fleet {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.doneAt != 0 && fresh() {
		return s.latest
	}
	var counted Count
	var counting sync.WaitGroup
	counting.Go(func() { // a failure leaves CountedBy empty
		counted, _ = s.config.Collector.Fleet(context.Background(), audience.Query{})
	})
	known := s.config.Members()
	members := slices.Concat(known.Alive, known.Absent)
	reports, all := make([]status.Node, len(members)), make([]int, len(members))
	for i := range all {
		all[i] = i
	}
	reuse, at := reuseFor(len(members)), time.Now()
	s.askedAt = mono.Now()
	// A silent node is waited for, and the others' reports grow old meanwhile.
	if prompt := s.gather(members, all, reports, reuse/2); time.Since(at) > reuse {
		s.askedAt, at = mono.Now(), time.Now()
		s.gather(members, prompt, reports, reuse/2)
	}
	reports = append(reports, s.missed(known, reports)...)
	for _, member := range known.Missed { // all who saw it go may have restarted since
		if !member.Drained && !slices.ContainsFunc(reports, func(report status.Node) bool { return report.Name == member.Name }) {
			reports = append(reports, silentReport(known, member, lostEarlier))
		}
	}
	counting.Wait()
	s.latest, s.doneAt = status.Sum(at, s.config.Name, reports), mono.Now()
	s.latest.Broadcasts, s.latest.CountedBy, s.latest.Uncounted = counted.Broadcasts, counted.Origin, counted.Uncounted
	return s.latest
}

// missed returns reports for the members that were lost before this node started. Gossip tells a newcomer
// little more than their names, so the node that remembers the most is asked.
func (s *survey) missed(known *fleet.View, reports []status.Node) []status.Node {
	witness := slices.MaxFunc(reports, func(a, b status.Node) int { return cmp.Compare(a.Absent, b.Absent) })
	if witness.Absent <= len(known.Absent) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.config.Timeout(witness.Name))
	defer cancel()
	absent, _ := absentCall.Call(ctx, s.config.Calls, witness.Name, struct{}{}) // the next view asks again
	return slices.DeleteFunc(absent, func(report status.Node) bool {
		_, listed := known.Find(report.Name)
		return listed
	})
}

const lostEarlier = "it was lost before the node that gathered this view had heard of it"

// absentReports describes the members that gossip has given up.
func absentReports(known *fleet.View) (reports []status.Node) {
	for _, member := range known.Absent {
		reports = append(reports, silentReport(known, member, lostEarlier))
	}
	return reports
}

// gather fills in the reports of the chosen members, and returns those that answered promptly.
func (s *survey) gather(members []fleet.Member, chosen []int, reports []status.Node, promptly time.Duration) []int {
	slow := make([]bool, len(members))
	var calls errgroup.Group
	calls.SetLimit(peers.CallsAtOnce)
	for _, i := range chosen {
		calls.Go(func() error {
			began := time.Now()
			reports[i] = s.ask(members[i])
			slow[i] = time.Since(began) > promptly
			return nil
		})
	}
	_ = calls.Wait() // a failed call is in its report
	return slices.DeleteFunc(chosen, func(i int) bool { return slow[i] })
}

func (s *survey) ask(member fleet.Member) status.Node {
	ctx, cancel := context.WithTimeout(context.Background(), s.config.Timeout(member.Name))
	defer cancel()
	report, err := reportCall.Call(ctx, s.config.Calls, member.Name, struct{}{})
	if err != nil {
		return silentReport(s.config.Members(), member, err.Error())
	}
	report.Machine = member.Link.Addr().String()
	return report
}

// silentReport describes a member that gives no report. One that was drained before it went has been stopped on purpose.
func silentReport(known *fleet.View, member fleet.Member, warning string) status.Node {
	if member.Drained && known.IsAbsent(member.Name) {
		return BlankReport(member, status.Stopped)
	}
	report := BlankReport(member, status.Unreachable)
	report.Warnings = []string{warning}
	return report
}

// BlankReport returns a report that says only who the member is and its state.
func BlankReport(member fleet.Member, state status.State) status.Node {
	report := status.Node{
		Name: member.Name, Zone: member.Zone, Version: member.Version, Protocol: member.Protocol, HTTP: member.URL, State: state,
		Parents: []status.ParentLink{}, Senders: []status.Sender{}, Warnings: []string{},
	}
	for _, role := range member.Roles {
		report.Roles = append(report.Roles, string(role))
	}
	return report
}
