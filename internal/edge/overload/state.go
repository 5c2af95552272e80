package overload

// pathState says what the edge has learnt of its path.
type pathState int

const (
	// open means that no limit is known, beyond any that is stated.
	open pathState = iota
	// limitFound means that traffic has outrun the path, but the viewers are so few that the bottleneck may be their own.
	limitFound
	// limitEnforced means that sending and admission keep to the learnt capacity.
	limitEnforced
)

// findLimit notes that traffic has outrun the path.
func (p *path) findLimit() {
	if p.state == open {
		p.state = limitFound
	}
}

// enforceLimit notes that there are enough viewers to trust a limit that has been found.
func (p *path) enforceLimit() {
	if p.state == limitFound {
		p.state, p.enforcedAt = limitEnforced, p.present
	}
}

// liftLimit notes that a limit has lapsed or been disproved.
func (p *path) liftLimit() { p.state, p.attested, p.cutWith = open, false, Rate{} }

func (p *path) limited() bool { return p.state != open }

func (p *path) enforced() bool { return p.state == limitEnforced }

// mayOverrule reports whether the guard may take the path for less than was stated, whatever it has measured.
// That takes loss, since viewers whose own machines fall behind report delay too.
func (p *path) mayOverrule() bool {
	return p.stated == Rate{} || p.enforced() || p.lossAt > 0 && p.present-p.lossAt < slotsIn(burstVote)
}

// credible reports whether a limit that has been found is worth enforcing. On a stated path it must be clearly below
// the stated rate. Without loss, it must also be no further below than an operator errs, and the traffic must explain all recent delay.
func (p *path) credible() bool {
	if p.stated == (Rate{}) {
		return true
	}
	share := p.capacity().share(p.stated)
	return share*outrunBy < 1 && (share*narrowedBy > 1 && p.present-p.noiseAt >= slotsIn(burstVote) || p.mayOverrule() || p.overrun())
}

// overrun reports whether a queue stands while the edge sends far more than the path has ever been seen to deliver.
// That can only end in loss, so there is no need to wait for it.
func (p *path) overrun() bool {
	return p.vote.standing && p.queue.from > 0 && !p.capacity().Times(disproofRatio).exceeds(p.sending())
}
