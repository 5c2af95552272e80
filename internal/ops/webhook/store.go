package webhook

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
)

// This file keeps an origin's histories on its disk and at the other origins.
// An event is stored before it is sent, so that whoever carries on after a death knows what the receiver may have been told.

const (
	historyCall rpc.Method[string, []History]   = "webhook-histories"
	shareCall   rpc.Method[[]History, struct{}] = "webhook-share"

	fileVersion = 1
	// pageEvents is about how many events one call carries.
	pageEvents = 1000
	// diskPatience is how long events wait for a write. A disk that hangs or fails must not silence the webhooks.
	diskPatience = 2 * time.Second
)

// write is one attempt to save the histories.
type write struct {
	version uint64
	done    chan struct{}
	err     error // it is set before done is closed
}

// store passes what has changed to the disk and to the followed origins, and returns its version and how many origins have that.
// Whichever of them fails gets it in a later round.
func (s *Service) store(ctx context.Context) (version uint64, sharedWith int) {
	s.mu.Lock()
	version = s.tracker.version
	s.mu.Unlock()
	var all sync.WaitGroup
	for origin, shared := range s.followed {
		all.Go(func() {
			if s.share(ctx, origin, s.changedSince(*shared)) {
				*shared = version
			}
		})
	}
	s.save(version)
	all.Wait()
	for _, shared := range s.followed {
		if *shared == version {
			sharedWith++
		}
	}
	return version, sharedWith
}

func (s *Service) changedSince(version uint64) []History {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tracker.changedSince(version)
}

// save writes the histories, unless the disk has this version or is still busy with an earlier write.
func (s *Service) save(version uint64) {
	if s.file.Path == "" || version == 0 {
		return
	}
	if last := s.lastWrite; last != nil {
		select {
		case <-last.done:
		default:
			return
		}
		if last.version == version && last.err == nil {
			return
		}
	}
	w, histories := &write{version: version, done: make(chan struct{})}, s.changedSince(0)
	s.lastWrite = w
	go func() {
		defer close(w.done)
		w.err = s.disk.Watch(func() error { return s.file.Save(histories) })
	}()
	select {
	case <-w.done:
	case <-time.After(diskPatience):
	}
}

// moveFormerFile takes in the events that the origin kept elsewhere before.
func (s *Service) moveFormerFile() error {
	kept, err := statefile.File[[]History]{Path: s.config.FormerPath, Version: fileVersion}.Load()
	if errors.Is(err, fs.ErrPermission) { // the origin cannot have written it either
		return nil
	} else if err != nil || len(kept) == 0 {
		return err
	}
	s.tracker.adopt(time.Now(), kept)
	if err := s.file.Save(s.tracker.changedSince(0)); err != nil {
		return err
	}
	return os.Remove(s.config.FormerPath)
}

// share sends histories to an origin, and reports whether it took them all.
func (s *Service) share(ctx context.Context, origin string, histories []History) bool {
	return inPages(histories, func(page []History) bool {
		return len(peers.Call(ctx, s.config.Peers, []string{origin}, shareCall, page)) > 0
	})
}

// inPages sends histories a page at a time, until that fails, and reports whether all have gone.
func inPages(histories []History, send func(page []History) bool) bool {
	for len(histories) > 0 {
		page := firstPage(histories)
		if !send(page) {
			return false
		}
		histories = histories[len(page):]
	}
	return true
}

func (s *Service) adopt(_ context.Context, histories []History) (struct{}, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tracker.adopt(time.Now(), histories)
	return struct{}{}, nil
}

func (s *Service) adoptFromApart(histories []History) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tracker.adoptFromApart(time.Now(), histories)
}

// adoptFrom fetches an origin's histories, and reports whether it got them all.
func (s *Service) adoptFrom(ctx context.Context, origin string) bool {
	for after := ""; ; {
		page, answered := peers.Call(ctx, s.config.Peers, []string{origin}, historyCall, after)[origin]
		if len(page) == 0 {
			return answered
		}
		s.adoptFromApart(page)
		after = page[len(page)-1].name()
	}
}

// page returns the next histories after a stream's name. It is empty after the last.
func (s *Service) page(_ context.Context, after string) ([]History, error) {
	return firstPage(slices.DeleteFunc(s.changedSince(0), func(h History) bool { return h.name() <= after })), nil
}

func firstPage(histories []History) []History {
	events := 0
	for i := range histories {
		if events += histories[i].size(); events >= pageEvents {
			return histories[:i+1]
		}
	}
	return histories
}
