package admission

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// An edge that has been idle admits the joins of burstSpan at once, and leastBurst on the smallest path.
	burstSpan, leastBurst = 250 * time.Millisecond, 6
	// doorBurstSpan holds for an edge with a front door, whose path a viewer takes again if it is told to come back.
	doorBurstSpan = 1000 * time.Millisecond
	// An edge without a door charges so many joins for a refusal, and for a question about its load.
	// They take far less of its path than that, so a full edge spends little on them.
	refusalCost, pollCost = 2, 1
	// An edge admits at its declared rate while those take no more than this share of its joins.
	mostWasted = 0.1
	// While a crowd is being given its turns, that takes about a third of a combined node's time for joins. It has all of it when they come back.
	unburdenedGain = 1.5
)

// Credits holds the front doors to the joins that an edge can afford (journal/join-credits.md). Its processor limits the offers under way, and its path their rate.
//
// The rate is a token bucket that is charged as each call is answered, and may go into debt. Each reply tells the door its share of the tokens,
// or how long the debt will take to pay. So nothing is set aside for any door, and one that dies or pauses strands nothing.
// The zero value sets no limit. Any goroutine may use it.
type Credits struct {
	// NoDoor says that the node has no front door. It must be set before the first call.
	NoDoor bool

	mu        sync.Mutex
	rate      float64 // joins a second; zero if there is no limit
	used      float64 // of the burst; more than that is debt
	wasted    float64 // the part of that which admitted nobody
	estimated bool    // the rate rests on an estimate of the path
	filledAt  mono.Time
	processor window
	doors     map[string]*recentSum // the offers that each has lately sent
}

// SetRate sets the joins a second, or lifts the limit if that is zero. It must be called several times a second.
func (c *Credits) SetRate(now mono.Time, joins float64, estimated bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fill(now)
	c.rate, c.estimated = joins, estimated
	idleAfter := c.pause() + signal.CreditLife
	maps.DeleteFunc(c.doors, func(_ string, offers *recentSum) bool { return now.Sub(offers.last) > idleAfter })
}

// ChargeOffer charges for a door's offer, once it has been answered.
func (c *Credits) ChargeOffer(now mono.Time, door string, granted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fill(now); c.doors == nil {
		c.doors = map[string]*recentSum{}
	}
	if c.doors[door] == nil {
		c.doors[door] = new(recentSum)
	}
	if c.doors[door].count(now); granted {
		c.used++
	} else if c.NoDoor {
		c.waste(refusalCost)
	}
}

// ChargePoll charges for a door's question about the load.
func (c *Credits) ChargePoll(now mono.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fill(now); c.NoDoor {
		c.waste(pollCost)
	}
}

func (c *Credits) noteTurn(now mono.Time, ahead int, waited time.Duration, served bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.processor.noteTurn(now, ahead, waited, served)
}

// Grant returns the credit to send with a reply.
func (c *Credits) Grant(now mono.Time) (credit signal.Credit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fill(now)
	doors := max(len(c.doors), 1)
	credit = c.pathCredit(float64(doors))
	if share := max(int(c.processor.size)/doors, 1); c.processor.size > 0 {
		credit.Offers = min(cmp.Or(credit.Offers, share), share)
	}
	if !c.processor.saturated(now) {
		return credit
	}
	if rate := c.processor.rate(now); !credit.Scarce {
		credit.Scarce, credit.Rate, credit.Shortfall = true, unburdenedGain*rate/float64(doors), signal.Processor
		if rate >= float64(StatedJoins*c.processor.cores) {
			credit.Shortfall = signal.Joins
		}
	}
	return credit
}

// pathCredit returns each door's share of the token bucket. Without one, its rate is the least that the processor should allow.
func (c *Credits) pathCredit(doors float64) (credit signal.Credit) {
	if c.rate == 0 {
		return signal.Credit{Rate: float64(StatedJoins*c.processor.cores) / doors}
	}
	credit.Offers, credit.Pause = max(int((c.burst()-c.used)/doors), 1), c.pause()
	credit.Rate, credit.Scarce = c.rate/doors, c.used > c.burst()/2
	if c.estimated {
		credit.Shortfall = signal.Estimate
	} else if c.wasted > mostWasted*c.used {
		credit.Shortfall = signal.Joins
	}
	return credit
}

// GrantTo is Grant for the reply to a door's offer. A door that sends more than its equal share is told that it will go on getting that,
// since the others are leaving theirs unused.
func (c *Credits) GrantTo(now mono.Time, door string) signal.Credit {
	credit := c.Grant(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	if own := c.doors[door]; own != nil && credit.Scarce && (c.NoDoor || c.processor.saturated(now)) {
		all := 0.0
		for _, offers := range c.doors {
			all += offers.at(now)
		}
		credit.Rate *= max(float64(len(c.doors))*own.at(now)/all, 1)
	}
	return credit
}

// bound returns a rate of joins, or the edge's limit if that is lower.
func (c *Credits) bound(joins float64) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rate == 0 {
		return joins
	}
	return min(joins, c.rate)
}

func (c *Credits) waste(joins float64) { c.used, c.wasted = c.used+joins, c.wasted+joins }

func (c *Credits) burst() float64 {
	span := doorBurstSpan
	if c.NoDoor {
		span = burstSpan
	}
	return max(c.rate*span.Seconds(), leastBurst)
}

// pause returns the time until the bucket has a token again.
func (c *Credits) pause() time.Duration {
	if c.rate == 0 {
		return 0
	}
	return time.Duration(max(c.used+1-c.burst(), 0) / c.rate * float64(time.Second))
}

func (c *Credits) fill(now mono.Time) {
	left := c.used - c.rate*max(now.Sub(c.filledAt), 0).Seconds()
	if c.filledAt = max(now, c.filledAt); left <= 0 || c.rate == 0 {
		c.used, c.wasted = 0, 0
		return
	}
	c.used, c.wasted = left, c.wasted*left/c.used
}
