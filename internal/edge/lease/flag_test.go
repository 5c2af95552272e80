package lease

import "testing"

// The model is an owner whose term has ended at step zero, a backup that has won their pact, and the viewer's flag.
// Any check may be lost, and any check or answer may be late by any number of steps. Both edges' clocks run.

// flagWindow is the window, in steps.
const flagWindow = 2

// flagFlaw is a rule that the model breaks on purpose.
type flagFlaw uint8

const (
	keepsToTheFlag flagFlaw = iota
	backupReadsEarly
	ownerHeedsALateAnswer
	ownerAwaitsNoAnswer
	standbyLowersIt
	flagFlaws
)

// flagState is one state of that model.
type flagState struct {
	step          int
	up            bool    // the flag
	raising       bool    // a check that raises it is on its way
	asking        [2]bool // a reading by the owner or by the backup is
	saysUp        bool    // an answer to the owner is, and says that it is up
	saysDown      bool    // one to the backup is, and says that it is down
	goesOn, takes bool    // the owner sends past its term; the backup takes the session over
}

func (s flagState) successors(f flagFlaw) (all []flagState) {
	step := func(possible bool, do func(*flagState)) {
		if next := s; possible {
			do(&next)
			all = append(all, next)
		}
	}
	inWindow := s.step < flagWindow
	step(s.step <= flagWindow, func(s *flagState) { s.step++ })
	step(inWindow, func(s *flagState) { s.raising, s.asking[0] = true, true })
	step(s.raising || s.takes, func(s *flagState) { s.up = true })
	step(f == standbyLowersIt, func(s *flagState) { s.up = false })
	step(s.asking[0] && s.up, func(s *flagState) { s.saysUp = true })
	step(s.saysUp && (inWindow || f == ownerHeedsALateAnswer) || s.raising && f == ownerAwaitsNoAnswer, func(s *flagState) { s.goesOn = true })
	step(!inWindow || f == backupReadsEarly, func(s *flagState) { s.asking[1] = true })
	step(s.asking[1] && !s.up, func(s *flagState) { s.saysDown = true })
	step(s.saysDown, func(s *flagState) { s.takes = true })
	return all
}

// followFlags returns whether some interleaving has both edges send, and whether each can.
func followFlags(f flagFlaw) (both, ownerCan, backupCan bool) {
	for s := range reachable(flagState{}, func(s flagState) []flagState { return s.successors(f) }) {
		both, ownerCan, backupCan = both || s.goesOn && s.takes, ownerCan || s.goesOn, backupCan || s.takes
	}
	return both, ownerCan, backupCan
}

func TestNoInterleavingUnderAFlagHasBothEdgesSend(t *testing.T) {
	if both, ownerCan, backupCan := followFlags(keepsToTheFlag); both || !ownerCan || !backupCan {
		t.Errorf("both send: %v; the owner can go on: %v; the backup can take over: %v", both, ownerCan, backupCan)
	}
	for f := keepsToTheFlag + 1; f < flagFlaws; f++ {
		if both, _, _ := followFlags(f); !both {
			t.Errorf("flaw %d goes unnoticed", f)
		}
	}
}
