package transport

import (
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// A viewer that has owed its next flight for promptAfter, and sent no check either, gets ours every promptGap.
	// The last leaves before a browser's own next check, by which the player judges the edge.
	promptAfter, promptGap, mostPrompts = 400 * time.Millisecond, 40 * time.Millisecond, 20
	// Our own clients give up a handshake long before others do, so theirs is hurried sooner. Libnice would start over at each check.
	promptOwnAfter = promptAfter / 2
	// A shard sends one in promptShare at most, and promptBurst at once. If many viewers are silent, the trouble is its own path.
	promptShare, promptBurst = 10 * time.Millisecond, 8
)

// prompter keeps a viewer's handshake going through a burst of loss.
//
// Once a check is answered, a browser sends only five datagrams in the 1.5 s that the player waits, and a page cannot make it
// send more. But it answers every check of ours. An answer with no flight before it also shows that ours may have been lost.
type prompter struct {
	id       [stun.TransactionIDSize]byte
	after    time.Duration
	timer    *time.Timer
	tries    int
	answered mono.Time
}

func (c *Conn) startPrompting() {
	after := promptAfter
	if c.session.remote.HeedsGoodbye {
		after = promptOwnAfter
	}
	c.prompter = &prompter{after: after, timer: time.AfterFunc(after, func() { c.session.Do(c.prompt) })}
}

func (c *Conn) stopPrompting() {
	if c.prompter != nil {
		c.prompter.timer.Stop()
		c.prompter = nil
	}
}

// prompt sends a check if one is due, and books the next.
func (c *Conn) prompt(now mono.Time) {
	p := c.prompter
	if p == nil || p.tries == mostPrompts {
		return
	}
	if due := max(c.dtls.owedSince(now), c.heard, p.answered).Add(p.after); now < due {
		p.timer.Reset(due.Sub(now))
		return
	}
	if p.tries == 0 {
		p.id = stun.NewTransactionID()
	}
	p.tries++
	p.timer.Reset(promptGap)
	// A peer with several addresses may hear us on only one, and its hello would have shown which.
	if to := c.routes[p.tries%len(c.routes)].path; to.stream == nil && c.shard().mayPrompt(now) {
		c.sendCheck(&challenge{path: to, id: p.id})
	}
}

// promptAnswered takes an answer. Those to the same check's other copies then count for nothing.
func (c *Conn) promptAnswered(now mono.Time) {
	c.prompter.id, c.prompter.answered = stun.NewTransactionID(), now
	if now.Sub(c.dtls.owedSince(now)) >= c.prompter.after {
		c.dtls.Repeat()
	}
}

func (s *shard) mayPrompt(now mono.Time) bool {
	next := max(s.promptedTill, now.Add(-promptBurst*promptShare)).Add(promptShare)
	if next > now {
		return false
	}
	s.promptedTill = next
	return true
}
