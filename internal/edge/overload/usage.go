package overload

import "time"

const (
	samplesPerSecond = int(time.Second / Interval)
	// A path counts as used up from usedUpShare of the most that it has carried in a second.
	usedUpShare = 0.91
)

// usage is what a path has really carried. A learnt limit also keeps room free out of caution, and rests on demand
// that is only reckoned, so reaching that limit does not show that the path is full.
type usage struct {
	recent [3*samplesPerSecond - 1]Rate // the rate in each sample, newest first
	most   Rate                         // in any second
}

func (u *usage) add(carried Rate) {
	copy(u.recent[1:], u.recent[:])
	u.recent[0] = carried
	u.most = u.most.atLeast(u.second(0))
}

// second returns the mean rate of the second that ended so many samples ago.
func (u *usage) second(ago int) (sum Rate) {
	for _, rate := range u.recent[ago : ago+samplesPerSecond] {
		sum = sum.Plus(rate)
	}
	return sum.Times(Interval.Seconds())
}

// usedUp reports whether the busier of the last two seconds, wherever one takes them to begin, used the path up.
// Feedback cannot tell whether bits or packets are short, so that must hold for both.
// A path that has never overflowed is compared with the share of its capacity that newcomers may fill.
func (u *usage) usedUp(capacity Rate) bool {
	lately := u.most
	for ago := range samplesPerSecond {
		lately = lately.atMost(u.second(ago).atLeast(u.second(ago + samplesPerSecond)))
	}
	full := u.most.atLeast(Rate{capacity.Bits * admitLimit[bits], capacity.Packets * admitLimit[packets]}).Times(usedUpShare)
	return !full.exceeds(lately)
}
