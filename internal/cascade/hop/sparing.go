package hop

// A trunk tells every origin of every stream that it wants and gets, and hears that back. This costs streams times origins, and matters
// only once an origin or a link has failed. So on a link with very many streams, word of other origins' streams goes in only some rounds.
const (
	// VeryManyStreams is the number from which that holds.
	VeryManyStreams = 200
	// foreignRounds is how many rounds lie between those. Two in a row may be lost before a subscription lapses.
	foreignRounds = 3
)

// Sparing counts a link's rounds.
type Sparing struct{ rounds int }

// NextRound reports whether this round's message, which concerns so many streams, may leave out those of other origins.
// The links of a node take their turns in different rounds.
func (s *Sparing) NextRound(link LinkID, streams int) (ownOnly bool) {
	s.rounds++
	return streams >= VeryManyStreams && s.rounds > foreignRounds && (LinkID(s.rounds)+link)%foreignRounds != 0
}
