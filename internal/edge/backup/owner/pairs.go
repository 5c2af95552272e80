package owner

import (
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// backupPair is a session's first and second backup. Either may be nil.
type backupPair [lease.MaxBackups]*backupPeer

// count adds to the number of sessions that have this pair.
func (b backupPair) count(sessions int) {
	first, second := b[lease.First], b[lease.Second]
	if first != nil {
		first.asFirst += sessions
	}
	if second != nil {
		if second.asSecond[first] += sessions; second.asSecond[first] == 0 {
			delete(second.asSecond, first)
		}
	}
}

// countAs moves the session to another pair's count.
func (owned *session) countAs(pair backupPair) {
	owned.counted.count(-1)
	owned.counted = pair
	pair.count(1)
}

// InPact implements choice.Load.
func (o *Owner) InPact(p *peer.Peer) int {
	if t := o.backups[p.Index].pact; t != nil {
		return int(t.sessions[lease.First].Load())
	}
	return 0
}

// AfterTwoFailures implements choice.Load.
func (o *Owner) AfterTwoFailures(p *peer.Peer) int {
	backup, behindOne := o.backups[p.Index], 0
	for _, sessions := range backup.asSecond {
		behindOne = max(behindOne, sessions)
	}
	return backup.asFirst + behindOne
}
