// Package messages takes a posted timed message from a door to the origin on air, and keeps it at other nodes and on disk.
//
// The origin on air gives a message its place. Every other origin has a copy, since a sender there may be next,
// and so have two keepers that are no origins. Each of those nodes also writes its copies to disk. Nothing here needs a majority.
package messages

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

const (
	// postLife is how long after it reached the door's machine a post may be taken. It is less than a balancer
	// waits before it repeats the post at another door, after which the back end goes on to newer ones.
	postLife = 2500 * time.Millisecond
	// roundTrip is one across an ocean. A post waits so long for a node or a disk that it can do without.
	roundTrip = 200 * time.Millisecond
	// diskWait is how long it waits for the disk of the origin on air. The rest of its life is for calls, and for other nodes' disks.
	diskWait = postLife - 5*roundTrip
	// keeperWait is how long a sender's first post waits for the keepers, if an origin is silent. They may be in a zone 600 ms away.
	keeperWait = 4 * roundTrip
	// pollEvery is how often a door asks whether a sender has gone on air, or a message has left its origin.
	pollEvery = roundTrip / 5
	// markEvery is how often it is stored that streams still have senders. After a crash, messages may expire so much too early.
	markEvery = timed.Life / 12
)

// Origin is what the service needs of its node's origin.
type Origin interface {
	Messages() *timed.Store
	MessageState(media.StreamID) timed.State
	OrderMessage(timed.Post) (timed.Copy, error)
	MergeMessages(timed.Copy) (latest uint64)
}

// Config is what a Service needs of its node.
type Config struct {
	peers.Peers
	Origin         Origin // nil if the node is none
	Notes          Notes
	MayLackMembers func() bool // whether nodes may be running that Members does not name
	StateDir       string      // empty if the node keeps nothing on disk
	Log            *slog.Logger
}

// Service is one node's part in posting and keeping timed messages.
type Service struct {
	config Config
	store  *timed.Store
	disk   *disk
}

// New reads what an earlier process has left, and makes the node answer the others.
func New(config Config) (_ *Service, err error) {
	s := &Service{config: config, store: &timed.Store{Keeper: true}}
	if config.Origin != nil {
		s.store = config.Origin.Messages()
		s.servePosts()
	} else {
		owedCall.Handle(config.Calls, s.owed)
		passCall.Handle(config.Calls, s.passOn)
	}
	if config.StateDir != "" {
		if s.disk, err = openDisk(config.StateDir, s.store, config.Log); err != nil {
			return nil, err
		}
	}
	config.Notes.OnNote(s.takeNote)
	copyCall.Handle(config.Calls, s.takeCopies)
	return s, nil
}

// Run keeps the other nodes and the disk up to date, until the context ends.
func (s *Service) Run(ctx context.Context) {
	var sharing sync.WaitGroup
	defer sharing.Wait()
	if sharing.Go(func() { s.share(ctx) }); s.disk != nil {
		s.disk.run(ctx)
	}
}

// DiskProblem returns an error if the latest write of messages has failed, or hangs.
func (s *Service) DiskProblem() error { return s.disk.problem() }

// merge takes another node's copy, as timed.Store.Merge does, and has any new messages written soon. It waits for that if they are on no disk yet.
func (s *Service) merge(theirs timed.Copy) (latest uint64) {
	if theirs.Unsaved {
		defer s.disk.save(roundTrip)
	} else if len(theirs.Messages) > 0 {
		defer s.disk.save(0)
	}
	if s.config.Origin != nil {
		return s.config.Origin.MergeMessages(theirs)
	}
	return s.store.Merge(theirs, false)
}
