package testkit

import "spillway.example/spillway/internal/media"

// CountLevels returns how many of some frames are disposable, and how many of a middle level.
func CountLevels(frames []*media.Frame) (disposable, middle int) {
	for _, f := range frames {
		if f.Disposable {
			disposable++
		} else if f.Middle {
			middle++
		}
	}
	return disposable, middle
}

// Thinnings returns the places of the frames that a viewer may be left with, by their marks alone: without the disposable ones,
// without the middle ones too, and without every third middle one and whatever needs it.
func Thinnings(frames []*media.Frame) (kept [3][]int) {
	for way, every := range [...]int{0, 1, 3} {
		middles, lacked := 0, -1
		for n, f := range frames {
			if f.Key {
				lacked = -1
			}
			if f.Middle {
				middles++
			}
			undecodable := lacked >= 0 && f.Reach != 0 && n-int(f.Reach) <= lacked
			switch {
			case f.Disposable && (every < 3 || undecodable):
			case undecodable || f.Middle && every > 0 && middles%every == 0:
				lacked = n
			default:
				kept[way] = append(kept[way], n)
			}
		}
	}
	return kept
}

// Pick returns the items at some places.
func Pick[T any](items []T, places []int) (picked []T) {
	for _, place := range places {
		picked = append(picked, items[place])
	}
	return picked
}
