package lease

// The arbiters of a pact between zones side with the backup when the owner's whole zone falls silent. But that zone may only be cut off,
// together with its viewers and a sender. The viewer is then the one witness that both sides can have, and the owner appeals to it.
//
// A receiver report shows two things at once: the highest index that the viewer has had, and the last sender report, which carries a Generation.
// Each side first changes one of them, and then needs a report in which the other is unchanged. So at most one gets such a report, whatever the clocks do.
//
//   - A backup that takes a session over under a witnessed lease is on probation. It seals at most Span packets and no sender report,
//     until a report shows one of its own indexes and the lease's generation.
//   - The owner sends a sender report of the next generation. Once a report shows that and one of its own indexes, the backup's probation can never end.
//     The owner then takes the session over from itself, above all that the backup may have sealed. No lease may name that generation meanwhile.
//
// journal/lost-zones.md has the reasons, and appeal_test.go enumerates the interleavings.

// Generation counts a session's appeals.
type Generation uint8

// LastGeneration is the highest that a sender report can carry. Such a session makes no more appeals.
const LastGeneration Generation = 7

// AppealJumps is how many times Jump an owner goes on above its indexes after an appeal: past the backup's first index, and past its probation.
const AppealJumps = 2

// generationShift is where a receiver report's copy of an NTP time begins. A generation changes that time by 0.1 ms at most.
const generationShift = 16

// Mark puts the generation into a sender report's NTP time.
func (e Generation) Mark(ntp uint64) uint64 {
	return ntp&^(uint64(LastGeneration)<<generationShift) | uint64(e)<<generationShift
}

// Testimony is what one receiver report says of one SSRC.
type Testimony struct {
	LastReport uint32 // the middle of the NTP time of the last sender report; zero if there has been none
	Highest    uint16 // the highest sequence number
}

// Generation returns the one that the viewer is in, if it has had a sender report.
func (t Testimony) Generation() (e Generation, ok bool) {
	return Generation(t.LastReport) & LastGeneration, t.LastReport != 0
}

// Backs reports whether the viewer is in a generation, and has had nothing above the packets of the edge whose next index is given.
func (t Testimony) Backs(e Generation, next uint16) bool {
	named, ok := t.Generation()
	return ok && named == e && next-1-t.Highest < fence
}

// Probation returns the limit of a backup that goes on from a count of sealed packets under a witnessed lease.
func Probation(sealed uint64) uint64 { return sealed + Span }
