package audience

import (
	"maps"
	"slices"
)

// maxLives is how many of a node's lives a Share tells apart, so that its size does not follow the number of restarts.
const maxLives = 16

// Life is what one process has counted of a broadcast since an epoch, which tells it apart from all others of its node's name.
type Life struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	Epoch  int64
	Totals Totals
}

// Share is what the nodes of one name have counted of a broadcast, through all their restarts.
type Share struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	Epoch            int64  // the latest
	Earlier, Current Totals // before that epoch, and in it
	// Parts and Folded add up to Earlier. Parts are in the order of their epochs, and Folded is the sum of the lives before the first.
	// A Share without Parts, as release 0.7.0 sends it, has all of Earlier folded.
	Parts  []Life
	Folded Totals
}

func shareOf(counts Counts) Share { return Share{Epoch: counts.Epoch, Current: counts.Totals} }

func (s Share) sum() Totals {
	s.Earlier.add(s.Current)
	return s.Earlier
}

// lives returns those that the share tells apart, and the sum of the ones before an epoch, which is zero if there are none.
func (s Share) lives() (lives []Life, folded Totals, foldedBefore int64) {
	if lives, folded = append(slices.Clip(s.Parts), Life{Epoch: s.Epoch, Totals: s.Current}), s.Folded; len(s.Parts) == 0 {
		folded = s.Earlier
	}
	if folded.attempts() > 0 || folded.WatchTime != 0 {
		foldedBefore = lives[0].Epoch
	}
	return lives, folded, foldedBefore
}

// merge returns the share with another reading of it, from a node or from a collector.
// It is exact for the lives that both tell apart. Of the sums of older ones it takes the larger, so it never counts anything twice.
func (s Share) merge(other Share) Share {
	ours, ourFolded, ourFloor := s.lives()
	theirs, theirFolded, theirFloor := other.lives()
	if other.Epoch == s.Epoch && len(theirs) == 1 && theirFloor == 0 { // as in nearly every round
		s.Current.catchUp(other.Current)
		return s
	}
	floor, byEpoch := max(ourFloor, theirFloor), map[int64]Totals{}
	take := func(lives []Life, folded Totals) Totals {
		for _, life := range lives {
			if life.Epoch < floor {
				folded.add(life.Totals)
			} else {
				life.Totals.catchUp(byEpoch[life.Epoch])
				byEpoch[life.Epoch] = life.Totals
			}
		}
		return folded
	}
	merged := Share{Epoch: max(s.Epoch, other.Epoch), Folded: take(ours, ourFolded)}
	merged.Folded.catchUp(take(theirs, theirFolded))
	merged.Earlier, merged.Current = merged.Folded, byEpoch[merged.Epoch]
	epochs := slices.Sorted(maps.Keys(byEpoch))
	for i, epoch := range epochs[:len(epochs)-1] {
		if merged.Earlier.add(byEpoch[epoch]); len(epochs)-i > maxLives {
			merged.Folded.add(byEpoch[epoch])
		} else {
			merged.Parts = append(merged.Parts, Life{Epoch: epoch, Totals: byEpoch[epoch]})
		}
	}
	return merged
}
