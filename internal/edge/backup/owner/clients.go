package owner

import (
	"time"

	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// CandidateTime returns how long an owner must leave a client's first checks unanswered, so that it checks its backups too.
// Pion adds an answer's candidates concurrently, and checks no more of them once a pair has succeeded. It nominates that pair only
// in its next round, 200 ms after it added the last. See journal/bugs/pion-connects-before-it-checks-a-backup.md.
func CandidateTime(client transport.Credentials) time.Duration {
	if message.IsPion(client) {
		return budget.PionCandidateTime
	}
	return 0
}

// knownToFollow reports whether a client is Pion, libdatachannel or a browser. If such a one has not checked a backup, its checks were lost.
func knownToFollow(d *message.Description, offered *offer.Viewer) bool {
	return message.IsPion(d.Remote.Credentials) || offered.Libdatachannel || offered.Firefox || len(offered.Video) > 0 && offered.Video[0].PlayoutDelay != 0
}
