package messages

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

const (
	stateCall  rpc.Method[media.StreamID, timed.State]  = "latest-message"
	owedCall   rpc.Method[media.StreamID, []timed.Aged] = "owed-messages" // to a keeper
	orderCall  rpc.Method[timed.Post, timed.Copy]       = "order-message"
	spreadCall rpc.Method[spreadRequest, bool]          = "post-message" // its reply means nothing
)

// spreadRequest gives an origin a message that has its number, in a copy that ends with it.
type spreadRequest struct {
	Stream  media.StreamID
	Message timed.Message
	Copy    *timed.Copy
}

func lastOf(taken timed.Copy) timed.Message { return taken.Messages[len(taken.Messages)-1].Message }

// servePosts makes an origin answer the doors.
func (s *Service) servePosts() {
	stateCall.Handle(s.config.Calls, func(_ context.Context, stream media.StreamID) (timed.State, error) {
		return s.config.Origin.MessageState(stream), nil
	})
	orderCall.Handle(s.config.Calls, s.takePost)
	spreadCall.Handle(s.config.Calls, s.takeSpread)
}

func (s *Service) owed(_ context.Context, stream media.StreamID) ([]timed.Aged, error) {
	return s.store.Log(stream).Owed().Export(mono.Now()), nil
}

// takePost gives a message its place, and writes it to disk, so that it outlasts even the stop of every node at once.
// If the disk fails or hangs, the nodes that get the copy write it in its place.
func (s *Service) takePost(_ context.Context, post timed.Post) (timed.Copy, error) {
	taken, err := s.config.Origin.OrderMessage(post)
	if err != nil {
		return taken, err
	}
	taken.Unsaved = !s.disk.save(diskWait)
	return taken, nil
}

// takeSpread fails if a message that another origin took has come too late for the frames of the sender on air here.
func (s *Service) takeSpread(_ context.Context, r spreadRequest) (bool, error) {
	if r.Copy == nil {
		return false, signal.Refuse(signal.BadRequest, "the message has no copy")
	}
	s.merge(*r.Copy)
	if from := s.store.Log(r.Stream).After(r.Message.Serial - 1); len(from) > 0 && (from[0].Overtaken || from[0].Message != r.Message) {
		return false, signal.Refuse(signal.Unavailable, "another sender took over %s during the post", r.Stream.Stream)
	}
	return false, nil
}

// Post has the origin on air number a message, and then copies it to the others, so that a standby has it too.
// That origin alone takes or refuses it. Origins that the copy does not reach get it from the others later.
// The post came to the door's machine at the given time. NotLive reports whether the door would tell a viewer that nobody sends the stream.
// Errors are *signal.Refusal.
func (s *Service) Post(ctx context.Context, stream media.StreamID, message timed.Message, came time.Time, notLive func(media.StreamID) bool) error {
	p := posting{config: &s.config, stream: stream, deadline: came.Add(postLife)}
	for p.survey(ctx); p.owner == ""; p.survey(ctx) {
		if !p.waiting && notLive(stream) {
			return signal.Refuse(signal.NotLive, "nobody is sending %s", stream.Stream)
		} else if !p.waiting || time.Until(p.deadline) < 2*roundTrip {
			return p.unavailable()
		}
		time.Sleep(pollEvery)
	}
	if err := p.askKeepers(ctx); err != nil {
		return err
	}
	message.Serial = uint64(came.UnixMicro())
	taken, err := p.order(ctx, message)
	if err != nil {
		return err
	}
	ctx, others := context.WithoutCancel(ctx), len(p.origins)
	if len(p.states) <= others {
		s.sendNotes(stream, lastOf(taken))
	}
	if err = p.spread(ctx, taken); p.copies < others {
		s.sendNotes(stream, lastOf(taken))
	}
	if err == nil {
		s.giveToKeepers(ctx, taken, p.copies+1)
	}
	return err
}

// posting is one message on its way to the origins.
type posting struct {
	config   *Config
	stream   media.StreamID
	origins  []string // those that are yet to have it
	owner    string   // the one that is on air. If two are, as in a split, every door picks the same one
	waiting  bool     // one has a sender that may be about to go on air
	copies   int      // how many of the others are known to have it
	deadline time.Time
	states   map[string]originState // of those that answered the survey
	kept     []timed.Aged           // what the keepers have, if they were asked
}

type originState struct {
	timed.State
	deadline mono.Time // the posting's, or a little earlier, by that origin's clock
}

// survey asks the origins for their states. Once it has one that is on air, it waits only briefly for the rest.
func (p *posting) survey(ctx context.Context) {
	p.origins, p.states, p.waiting = peers.Present(p.config.Members(), fleet.Origin), map[string]originState{}, false
	answers := peers.Ask(ctx, p.config.Calls, p.origins, time.Until(p.deadline), stateCall, p.stream)
	var enough <-chan time.Time
	for range p.origins {
		select {
		case <-enough:
			return
		case answer := <-answers:
			if answer.Err != nil {
				continue
			}
			p.states[answer.Node], p.waiting = originState{answer.Reply, answer.Reply.Clock.Add(time.Until(p.deadline))}, p.waiting || answer.Reply.Waiting
			if answer.Reply.OnAir && p.owner == "" {
				p.owner, enough = answer.Node, time.After(roundTrip)
			} else if answer.Reply.OnAir {
				p.owner = min(p.owner, answer.Node)
			}
		}
	}
}

// askKeepers reads what a silent origin may have confirmed before the owner went on air. The owner's first message would overtake that for good.
// It fails if no keeper answers either. That lasts only until gossip gives them up, since either side of a partition takes posts.
func (p *posting) askKeepers(ctx context.Context) error {
	if !p.states[p.owner].First || len(p.states) >= len(p.config.Running(fleet.Origin)) && !p.config.MayLackMembers() {
		return nil
	}
	keepers := keepersOf(p.config.Members())
	answers, late := peers.Ask(ctx, p.config.Calls, keepers, keeperWait, owedCall, p.stream), 0
	for range keepers {
		answer := <-answers
		p.kept = append(p.kept, answer.Reply...)
		// One that has stopped, or is of an older release, has nothing to wait for.
		if answer.Err != nil && !errors.Is(answer.Err, syscall.ECONNREFUSED) && !errors.Is(answer.Err, rpc.ErrUnknownMethod) {
			late++
		}
	}
	if late > 0 && late == len(keepers) {
		return signal.Refuse(signal.Unavailable, "the sender of %s has changed, and the nodes that have its earlier messages do not answer", p.stream.Stream)
	}
	return nil
}

// order gives the message to its owner.
func (p *posting) order(ctx context.Context, message timed.Message) (timed.Copy, error) {
	if ctx.Err() != nil || time.Until(p.deadline) <= 0 {
		return timed.Copy{}, p.unavailable()
	}
	copied := message.Serial
	if len(p.states) < len(p.origins) {
		copied = 0 // a copy must leave out nothing that is owed
	}
	for _, state := range p.states {
		message.Serial, copied = max(message.Serial, state.Serial+1), min(copied, state.Serial)
	}
	post := timed.Post{Stream: p.stream, Message: message, By: p.states[p.owner].deadline, Earlier: p.lackedBy(p.owner), Copied: copied}
	answer := <-peers.Ask(ctx, p.config.Calls, []string{p.owner}, time.Until(p.deadline), orderCall, post)
	if answer.Err != nil && !signal.IsRefusal(answer.Err) {
		return timed.Copy{}, p.unavailable()
	}
	p.takenBy(p.owner)
	return answer.Reply, answer.Err
}

// lackedBy returns the messages that other nodes have after an origin's latest, in order.
func (p *posting) lackedBy(origin string) []timed.Aged {
	messages := slices.Clone(p.kept)
	for _, state := range p.states {
		messages = append(messages, state.Recent...)
	}
	slices.SortFunc(messages, func(a, b timed.Aged) int { return cmp.Compare(a.Message.Serial, b.Message.Serial) })
	return slices.DeleteFunc(messages, func(a timed.Aged) bool { return a.Message.Serial <= p.states[origin].Serial })
}

func (p *posting) takenBy(origin string) {
	p.origins = slices.DeleteFunc(p.origins, func(other string) bool { return other == origin })
}

// spread copies what the owner has taken to the other origins, and waits for those that answered the survey.
// It fails if one of them has gone on air meanwhile, and has taken a later message.
// An origin that lacks the message may be about to take over, so it then counts only once it is on its way to viewers.
func (p *posting) spread(ctx context.Context, taken timed.Copy) error {
	request := spreadRequest{p.stream, lastOf(taken), &taken}
	answers := peers.Ask(ctx, p.config.Calls, p.origins, postLife, spreadCall, request)
	awaited := func(origin string) bool { _, answered := p.states[origin]; return answered }
	missed := p.config.MayLackMembers()
	for late := time.After(time.Until(p.deadline) - roundTrip); slices.ContainsFunc(p.origins, awaited); {
		select {
		case answer := <-answers:
			if signal.IsRefusal(answer.Err) && signal.AsRefusal(answer.Err).Reason == signal.Unavailable {
				return answer.Err
			}
			if missed = missed || answer.Err != nil; answer.Err == nil {
				p.copies++
			}
			p.takenBy(answer.Node)
		case <-late:
			clear(p.states)
		}
	}
	if missed || len(p.origins) > 0 {
		return p.awaitSending(ctx, request.Message.Serial)
	}
	return nil
}

// awaitSending waits until the owner's frames have taken a message into the tree.
func (p *posting) awaitSending(ctx context.Context, serial uint64) error {
	for ; time.Until(p.deadline) > 0; time.Sleep(pollEvery) {
		answer := <-peers.Ask(ctx, p.config.Calls, []string{p.owner}, time.Until(p.deadline), stateCall, p.stream)
		if answer.Reply.Sent >= serial {
			return nil
		} else if !answer.Reply.OnAir {
			break
		}
	}
	return signal.Refuse(signal.Unavailable, "the message is not known to have reached viewers, nor every origin that may take over %s", p.stream.Stream)
}

func (p *posting) unavailable() error {
	return signal.Refuse(signal.Unavailable, "no origin that has %s on air answered within %v of the post", p.stream.Stream, postLife)
}
