package owner

import (
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
)

func TestRestsStayShortWhileHalfOfTheBackupsRest(t *testing.T) {
	well := &message.Reply{Process: 1, Condition: message.Condition{Willing: true}}
	for _, c := range []struct {
		failed, all int
		short       bool
	}{{1, 1, true}, {2, 2, true}, {2, 4, true}, {1, 4, false}, {2, 48, false}} {
		l := loop.New()
		var o *Owner
		o = New(Config{}, l, peer.NewSet(&l.Clock, "", nil, func(p *peer.Peer) { o.Add(p) }))
		for i := range c.all {
			p := o.need(fmt.Sprint("edge-", i))
			p.Answered(mono.Start, time.Millisecond, 0, well)
			for n := 0; i < c.failed && n < 4; n++ {
				p.LostPact(mono.Start, mono.Start)
			}
		}
		o.reviewRests()
		p := o.backups[0]
		for range budget.PromptCalls {
			p.Answered(mono.Start.Add(budget.PactInterval), time.Millisecond, 0, well)
		}
		if p.MayBackUp() != c.short {
			t.Errorf("with %d of %d backups resting, a short rest is %v", c.failed, c.all, !c.short)
		}
	}
}
