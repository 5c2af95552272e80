package webhook

import (
	"cmp"
	"context"
	"errors"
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
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ops/gateways"
)

const (
	reportCall rpc.Method[struct{}, Report] = "webhook-report"

	roundInterval = 500 * time.Millisecond
	// What a step of a round has found is stale after pauseThreshold. A process that has stood still for as long fetches the histories again.
	pauseThreshold = 10 * time.Second
	// deliveredMemory is how long an origin tells the others of a delivery. One that has not asked for so long fetches the histories.
	deliveredMemory = 2 * pauseThreshold
	// postsAtOnce is the most requests that an origin has open at the receiver.
	postsAtOnce = 16
)

// Config is what a Service needs of its origin.
type Config struct {
	peers.Peers
	Fleet      Fleet
	Deposits   *replica.Set[Deposit] // as OpenDeposits has given them
	Feeds      *gateways.Board
	URL        string // empty if this origin only reports its senders to the others
	Ring       *secret.Ring
	StatePath  string // empty if it keeps nothing on disk
	FormerPath string // where it kept its state before, or empty
	PanelPath  string // where it keeps the members that stand in for too few voters, or empty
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
	deposits *replica.Shared[Deposit]
	former   formerPanel

	// Only Run uses these.
	followed  map[string]*uint64 // the origins with the same receiver that answered in the last round, and the version that each has been sent
	lastWrite *write
	contacts  map[string]contact
	partedAt  time.Time // when a packager last seemed to be beyond a split
	apartAt   time.Time // when a round last missed an origin

	mu          sync.Mutex
	tracker     tracker
	deposited   map[string]uint64 // the version that each node of the panel has been left
	rank        int
	stored      uint64    // the version up to which events may be sent; zero on the side of a split that sends none
	informedAt  time.Time // when a round last found that it lacks no other origin's events; zero if the latest did not
	roundAt     time.Time // when a round last finished a step
	ranAt       time.Time // when the process was last seen to run
	paused      bool      // it has stood still since the last step
	posting     int
	pausedUntil time.Time            // at the receiver's wish, to whichever origin
	askedUntil  time.Time            // to this one
	delivered   map[string]time.Time // by ID
	troubles    map[string]trouble   // by ID
	stats       Stats
}

// Stats describe an origin's webhooks. Counts run from its start.
type Stats struct {
	Pending                    int
	Delivered, Failed, Dropped uint64
	Outvoted                   bool  // it reaches neither all origins nor most of the panel, so its events wait
	Problem                    error // of the latest attempt, while events are pending
	DiskProblem                error
}

// Withheld returns how many events wait because the origin is outvoted.
func (s Stats) Withheld() int {
	if s.Outvoted {
		return s.Pending
	}
	return 0
}

// New reads what an earlier process has left, and makes the origin answer the others.
func New(config Config) (*Service, error) {
	s := &Service{config: config, client: newClient(config.Host), delivered: map[string]time.Time{}, deposited: map[string]uint64{}, roundAt: time.Now(), ranAt: time.Now()}
	if config.URL != "" {
		s.receiver, s.file = eventID(config.URL), statefile.File[[]History]{Path: config.StatePath, Version: fileVersion}
		s.former.file = statefile.File[storedPanel]{Path: config.PanelPath, Version: 1}
	}
	kept, err := s.file.Load()
	if err != nil {
		return nil, err
	}
	if s.former.storedPanel, err = s.former.file.Load(); err != nil {
		config.Log.Warn("the stored list of the fleet's first members is left out", "error", err)
	}
	s.tracker.adopt(time.Now(), kept)
	if err := s.moveFormerFile(); err != nil {
		config.Log.Warn("unsent webhooks could not be moved to the state directory", "error", err)
	}
	s.adoptDeposits(config.Deposits.All())
	s.deposits = replica.Share(config.Deposits, config.Peers, depositsName, s.adoptDeposits)
	serveStandIns(config.Peers)
	reportCall.Handle(config.Calls, s.report)
	recordingCall.Handle(config.Calls, s.queueRecording)
	stoppedCall.Handle(config.Calls, s.hasStopped)
	historyCall.Handle(config.Calls, s.page)
	shareCall.Handle(config.Calls, s.adopt)
	return s, nil
}

func (s *Service) report(context.Context, struct{}) (Report, error) {
	report := s.config.Senders()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.delivered, func(_ string, at time.Time) bool { return time.Since(at) > deliveredMemory })
	report.Receiver, report.Delivered = s.receiver, slices.Collect(maps.Keys(s.delivered))
	report.Pause = max(time.Until(s.askedUntil), 0)
	return report, nil
}

// Run sends webhooks until the context ends.
func (s *Service) Run(ctx context.Context) {
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { s.keepPanel(ctx) })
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

// round asks all origins for their senders, stores the events that follow, and sends those that are due.
func (s *Service) round(ctx context.Context) {
	found, origins, knowsFleet := survey{began: time.Now(), self: s.config.Name}, s.config.Running(fleet.Origin), s.config.KnowsFleet() && s.formerSeats() == nil
	found.reports = peers.Call(ctx, s.config.Peers, origins, reportCall, struct{}{})
	rank, fellows, delivered := s.followOthers(ctx, found.reports)
	silent := peers.Silent(origins, found.reports)
	found.silent, found.sends = silent, !s.Stats().Outvoted
	s.noteContacts(found)
	// The side that sends no events cannot tell what has become of the other's streams, whatever its witnesses say.
	if found.whole = knowsFleet && len(silent) == 0; !found.whole && found.sends {
		s.askWitnesses(ctx, &found, silent)
	}
	if time.Since(found.began) > roundInterval/2 { // its own senders may have changed meanwhile
		found.reports[s.config.Name] = s.config.Senders()
	}
	observed := s.step(ctx, func(now time.Time) {
		s.tracker.observe(now, found)
		s.queueTroubles(now)
		s.tracker.noteDelivered(now, delivered)
	})
	if !observed {
		return
	}
	stored, sharedWith := s.store(ctx)
	maySend := s.maySend(ctx, knowsFleet && sharedWith == fellows, silent)
	s.step(ctx, func(now time.Time) {
		s.noteStanding(now, rank, stored, maySend)
		s.startDue(ctx)
	})
}

// noteStanding takes the outcome of a whole round, with mu held.
func (s *Service) noteStanding(now time.Time, rank int, stored uint64, maySend bool) {
	if s.rank, s.stored, s.stats.Outvoted, s.informedAt = rank, stored, !maySend, now; !maySend {
		s.stored, s.informedAt = 0, time.Time{}
	}
}

// maySend reports whether no origin can be sending events that this one does not know of, or without knowing of this one's.
// Shared says that every origin has its events, except perhaps the silent.
func (s *Service) maySend(ctx context.Context, shared bool, silent []string) bool {
	if shared && len(silent) == 0 {
		if time.Since(s.apartAt) < deliveredMemory {
			go s.consultPanel(ctx, nil) // it is not to keep events as pending that have since been delivered
		}
		return true
	}
	s.apartAt = time.Now()
	running := slices.DeleteFunc(slices.Clone(silent), s.stopped)
	return s.consultPanel(ctx, silent) || shared && len(running) == 0
}

// step acts on what a round's calls have brought, with mu held. It reports false, and does not act, if they are stale or were cut short.
func (s *Service) step(ctx context.Context, act func(now time.Time)) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.noteRunning(now); s.paused {
		s.followed, s.paused = nil, false
	}
	stale := now.Sub(s.roundAt) > pauseThreshold
	if s.roundAt = now; stale || ctx.Err() != nil {
		return false
	}
	act(now)
	return true
}

// noteRunning tells a pause from a slow round, such as one that copies many histories. It is called often, with mu held.
func (s *Service) noteRunning(now time.Time) {
	s.paused, s.ranAt = s.paused || now.Sub(s.ranAt) > pauseThreshold, now
}

// watchOwnSenders notes this origin's senders while a round waits for silent nodes. One could otherwise come and go unseen.
func (s *Service) watchOwnSenders(ctx context.Context) {
	for range ticks(ctx, roundInterval) {
		s.mu.Lock()
		s.noteRunning(time.Now())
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
// It returns how many of them send before this one, how many there are, and the IDs that they have delivered.
func (s *Service) followOthers(ctx context.Context, reports map[string]Report) (rank, fellows int, delivered map[string]bool) {
	followed := map[string]*uint64{}
	delivered = map[string]bool{}
	var fetches sync.WaitGroup
	for origin, report := range reports {
		if origin == s.config.Name || report.Receiver != s.receiver {
			continue
		}
		fetches.Go(func() {
			if shared := s.followed[origin]; shared != nil || s.adoptFrom(ctx, origin) {
				s.mu.Lock()
				defer s.mu.Unlock()
				followed[origin] = cmp.Or(shared, new(uint64))
			}
		})
		if fellows++; origin < s.config.Name {
			rank++
		}
		s.mu.Lock()
		s.pause(report.Pause)
		s.mu.Unlock()
		for _, id := range report.Delivered {
			delivered[id] = true
		}
	}
	fetches.Wait()
	s.followed = followed
	return rank, fellows, delivered
}

// startDue is called with mu held.
func (s *Service) startDue(ctx context.Context) {
	for s.posting < postsAtOnce && ctx.Err() == nil && !time.Now().Before(s.pausedUntil) {
		event, ok := s.tracker.due(time.Now(), s.rank, s.stored)
		if !ok {
			return
		}
		s.posting++
		go s.deliver(ctx, event, event.payload(s.tracker.streams[event.Airing.Stream].Latest))
	}
}

func (s *Service) deliver(ctx context.Context, event Event, payload Payload) {
	err := post(ctx, s.client, s.config.URL, s.config.Ring, payload)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.delivered[event.ID] = time.Now()
		s.stats.Delivered++
	} else if s.stats.Failed++; s.stats.Problem == nil {
		s.config.Log.Warn("a webhook failed, and will be sent again", "stream", event.Airing.Stream, "error", err)
	}
	if refused, ok := errors.AsType[rebuff](err); ok && refused.pause > max(time.Until(s.askedUntil), 0) {
		s.askedUntil = time.Now().Add(refused.pause)
		s.pause(refused.pause)
	}
	s.stats.Problem, s.tracker.receiverAway = err, isAway(err)
	s.posting--
	s.tracker.finish(time.Now(), event, err == nil)
	s.startDue(ctx)
}

// pause notes one that the receiver has asked for, with mu held.
func (s *Service) pause(length time.Duration) {
	if length > max(time.Until(s.pausedUntil), 0) {
		s.pausedUntil = time.Now().Add(length)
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
