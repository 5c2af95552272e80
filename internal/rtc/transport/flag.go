package transport

import (
	"sync/atomic"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
)

// A viewer's ICE role is one bit that every edge of its session can read, also when those edges cannot reach each other. We call it the flag.
// It is down while the viewer has the controlling role, as it does at first. A check that claims that role with the largest tie-breaker raises it.
// One that claims the controlled role with the largest tie-breaker changes nothing, and gets error 487 if it is up (RFC 8445, 7.3.1.1).
// Package lease explains its use. Firefox changes its role only once, so its flag never comes down again.

// Flag is what a viewer has said of its role.
type Flag uint32

// The values of a Flag.
const (
	FlagUnknown Flag = iota
	FlagDown
	FlagUp
)

// FlagReading is one question about the flag, which may be sent any number of times. Its answer is from after the first of those.
type FlagReading struct {
	id   [stun.TransactionIDSize]byte
	flag atomic.Uint32
}

// NewFlagReading returns one that has no answer.
func NewFlagReading() *FlagReading { return &FlagReading{id: stun.NewTransactionID()} }

// Flag returns the latest answer. Any goroutine may call it.
func (r *FlagReading) Flag() Flag { return Flag(r.flag.Load()) }

// ReadFlag is Conn.ReadFlag for any goroutine.
func (s *Session) ReadFlag(r *FlagReading) { s.Do(func(mono.Time) { s.conn.ReadFlag(r) }) }

// ReadFlag asks the viewer, and gives up any earlier reading. A standby asks on all of its paths.
func (c *Conn) ReadFlag(r *FlagReading) {
	c.reading = r
	for _, route := range c.routes {
		if c.standby != nil || route.path == c.path {
			c.sendCheckAs(route.path, r.id, neutralRole)
		}
	}
}

// SetFlag sends one check that raises or lowers the flag. All the session's later checks do the same.
func (c *Conn) SetFlag(up bool) {
	c.flagged = up
	c.sendCheck(&challenge{path: c.path, id: stun.NewTransactionID()})
}

// MayReadFlag reports false if the viewer has none, or a takeover still keeps it up.
func (c *Conn) MayReadFlag() bool { return c.session.remote.HasFlag && !c.nominating() }

func (c *Conn) nominating() bool { return c.takeover != nil && c.takeover.controlling }

// answersReading takes a response that shows life, and reports whether it is about the flag.
func (c *Conn) answersReading(response *stun.Message) bool {
	if c.reading == nil || response.TransactionID != c.reading.id {
		return false
	}
	if response.Type == stun.BindingSuccess {
		c.reading.flag.Store(uint32(FlagDown))
	} else if errorCode(response) == stun.CodeRoleConflict {
		c.reading.flag.Store(uint32(FlagUp))
	}
	return true
}
