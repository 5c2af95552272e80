package run

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
	"spillway.example/spillway/lab/senders"
)

// The senders of the matches that are on before the run start matchGap apart. The last then have matchLead to go live.
const matchGap, matchLead = 5 * time.Millisecond, 5 * time.Second

// matches is the senders of a scenario's matches.
type matches struct {
	options senders.Options
	planned []scenario.Match
	senders []*senders.Sender // in the same order; nil until it has started
}

// leadFor returns how long a scenario's senders have to go live before the clock of a whole run starts.
func leadFor(s *scenario.Scenario) time.Duration {
	if s.Matches == nil {
		return lead
	}
	return matchLead + time.Duration(len(s.DrawMatches()))*matchGap
}

// open returns once the matches that are on before the run are live.
func (m *matches) open(ctx context.Context, s *scenario.Scenario, options senders.Options) error {
	m.options, m.planned = options, s.DrawMatches()
	m.senders = make([]*senders.Sender, len(m.planned))
	all, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for i, match := range m.planned {
		if match.From == 0 {
			sleepUntil(ctx, began.Add(time.Duration(i)*matchGap))
			all.Go(func() error { return m.start(ctx, i) })
		}
	}
	return all.Wait()
}

func (m *matches) start(ctx context.Context, i int) (err error) {
	options := m.options
	first := i % max(len(options.Doors), 1)
	options.Doors = slices.Concat(options.Doors[first:], options.Doors[:first])
	options.Broadcast = cmp.Or(m.planned[i].Broadcast, options.Broadcast)
	m.senders[i], err = senders.Start(ctx, options, m.planned[i].Config)
	return err
}

// play starts and ends the other matches at their times.
func (m *matches) play(ctx context.Context) error {
	var all errgroup.Group
	for i, match := range m.planned {
		all.Go(func() error {
			if match.From != 0 && sleepUntil(ctx, m.options.Start.Add(match.From)) {
				if err := m.start(ctx, i); ctx.Err() == nil { // one that is still trying at the end shows as an outage
					return err
				}
			}
			if match.To != 0 && sleepUntil(ctx, m.options.Start.Add(match.To)) {
				m.senders[i].Close()
			}
			return nil
		})
	}
	return all.Wait()
}

// close returns the senders' accounts, and the worst of their lags.
func (m *matches) close() (accounts []record.Sender, lag time.Duration) {
	senders.CloseAll(m.senders)
	for i, sender := range m.senders {
		match := m.planned[i]
		account := record.Sender{Stream: match.Stream}
		if sender != nil {
			account, lag = sender.Record(), max(lag, sender.Lag())
		}
		account.Match = &record.Span{From: record.ToMillis(match.From), To: cmp.Or(record.ToMillis(match.To), record.Never)}
		accounts = append(accounts, account)
	}
	return accounts, lag
}
