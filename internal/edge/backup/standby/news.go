package standby

import (
	"slices"

	"spillway.example/spillway/internal/edge/backup/message"
)

// An owner gives a call up after a while, but the network may still deliver it, even after later ones. So requests are numbered,
// a backup ignores one that has been overtaken, and it repeats its news until a request shows that the owner has read it.

// news is what has become of some holds.
type news struct {
	spent   []message.HoldID
	reached []message.Reached
}

// admit reports whether a request is the owner's latest. If so, it takes back the news of a reply that was lost.
func (o *ownerState) admit(request *message.Request) bool {
	if request.Serial <= o.serial {
		return false
	}
	if request.Answered < o.serial {
		o.news = news{slices.Concat(o.told.spent, o.spent), slices.Concat(o.told.reached, o.reached)}
	}
	o.serial = request.Serial
	return true
}

// tell adds as much news to a reply as fits.
func (o *ownerState) tell(reply *message.Reply) {
	o.told, o.lapsed = news{message.Take(&o.spent, message.MaxNews), message.Take(&o.reached, message.MaxNews)}, nil
	reply.Spent, reply.Reached = append(reply.Spent, o.told.spent...), o.told.reached
	for _, p := range o.unheard {
		reply.Unheard = append(reply.Unheard, p.Name)
	}
}
