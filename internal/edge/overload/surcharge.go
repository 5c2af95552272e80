package overload

import "slices"

// surcharges keeps a run of small packets from passing for a wide path.
//
// The port charges a small packet for more bits than it has, and the viewers' demand is reckoned in the same way.
// But an edge whose media has stopped sends little but heartbeats and repairs, which pass at far above the rate that media would.
// So a slot's traffic counts for no larger a surcharge than the least in any of the last few groups.
type surcharges struct {
	charged, sent float64    // bits, in this group
	until         int64      // the slot at which that ends
	sentShares    [3]float64 // in the groups before
}

// credit takes the bits that a shard has been charged for in a slot, and their surcharge. It returns how many of them count.
func (s *surcharges) credit(slot int64, charged, surcharge float64) float64 {
	if slot >= s.until && s.charged > 0 {
		copy(s.sentShares[1:], s.sentShares[:])
		s.sentShares[0] = s.sent / s.charged
		s.charged, s.sent, s.until = 0, 0, slot+slotsIn(group)
	}
	s.charged, s.sent = s.charged+charged, s.sent+charged-surcharge
	if share := s.sentShare(); share > 0 {
		return min(charged, (charged-surcharge)/share)
	}
	return charged
}

// sentShare returns how much of the bits that count was really sent, at least. It is zero until a group has been measured.
func (s *surcharges) sentShare() float64 { return slices.Max(s.sentShares[:]) }
