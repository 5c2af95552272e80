package overload

// usualFeedback is the packets a second that a browser sends back. It stands in while an edge has too few viewers to measure that.
const usualFeedback = 20

// Forecast returns the rooms that an edge on this path would have, once viewers of one rate have filled it.
// Their keyframes have so many bits. Latest is the edge's present decision, which may know that the path carries less.
func (s Stated) Forecast(latest *Decision, feed, each Rate, keyframe float64) (newcomers, movers Room) {
	c := Controller{Stated: s, received: max(latest.Heard, usualFeedback)}
	viewers := []Viewer{{Keyframe: keyframe}}
	for steps := range viewers[0].Demand {
		viewers[0].Demand[steps] = each
	}
	viewers[0].Flow[0] = each
	c.queue.usual = expectedPeak(viewers)
	stated := c.capacity(feed)
	path := stated
	if latest.Measured {
		path = path.atMost(latest.MoversPath)
	}
	p := c.prices(path, stated)
	p.seat[processor], p.bit[processor], p.senders = 0, 0, 0 // the seats stand for the processor, whose prices only an audience can show
	t := p.total(0, 0, viewers)
	taken := t.lowest.plus(leastOverhead, load{bits: 1, packets: 1}) // by repairs and joins
	return t.room(taken, p.admit()), t.moversRoom(taken, 0)
}
