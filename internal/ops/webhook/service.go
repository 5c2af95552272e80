package webhook

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/media"
)

const (
	reportCall  rpc.Method[struct{}, Report]  = "webhook-report"
	historyCall rpc.Method[string, []History] = "webhook-histories"
	// NotLiveCall asks an edge which of some streams it would tell a viewer are not live.
	NotLiveCall rpc.Method[[]media.StreamID, []media.StreamID] = "not-live"

	fileVersion   = 1
	roundInterval = 500 * time.Millisecond
	// A round that ends pauseThreshold after the last shows that the process has stood still. It is longer than a round's calls can take.
	pauseThreshold = 10 * time.Second
	// deliveredMemory is how long an origin tells the others of a delivery. One that has not asked for so long fetches the histories.
	deliveredMemory = 2 * pauseThreshold
	// pageEvents is about how many events one call carries.
	pageEvents = 1000
	// postsAtOnce is the most requests that an origin has open at the receiver.
	postsAtOnce = 16
	// witnessEdges are asked to confirm an end while an origin is silent.
	witnessEdges = 3
)

// Config is what a Service needs of its origin.
type Config struct {
	peers.Peers
	URL        string // empty if this origin only reports its senders to the others
	Ring       *secret.Ring
	StatePath  string // empty if it keeps nothing on disk
	Senders    func() Report
	KnowsFleet func() bool // whether the members include every origin that may be running
	Host       host.Host
	Log        *slog.Logger
}

// Service is one origin's part in sending webhooks.
type Service struct {
	config   Config
	receiver string
	client   *http.Client
	file     statefile.File[[]History]
	disk     statefile.Health
	followed map[string]bool // the origins with the same receiver that answered in the last round. Only Run uses it

	mu        sync.Mutex
	tracker   tracker
	rank      int
	roundAt   time.Time
	posting   int
	delivered map[string]time.Time // by ID
	stats     Stats
}

// Stats describe an origin's webhooks. Counts run from its start.
type Stats struct {
	Pending                    int
	Delivered, Failed, Dropped uint64
	Problem                    error // of the latest attempt, while events are pending
	DiskProblem                error
}

// New reads what an earlier process has left, and makes the origin answer the others.
func New(config Config) (*Service, error) {
	s := &Service{config: config, client: newClient(config.Host), delivered: map[string]time.Time{}, roundAt: time.Now()}
	if config.URL != "" {
		s.receiver, s.file = eventID(config.URL), statefile.File[[]History]{Path: config.StatePath, Version: fileVersion}
	}
	kept, err := s.file.Load()
	if err != nil {
		return nil, err
	}
	s.tracker.adopt(time.Now(), kept)
	reportCall.Handle(config.Calls, s.report)
	historyCall.Handle(config.Calls, s.page)
	return s, nil
}

func (s *Service) report(context.Context, struct{}) (Report, error) {
	report := s.config.Senders()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.delivered, func(_ string, at time.Time) bool { return time.Since(at) > deliveredMemory })
	report.Receiver, report.Delivered = s.receiver, slices.Collect(maps.Keys(s.delivered))
	return report, nil
}

// page returns the next histories after a stream's name. It is empty after the last.
func (s *Service) page(_ context.Context, after string) (page []History, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	events := 0
	for _, history := range s.tracker.histories() {
		if history.name() > after && events < pageEvents {
			page, events = append(page, history), events+1+len(history.Pending)+len(history.Settled)
		}
	}
	return page, nil
}

// Run sends webhooks until the context ends.
func (s *Service) Run(ctx context.Context) {
	go s.keepSaved(ctx)
	go s.watchOwnSenders(ctx)
	for range ticks(ctx, roundInterval) {
		s.round(ctx)
	}
}

// ticks yields after each interval, until the context ends.
func ticks(ctx context.Context, interval time.Duration) func(yield func() bool) {
	return func(yield func() bool) {
		for more := true; more; more = yield() {
			select {
			case <-ctx.Done():
				return
			case <-time.After(interval):
			}
		}
	}
}

// round asks all origins for their senders, and sends the events that are due.
func (s *Service) round(ctx context.Context) {
	began, origins := time.Now(), s.config.Running(fleet.Origin)
	reports := peers.Call(ctx, s.config.Peers, origins, reportCall, struct{}{})
	rank, delivered := s.followOthers(ctx, reports)
	notLive := s.confirmEnds(ctx, len(reports) == len(origins))
	if time.Since(began) > roundInterval/2 { // watchOwnSenders may have seen a later sender, which an old report would displace
		reports[s.config.Name] = s.config.Senders()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	paused := now.Sub(s.roundAt) > pauseThreshold
	if s.roundAt, s.rank = now, rank; paused || ctx.Err() != nil { // the reports are stale, or cut short
		s.followed = nil
		return
	}
	s.tracker.observe(now, reports, notLive)
	s.tracker.noteDelivered(now, delivered)
	s.startDue(ctx)
}

// watchOwnSenders notes this origin's senders while a round waits for silent nodes. One could otherwise come and go unseen.
func (s *Service) watchOwnSenders(ctx context.Context) {
	for range ticks(ctx, roundInterval) {
		s.mu.Lock()
		overdue := time.Since(s.roundAt) > roundInterval*3/2
		s.mu.Unlock()
		if !overdue {
			continue
		}
		own := s.config.Senders()
		s.mu.Lock()
		s.tracker.observeOwn(time.Now(), own)
		s.mu.Unlock()
	}
}

// followOthers takes note of the other origins that send to the same receiver.
// It returns how many of them send before this one, and the IDs that they have delivered.
func (s *Service) followOthers(ctx context.Context, reports map[string]Report) (rank int, delivered map[string]bool) {
	followed := map[string]bool{}
	delivered = map[string]bool{}
	for origin, report := range reports {
		if origin == s.config.Name || report.Receiver != s.receiver {
			continue
		}
		if followed[origin] = s.followed[origin] || s.adoptFrom(ctx, origin); origin < s.config.Name {
			rank++
		}
		for _, id := range report.Delivered {
			delivered[id] = true
		}
	}
	s.followed = followed
	return rank, delivered
}

// adoptFrom fetches an origin's histories, and reports whether it got them all.
func (s *Service) adoptFrom(ctx context.Context, origin string) bool {
	for after := ""; ; {
		page, answered := peers.Call(ctx, s.config.Peers, []string{origin}, historyCall, after)[origin]
		if len(page) == 0 {
			return answered
		}
		s.mu.Lock()
		s.tracker.adopt(time.Now(), page)
		s.mu.Unlock()
		after = page[len(page)-1].name()
	}
}

// confirmEnds returns a test of whether a stream that is missing from the reports is off air. If an origin is silent,
// it may be this one that is cut off. Then an edge must confirm the end, by the rules by which it tells viewers so.
func (s *Service) confirmEnds(ctx context.Context, everyOriginAnswers bool) func(media.StreamID) bool {
	s.mu.Lock()
	missing := s.tracker.missing()
	s.mu.Unlock()
	if len(missing) == 0 || everyOriginAnswers && s.config.KnowsFleet() {
		return func(media.StreamID) bool { return true }
	}
	var edges []string
	for _, edge := range fleet.Sample(slices.DeleteFunc(slices.Clone(s.config.Members().Alive), func(m fleet.Member) bool { return !m.Has(fleet.Edge) }), witnessEdges) {
		edges = append(edges, edge.Name)
	}
	confirmed := map[media.StreamID]bool{}
	for _, streams := range peers.Call(ctx, s.config.Peers, edges, NotLiveCall, missing[:min(len(missing), pageEvents)]) {
		for _, id := range streams {
			confirmed[id] = true
		}
	}
	return func(id media.StreamID) bool { return confirmed[id] }
}

// startDue is called with mu held.
func (s *Service) startDue(ctx context.Context) {
	for s.posting < postsAtOnce && ctx.Err() == nil {
		event, ok := s.tracker.due(time.Now(), s.rank)
		if !ok {
			return
		}
		s.posting++
		go s.deliver(ctx, event)
	}
}

func (s *Service) deliver(ctx context.Context, event Event) {
	err := post(ctx, s.client, s.config.URL, s.config.Ring, event)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.delivered[event.ID] = time.Now()
		s.stats.Delivered++
	} else if s.stats.Failed++; s.stats.Problem == nil {
		s.config.Log.Warn("a webhook failed, and will be sent again", "stream", event.Airing.Stream, "error", err)
	}
	s.stats.Problem = err
	s.posting--
	s.tracker.finish(time.Now(), event, err == nil)
	s.startDue(ctx)
}

// keepSaved writes the histories to disk when they have changed. No webhook waits for that.
func (s *Service) keepSaved(ctx context.Context) {
	var saved uint64
	for range ticks(ctx, roundInterval) {
		s.mu.Lock()
		if changes := s.tracker.changes; changes != saved && s.file.Path != "" {
			histories := s.tracker.histories()
			s.mu.Unlock()
			err := s.disk.Watch(func() error { return s.file.Save(histories) })
			s.mu.Lock()
			if err == nil {
				saved = changes
			}
		}
		s.mu.Unlock()
	}
}

// Stats returns the origin's figures.
func (s *Service) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.DiskProblem = s.disk.Problem()
	if stats.Pending, stats.Dropped = s.tracker.pending(), s.tracker.dropped; stats.Pending == 0 {
		stats.Problem = nil
	}
	return stats
}
