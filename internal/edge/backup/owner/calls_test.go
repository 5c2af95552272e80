package owner

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

func TestALateCallWithIntroductionsIsFollowedByABareRenewal(t *testing.T) {
	const batch = message.MaxBatch
	for roundTrip, want := range map[time.Duration][]int{time.Millisecond: {batch, batch, batch, 0}, 300 * time.Millisecond: {batch, 0, batch, 0}} {
		l := loop.New()
		var o *Owner
		peers := peer.NewSet(&l.Clock, "", nil, func(p *peer.Peer) { o.Add(p) })
		o = New(Config{}, l, peers)
		p := o.need("backup")
		p.pact = new(pact)
		for range 3 * batch {
			p.introduce(&introduction{Introduction: message.Introduction{Description: new(message.Description)}, session: new(session)})
		}
		var carried []int
		for range want {
			var request message.Request
			if o.Call(mono.Start, p.Peer, &request); request.Renewal == nil {
				t.Error("a call renews nothing")
			}
			carried = append(carried, len(request.Begun))
			p.Answered(mono.Start, roundTrip, 0, new(message.Reply))
		}
		if !slices.Equal(carried, want) {
			t.Errorf("calls of %v carry %v introductions, and not %v", roundTrip, carried, want)
		}
	}
}

func TestASlowRenewalCountsFromWhenItsGrantCame(t *testing.T) {
	for answer, want := range map[lease.Answer]bool{lease.Granted: true, lease.Ignored: false} {
		l := loop.New()
		var o *Owner
		peers := peer.NewSet(&l.Clock, "", nil, func(p *peer.Peer) { o.Add(p) })
		o = New(Config{}, l, peers)
		p := o.need("backup")
		p.pact = new(pact)
		call, cameAt := o.Call(mono.Start, p.Peer, new(message.Request)), mono.Start.Add(400*time.Millisecond)
		call.Answered(cameAt, &message.Reply{Answer: answer})
		c := Cover{pacts: [lease.MaxBackups]*pact{p.pact}}
		if got := c.RenewedSince(cameAt); got != want {
			t.Errorf("with the answer %v, renewed is %v", answer, got)
		}
		if c.RenewedSince(cameAt.Add(time.Millisecond)) {
			t.Errorf("the answer %v counts for a later time", answer)
		}
	}
}
