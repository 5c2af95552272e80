package backup

import (
	"errors"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/standby"
)

// Each takeover exchanges about six packets that no pacer holds back. So each shard takes takeoverBurst of them at most
// in a budget.TakeoverInterval, which still gets through its share of a dead edge's sessions before their lease has run out.
const takeoverBurst = 8

// The pause between two tries grows to one part in retryPart of the wait, since an edge that has no room may have no time either.
const retryPart = 40

// reclaim is owner.Config.Reclaim.
func (s *Service) reclaim(d *Description, last message.Lease, stoppedAt mono.Time) {
	c := &standby.Reclaim{Description: d, Last: last, StoppedAt: stoppedAt, WonAt: mono.Now()}
	go func() {
		for mono.Now().Sub(c.WonAt) < budget.StockWait {
			time.Sleep(budget.RoomRetry)
			s.loop.Lock()
			s.loop.RunTasks()
			t := s.backup.Reclaim(c)
			s.loop.Unlock()
			if t != nil {
				s.takeOver([]*standby.Takeover{t})
				return
			}
		}
	}()
}

// takeOver runs outside the lock, so that a thousand migrations hold up no renewal.
func (s *Service) takeOver(takeovers []*standby.Takeover) {
	s.loop.Kick() // the later backups may be new to this edge
	standby.Order(takeovers, s.edge.Condition().AtOnce)
	var done, failed, left int
	var cause error
	var pause time.Duration
	for began := mono.Now(); len(takeovers) > 0; time.Sleep(pause) {
		pause = max(budget.RoomRetry, mono.Now().Sub(began)/retryPart)
		burstAt := mono.Now()
		takeovers = slices.DeleteFunc(takeovers, func(t *standby.Takeover) (settled bool) {
			switch err := t.Try(); {
			case errors.Is(err, ErrNoRoomYet):
				if !t.PassOn(err) {
					return false
				}
			case errors.Is(err, standby.ErrAwaitsFlag):
				pause = budget.FlagPoll
				return false
			case errors.Is(err, standby.ErrOwnerGoesOn):
				left++
			case err != nil:
				failed, cause = failed+1, err
			default:
				s.takenOver.Add(1)
				if done++; done%(takeoverBurst*s.shards) == 0 {
					time.Sleep(budget.TakeoverInterval - mono.Now().Sub(burstAt))
					burstAt = mono.Now()
				}
			}
			t.End()
			return true
		})
	}
	if left > 0 {
		s.config.Log.Info("some sessions stay with their edge, which is only cut off, or their viewers are out of reach", "sessions", left)
	}
	if failed > 0 {
		s.config.Log.Warn("some sessions could not be taken over; their viewers must ask again", "sessions", failed, "error", cause)
	}
}
