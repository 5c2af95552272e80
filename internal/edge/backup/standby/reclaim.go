package standby

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/rtc/udp"
)

// Reclaim is a session that this edge has given up after winning an appeal, in order to take it over with a jump of its packet indexes.
type Reclaim struct {
	Description *message.Description
	Last        message.Lease
	StoppedAt   mono.Time // from when the edge has sent no media
	WonAt       mono.Time

	replica *replica // nil until the session has left the edge
}

// Reclaim stands by for such a session, and returns its takeover once the viewer has answered. Until then it returns nil.
func (b *Backup) Reclaim(c *Reclaim) *Takeover {
	if c.replica == nil {
		if b.standBy(new(ownerState), message.Introduction{Description: c.Description, Paths: []udp.Ends{c.Last.Path}, Selected: true}) != 0 {
			c.replica = b.replicas[c.Description.Session]
		}
		return nil
	}
	r := b.replica(c.replica.id)
	if r == nil || r.paths == nil || !r.hold.Accept() {
		return nil
	}
	r.note(&c.Last)
	t := b.takeover(r, c.StoppedAt, false)
	t.migration.Appealed, t.migration.Postponed = true, c.WonAt.Sub(c.StoppedAt)
	return t
}
