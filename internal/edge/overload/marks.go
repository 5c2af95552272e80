package overload

// The marks for the mean load. The rest is for keyframes, and for what is not known of a core or a path.
var (
	admitLimit     = load{0.88, 0.85, 0.85}  // newcomers are admitted, and layers given, up to here
	downgradeLimit = load{0.95, 0.89, 0.89}  // layers are kept
	failoverLimit  = load{0.95, 0.915, 0.89} // movers are admitted, on their lowest layers
	shedLimit      = load{1.00, 0.96, 0.96}  // the viewers beyond this are surplus
)

// marks are those limits on one edge. The zero value leaves them as they are.
// A stated bitrate is known exactly, and all that is sent keeps to it. So it has marks of its own, which only the queue holds down.
type marks struct{ fill float64 }

// fillStep lies between the marks of a stated bitrate. It is more than a stream's rate swings from one group to the next.
const fillStep = 0.02

func (c *Controller) statedMarks() marks {
	if c.Bitrate == 0 {
		return marks{}
	}
	return marks{c.queue.fill()}
}

func (m marks) with(limit load, share float64) load {
	if m.fill > 0 {
		limit[bits] = share
	}
	return limit
}

func (m marks) admit() load     { return m.with(admitLimit, m.fill) }
func (m marks) downgrade() load { return m.with(downgradeLimit, m.fill+fillStep) }
func (m marks) failover() load  { return m.with(failoverLimit, mostFill+fillStep) }
func (m marks) shed() load      { return m.with(shedLimit, 1) }

// fitsPadding reports whether a load leaves bits for padding. Where the bitrate is not stated, the viewers' prices include some.
func (m marks) fitsPadding(wanted load) bool {
	const padded = 1.12 // padding takes up to 8%, and must not bring anybody near to being lowered
	if m.fill > 0 {
		return padded*wanted[bits] < m.fill
	}
	return wanted[bits] < admitLimit[bits]
}
