package protocol

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
)

// Three releases in a row. Each shares a version with the next.
var first, second, third = Range{1, 1}, Range{1, 2}, Range{2, 3}

func settle(a *Agreement, alive, absent []Range) Version {
	for range 2 * reviewsBeforeRaise {
		a.Review(alive, absent)
	}
	return a.Stamp().Version
}

func TestAVersionIsTurnedOnOnceEveryMemberHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		alive, absent []Range
		want          Version
	}{
		"all have it":                         {[]Range{second, second}, nil, 2},
		"one lacks it":                        {[]Range{second, first}, nil, 1},
		"one that is cut off lacks it":        {[]Range{second}, []Range{first}, 1},
		"one that is cut off has it":          {[]Range{second}, []Range{second}, 2},
		"the next upgrade has begun":          {[]Range{second, third}, nil, 2},
		"it has begun beside a dead old node": {[]Range{second, third}, []Range{first}, 2},
	} {
		if got := settle(NewAgreement(second), c.alive, c.absent); got != c.want {
			t.Errorf("%s: version %d is in force, want %d", name, got, c.want)
		}
	}
}

func TestASeedThatRestartsAloneWaitsToBeFound(t *testing.T) {
	a := NewAgreement(second)
	for range reviewsBeforeRaise - 1 {
		a.Review([]Range{second}, nil)
	}
	if got := a.Stamp().Version; got != 1 {
		t.Errorf("version %d is in force", got)
	}
}

func TestANodeThatGossipDoesNotListKeepsAVersionOffWhileItIsHeard(t *testing.T) {
	a := NewAgreement(second)
	settle(a, []Range{second}, nil)
	for range 20 {
		if err := a.Accept(Stamp{1, first}); err != nil || a.Stamp().Version != 1 {
			t.Fatalf("on its word: %v, version %d", err, a.Stamp().Version)
		}
		if a.Review([]Range{second}, nil); a.Stamp().Version != 1 {
			t.Fatal("a review turned the version on")
		}
	}
	if got := settle(a, []Range{second}, nil); got != 2 {
		t.Errorf("version %d is in force after it has gone", got)
	}
}

func TestANodeThatSomeMemberCannotReadIsRefusedAndChangesNothing(t *testing.T) {
	for member, stranger := range map[Range]Range{first: third, third: first} {
		a := NewAgreement(second)
		alive := []Range{second, member}
		before := settle(a, alive, nil)
		if err := a.Admit(stranger); err == nil || !strings.Contains(err.Error(), stranger.String()) {
			t.Errorf("%v beside %v: %v", stranger, member, err)
		}
		if a.Stamp().Version != before || settle(a, alive, nil) != before {
			t.Errorf("%v changed the version", stranger)
		}
		if settle(a, []Range{second}, []Range{member}); a.Admit(stranger) != nil {
			t.Errorf("%v is still refused when %v has gone", stranger, member)
		}
	}
}

// Release 0.7.1 would ignore the limits of tokens. Release 0.8.0 begins in the version that it shares with that one.
func TestThisReleaseSharesAFleetOnlyWithThePreviousOne(t *testing.T) {
	beforePrevious, previous, own := Range{5, 5}, NewAgreement(Range{5, 6}), NewAgreement(ThisRelease())
	if err := own.Admit(beforePrevious); err == nil || !strings.Contains(err.Error(), "one release at a time") {
		t.Errorf("a node of 0.7.1 gets %v", err)
	}
	if err := errors.Join(previous.Accept(own.Stamp()), own.Accept(previous.Stamp())); err != nil {
		t.Errorf("beside a node of 0.8.0: %v", err)
	}
}

func TestAMessageInAVersionThatTheNodeLacksIsNotRead(t *testing.T) {
	a := NewAgreement(first)
	if a.Accept(Stamp{2, second}) == nil || a.Accept(Stamp{1, second}) != nil || a.Accept(Stamp{Any, second}) != nil {
		t.Error("want only version 2 refused")
	}
}

func TestWhateverIsHeardTheAnswerIsInAVersionThatBothHave(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Range { return Range{Version(random.IntN(5)), Version(random.IntN(7))} }
	own := Range{2, 4}
	a, admitted := NewAgreement(own), 0
	for range 10_000 {
		if random.IntN(3) == 0 {
			settle(a, []Range{draw(), draw()}, []Range{draw()})
		}
		peer := draw()
		if a.Admit(peer) != nil {
			peer = own
		} else {
			admitted++
		}
		if v := a.Stamp().Version; !own.Has(v) || !peer.Has(v) {
			t.Fatalf("version %d is written to %v", v, peer)
		}
	}
	if admitted < 1000 {
		t.Errorf("only %d were admitted", admitted)
	}
}
