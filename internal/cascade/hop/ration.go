package hop

// Word of a stream that is in trouble is repeated, in case some is lost. A busy machine puts all streams in trouble at once,
// and word of them all in every message would keep it busy for good. So a message has room for only so many repeats.

// MaxRepeats is the most streams of which one list in a message repeats word.
const MaxRepeats = 32

// Ration returns the repeats that go in a message of the given round. If they are too many, they take turns in the rounds, and a brief message has none.
func Ration[T any](repeats []T, round int, brief bool) []T {
	switch {
	case len(repeats) <= MaxRepeats:
		return repeats
	case brief:
		return nil
	}
	turns := (len(repeats) + MaxRepeats - 1) / MaxRepeats
	first := round % turns * MaxRepeats
	return repeats[first:min(first+MaxRepeats, len(repeats))]
}
