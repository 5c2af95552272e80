//go:build audit

package audit

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"
)

// An edge is told of a link that carries about 30 viewers of the lowest layer, and three times as many come.
func TestOverload(t *testing.T) {
	t.Parallel()
	const (
		seated, crowd = 4, 90
		// The lowest layer is 25 datagrams a second, each counted as 600 bytes, and 80% of the link holds 33 such.
		linkMbit, leastServed = "5", 25
	)
	f := startFleet(t, "--origins 1 --relays 0 --edges 1")
	edge := f.withRole("edge")[0]
	edge.signal(syscall.SIGKILL)
	within(patience, edge.gone)
	edge.Argv = append(edge.Argv, "--max-mbit", linkMbit)
	f.restart(edge)
	s := f.publish(habits{stream: "game", layers: 3, keyEvery: 2 * time.Second}, "")
	time.Sleep(time.Second)
	admit := func(count int, over time.Duration) (viewers []*viewer) {
		for range count {
			viewers = append(viewers, f.watch(viewerSpec{senders: []*sender{s}, layers: []int{2}, ticket: true, patient: true}))
			time.Sleep(over / time.Duration(count))
		}
		return viewers
	}
	dismiss := func(viewers []*viewer) {
		for _, v := range viewers {
			v.leave()
		}
		for _, v := range viewers {
			<-v.done
		}
	}
	undisturbed := admit(seated, firstFrameLimit)
	surge := admit(crowd, 5*time.Second)
	time.Sleep(2 * settling)
	served, lately := seated, now()-freeze
	for _, v := range surge {
		served += min(v.shownSince(lately), 1)
	}
	if served < leastServed || served == seated+crowd {
		t.Errorf("%d of %d viewers are served", served, seated+crowd)
	}
	dismiss(surge)
	time.Sleep(time.Second)
	undisturbed = append(undisturbed, admit(1, settling+time.Second)...)
	dismiss(undisturbed)

	j := newJudge([]fault{{span: span{0, now()}, name: "overload", harmless: true}})
	j.counts["served"] = served
	s.mu.Lock()
	defer s.mu.Unlock()
	j.sender(s)
	for i, v := range undisturbed {
		v.locked(func() {
			// Layers may be lowered, but only while the crowd is there.
			j.wire(v, fmt.Sprint("seated viewer ", i))
			j.timing(v, 0, fmt.Sprint("seated viewer ", i))
			if frames := v.sessions[0].lines[0].frames; len(v.attempts) != 1 || frames[len(frames)-1].Layer != 2 {
				j.find("refused, moved or left low", "seated viewer %d asked %d times and ends with %+v", i, len(v.attempts), frames[len(frames)-1])
			}
		})
	}
	all := crowdRecord{slices.Concat(undisturbed, surge), leastServed}
	for i, v := range surge {
		v.locked(func() { j.surplus(v, all, fmt.Sprint("viewer of the crowd ", i)) })
	}
	j.report(t)
}

// crowdRecord is all the viewers of one edge, once they have left.
type crowdRecord struct {
	viewers []*viewer
	room    int // the fewest that the edge must serve
}

// explains reports whether the record bears out a refusal's reason. The edge is full only if its viewers fill its room.
// It has a queue only while it admits others at its declared rate. It is also busy while its last seats go to viewers who are joining.
func (c crowdRecord) explains(refused attempt) bool {
	const joinTime = 2 * time.Second // from an answer until its viewer has caught up with live
	const declaredJoins = 5          // in that time, at 0.5 a second for each of its 5 Mbit/s
	seated, joining := 0, 0
	for _, v := range c.viewers {
		for _, s := range v.sessions {
			if s.admitted <= refused.to+freeze/4 && s.left+freeze >= refused.from {
				seated++
				if s.admitted+joinTime >= refused.from {
					joining++
				}
			}
		}
	}
	switch refused.reason() {
	case "full":
		return seated >= c.room
	case "queued":
		return joining >= declaredJoins
	case "busy":
		return joining >= declaredJoins || joining > 0 && seated >= c.room
	}
	return false
}

// surplus checks a viewer that may be refused or sent away: each request ends in time with a picture or a reason.
func (j *judge) surplus(v *viewer, all crowdRecord, who string) {
	sessions := v.sessions
	for _, a := range v.attempts {
		deadline := a.from + firstFrameLimit
		if a.status != http.StatusCreated {
			j.counts["refusals: "+a.reason()]++
			if !all.explains(a) || a.header.Get("Retry-After") == "" {
				j.find("P4 no true reason", "at %v %v: %s", a.from, a.reply, who)
			}
		} else if len(sessions) > 0 {
			frames := sessions[0].lines[0].frames
			if sessions = sessions[1:]; v.stay.to > deadline && (len(frames) == 0 || frames[0].At > deadline) {
				j.find("P4 admitted, with no picture", "at %v: %s", a.from, who)
			}
		}
	}
	if len(v.sessions) > 0 {
		j.wire(v, who)
	}
}
