package node

import (
	"os"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/media/timed"
)

// storeWithin bounds the wait of a stopping node for a disk that hangs.
const storeWithin = 2 * time.Second

// storedMessages is what an origin leaves for its next start, since no other node may outlast it.
type storedMessages struct {
	At     time.Time
	Latest []timed.Copy
}

// keepMessagesAcrossRestart has an origin with a state directory store its latest timed messages as it stops, and take them back as it starts.
// The file exists only while the origin is down, so that a crash cannot bring back a message which another has followed.
func (n *Node) keepMessagesAcrossRestart() error {
	file := statefile.File[storedMessages]{Path: n.plan.statePath("messages.json"), Version: 1}
	if n.origin == nil || file.Path == "" {
		return nil
	}
	if err := n.restoreMessages(file); err != nil {
		n.log.Warn("the stored timed messages are left out", "error", err)
	}
	n.onClose(func() {
		stored := make(chan error, 1)
		go func() { stored <- n.storeMessages(file) }()
		err := os.ErrDeadlineExceeded
		select {
		case err = <-stored:
		case <-time.After(storeWithin):
		}
		if err != nil {
			n.log.Warn("the latest timed messages are not stored", "error", err)
		}
	})
	return nil
}

func (n *Node) storeMessages(file statefile.File[storedMessages]) error {
	stored := storedMessages{At: time.Now()}
	for _, ours := range n.origin.SharedMessages() {
		stored.Latest = append(stored.Latest, timed.Copy{Stream: ours.Stream, Idle: ours.Idle, Messages: n.origin.MessagesAfter(ours.Stream, ours.Latest-1)})
	}
	if len(stored.Latest) == 0 {
		return nil
	}
	return file.Save(stored)
}

func (n *Node) restoreMessages(file statefile.File[storedMessages]) error {
	stored, err := file.Load()
	if err != nil || len(stored.Latest) == 0 {
		return err
	}
	if err := os.Remove(file.Path); err != nil {
		return err
	}
	away := max(time.Since(stored.At), 0)
	for _, ours := range stored.Latest {
		if ours.Idle += away; ours.Idle < timed.Life {
			n.origin.MergeMessages(ours)
		}
	}
	return nil
}
