package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/token"
)

const (
	// reloadEvery is how often files are read again. Polling, unlike watching,
	// survives the renames and symbolic links by which secrets are usually replaced.
	reloadEvery = time.Second
	// hungAfter is far longer than a disk that works takes to read a small file.
	hungAfter = 3 * time.Second
	// namesPerLine keeps a long list from making a log line that is too long to keep.
	namesPerLine = 100
)

// reloadable is a file that may change while the node runs. Each has its own goroutine, since a read can hang.
type reloadable struct {
	name   string
	reload func() (changed bool, err error)
	log    *slog.Logger

	mu      sync.Mutex
	problem string // of the last reading, which is logged once
	inUse   bool   // the file is, in spite of that
}

const revocationsFile = "list of revocations"

// watchFiles reads the node's files again and again, until it closes.
func (n *Node) watchFiles() {
	ctx, stop := context.WithCancel(context.Background())
	n.onClose(stop)
	watch := func(name string, reload func() (bool, error)) {
		file := &reloadable{name: name, reload: reload, log: n.log}
		n.files = append(n.files, file)
		go file.poll(ctx)
	}
	watch("secret", n.reloadSecret)
	if n.plan.certificate != nil {
		watch("certificate", n.plan.certificate.Reload)
	}
	if n.plan.adminCertificate != nil {
		watch("admin listener's certificate", n.plan.adminCertificate.Reload)
	}
	if n.tokenKeys != nil {
		watch("set of token keys", n.tokenKeys.Reload)
	}
	if n.plan.revocations != nil {
		watch(revocationsFile, n.reloadRevocations)
	}
}

func (f *reloadable) poll(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadEvery):
		}
		reported := make(chan struct{})
		hung := time.AfterFunc(hungAfter, func() {
			f.report(fmt.Errorf("reading it has taken over %v", hungAfter))
			close(reported)
		})
		changed, err := f.reload()
		if !hung.Stop() {
			<-reported
		}
		if f.report(err); changed && err == nil {
			f.log.Info("reloaded the " + f.name)
		}
	}
}

func (f *reloadable) report(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.problem = ""
	} else if err.Error() != f.problem {
		f.problem, f.inUse = err.Error(), token.IsDoubt(err)
		f.log.Error(f.outcome(), "error", err)
	}
}

func (f *reloadable) outcome() string {
	if f.inUse {
		return "check the " + f.name
	}
	return "the old " + f.name + " stays in use"
}

// warning returns what an operator must know of the file, or "".
func (f *reloadable) warning() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.problem == "" {
		return ""
	}
	return f.outcome() + ": " + f.problem
}

// reloadRevocations acts on the file's good lines even if it has a bad one.
func (n *Node) reloadRevocations() (changed bool, err error) {
	before := n.plan.revocations.Entries()
	if changed, err = n.plan.revocations.Reload(); !changed {
		return false, err
	}
	n.endRevokedSessions()
	after := n.plan.revocations.Entries()
	gone := slices.DeleteFunc(slices.Sorted(maps.Keys(before)), func(entry string) bool { return after[entry] })
	for holders := range slices.Chunk(gone, namesPerLine) {
		n.log.Warn("no longer revoked", "holders", holders)
	}
	return true, err
}

func (n *Node) reloadSecret() (changed bool, err error) {
	if changed, err = n.ring.Reload(); !changed {
		return false, err
	}
	defer n.seals.Prompt()
	return true, errors.Join(err, n.fleet.Rekey(), n.calls.Rekey())
}
