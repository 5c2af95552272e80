package backup

import (
	"slices"
	"testing"
)

func TestALateCallIsIgnoredAndLostNewsIsRepeated(t *testing.T) {
	s := New(Config{})
	s.edge = fakeEdge{}
	call := func(serial, answered uint64, begun ...Introduction) Reply {
		return s.Exchange(t.Context(), Request{From: 1, To: s.self, Serial: serial, Answered: answered, Begun: begun})
	}
	recall := Introduction{Description: &Description{Session: "one"}}
	hold := HoldID{"one", call(2, 0, recall).Holds[0]}
	if call(1, 0, recall); s.ward(hold) == nil {
		t.Error("a late copy has replaced the hold")
	}
	if news := call(3, 0).Reached; !slices.ContainsFunc(news, func(r Reached) bool { return r.Hold == hold }) {
		t.Errorf("after a lost reply, the news is %v", news)
	}
	if news := call(4, 3).Reached; len(news) > 0 {
		t.Errorf("news that was read is repeated: %v", news)
	}
}
