package standby

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// hearingEdge is an edge whose standbys hear their viewers at once.
type hearingEdge struct {
	Edge
	Standby
}

func (hearingEdge) Candidates() []transport.Candidate { return nil }
func (hearingEdge) Close()                            {}
func (e hearingEdge) StandBy(_ *message.Description, watcher transport.StandbyWatcher) (Standby, error) {
	watcher.Reached(make([]udp.Ends, 1))
	return e, nil
}

func TestALateCallIsIgnoredAndLostNewsIsRepeated(t *testing.T) {
	b := New(Config{Process: 3}, loop.New(), nil)
	b.Attach(hearingEdge{})
	call := func(serial, answered uint64, begun ...message.Introduction) message.Reply {
		request, reply := &message.Request{From: 1, To: 3, Serial: serial, Answered: answered, Begun: begun}, message.Reply{Condition: message.Condition{Willing: true}}
		if b.Admit(request) {
			b.StandBy(request, &reply)
			b.loop.RunTasks()
			b.Tell(request, &reply)
		}
		return reply
	}
	recall := message.Introduction{Description: &message.Description{Session: "one"}}
	hold := message.HoldID{Session: "one", Number: call(2, 0, recall).Holds[0]}
	if call(1, 0, recall); b.replica(hold) == nil {
		t.Error("a late copy has replaced the hold")
	}
	if news := call(3, 0).Reached; !slices.ContainsFunc(news, func(r message.Reached) bool { return r.Hold == hold }) {
		t.Errorf("after a lost reply, the news is %v", news)
	}
	if news := call(4, 3).Reached; len(news) > 0 {
		t.Errorf("news that was read is repeated: %v", news)
	}
}
