package edge

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/edge/sender"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/offer"
)

// grantKind says whether a granted offer holds a seat while it connects.
type grantKind int

const (
	reserving grantKind = iota
	provisional
)

// admit grants an offer if there is room just now.
func (e *Edge) admit(request signal.WatchRequest, kind grantKind) (signal.Grant, error) {
	var replaced *viewer
	if request.Replaces != "" {
		replaced = e.roster.find(request.Replaces)
	}
	played := request.Moved || replaced != nil && replaced.seating.played.Load()
	var held []int
	if replaced == nil {
		held = e.linesToHold(request)
	}
	price := e.priceOfOffer(request, held)
	checkRoom := func() error {
		if replaced != nil && replaced.seating.seated.Load() { // it needs no seat of its own
			return e.outOfService(false)
		}
		if err := e.roomFor(played, price); kind == reserving || !errors.Is(err, errReserved) {
			return err
		}
		return nil
	}
	// What can be refused without reading the offer is refused first, so that a crowd at a closed door is cheap.
	if err := checkRoom(); err != nil {
		return signal.Grant{}, err
	}
	// A provisional viewer books once it has connected, and then goes before newcomers.
	books := replaced == nil && kind == reserving
	if books && !played && e.reservations.claims.Load() > 0 {
		return signal.Grant{}, errReserved
	}
	if books && !e.ledger.admits(played) {
		return signal.Grant{}, errPathBooked
	}
	join, done, err := e.joins.Offer(played)
	if err != nil {
		return signal.Grant{}, err
	}
	defer done()
	if err := checkRoom(); err != nil { // again, since it may have waited
		return signal.Grant{}, err
	}
	offered, err := offer.ParseViewer(request.Offer)
	if err != nil {
		return signal.Grant{}, err
	}
	notLive, keyless, err := e.match(request, offered)
	if err != nil {
		return signal.Grant{}, err
	}
	offered.Remote.Turns = join
	if request.Moved {
		e.movers.Add(1)
	}
	v := newViewer(e, request, offered)
	for _, line := range held {
		if v.sender.Hold(line); !slices.Contains(keyless, request.Streams[line].Stream) {
			keyless = append(keyless, request.Streams[line].Stream)
		}
	}
	v.entry.serial = e.serials.next()
	v.entry.join.Store(join)
	v.visit.Visit = audience.NewVisit(v, identify(request, offered.Remote.Fingerprint), audience.History{})
	if v.seating.played.Store(played); replaced != nil {
		v.seating.seat, v.entry.replaces = replaced.sharedSeat(), replaced
		replaced.visit.superseded.Store(true)
	}
	v.begin(sender.Arrival{At: mono.Now(), Moved: played}, replaced)
	if books {
		if err := e.ledger.book(v); err != nil {
			return signal.Grant{}, err
		}
	}
	v.cover.Admit(request, offered)
	answer := v.sender.Answer(offered)
	if open := func() error { return v.open(offered.Remote) }; kind == provisional {
		err = e.roster.enter(v, open)
	} else if err = e.roster.seat(v, e.limit(played)-int(e.reservations.claims.Load()), open); errors.Is(err, errFull) {
		err = cmp.Or[error](e.roomFor(played, price), errReserved) // another offer has just taken the last seat
	}
	if err != nil {
		return signal.Grant{}, err
	}
	if replaced != nil {
		v.offerToReplace(replaced)
	}
	e.register.Add(v.visit.Visit, v.session.ID())
	e.reach.Try(mono.Now())
	e.newcomers.Try(mono.Now())
	return signal.Grant{
		Session: v.session.ID(), Serial: v.entry.serial, Answer: answer(v.session.Local()), NotLive: notLive, Keyless: keyless,
		Stagger: time.Duration(v.seating.number) * e.joins.MoverGap(), Fingerprint: offered.Remote.Fingerprint,
	}, nil
}

var (
	errFull = signal.RefuseFull(signal.Seats, "every seat is taken")
	// errReserved is worth waiting for, and does not keep an offer from a provisional grant.
	errReserved = signal.Refuse(signal.Busy, "the free seats are reserved for offers that have not connected yet")
)

var shortages = map[signal.Limit]*signal.Refusal{
	signal.Processor: signal.RefuseFull(signal.Processor, "the edge has no processor time to spare"),
	signal.Bitrate:   signal.RefuseFull(signal.Bitrate, "the edge has no bitrate to spare"),
	signal.Packets:   signal.RefuseFull(signal.Packets, "the edge's path carries no more packets"),
	signal.Rush:      signal.RefuseFull(signal.Rush, "a crowd's requests take the rest of the edge's path"),
	signal.Estimate:  signal.RefuseFull(signal.Estimate, "the edge's path is not known to carry more"),
}

// roomFor returns why a viewer of some price can have no seat.
// The client hears `full` only if connected viewers alone leave no room.
func (e *Edge) roomFor(played bool, price overload.Rate) error {
	claims := int(e.reservations.claims.Load())
	err := cmp.Or(e.outOfService(played), e.fullWith(e.roster.seated(), claims, played, price))
	if err == nil || signal.AsRefusal(err).Reason != signal.Full {
		return err
	}
	stalled := e.reservations.stalled(mono.Now())
	if errors.Is(err, shortages[signal.Estimate]) && !stalled {
		return err
	}
	if full := e.fullWith(e.roster.playing(), claims, played, price); full != nil {
		return full
	}
	if stalled || errors.Is(err, errFull) && !played {
		return errReserved
	}
	// This offer is refused at once. Clients that wait send more offers, which would take what the edge is short of.
	refusal := *signal.AsRefusal(err)
	refusal.Reserved = true
	return &refusal
}

// fullWith returns the limit, if any, that keeps a viewer from joining an audience and so many others who have claims to seats.
func (e *Edge) fullWith(seated overload.Audience, claims int, moved bool, price overload.Rate) error {
	if err := e.shortWith(seated, claims, moved, price); err != nil || seated.Viewers+claims < e.limit(moved) {
		return err
	}
	return errFull
}

// shortWith is fullWith for the limits other than seats.
func (e *Edge) shortWith(seated overload.Audience, claims int, moved bool, price overload.Rate) error {
	viewers := seated.Viewers + claims
	if room := e.control.roomFor(moved, seated, price); viewers >= room.Viewers {
		return shortages[room.Limit]
	}
	if !moved && viewers < e.seats && viewers >= e.unreservedSeats(seated, price) {
		return errKeptForFailover
	}
	return nil
}

// roomForLine returns why a seated viewer cannot add a line of some price. It needs no seat, but what a newcomer would need of the rest.
func (e *Edge) roomForLine(price overload.Rate) error {
	seated := e.roster.seated()
	if room := e.control.decided().Newcomers.For(seated, price); seated.Viewers >= room.Viewers {
		return shortages[room.Limit]
	}
	return nil
}

// couldDouble reports whether the edge has room for as many movers of some price as it has viewers.
func (e *Edge) couldDouble(price overload.Rate) bool {
	seated := e.roster.seated()
	return e.shortWith(seated, seated.Viewers, true, price) == nil
}

// closedTo returns why the edge takes no viewer of some price now, whatever its seats.
func (e *Edge) closedTo(moved bool, price overload.Rate) error {
	return cmp.Or(e.outOfService(moved), e.shortWith(e.roster.seated(), 0, moved, price))
}

// outOfService returns why the edge takes no viewer now, whatever its room.
func (e *Edge) outOfService(moved bool) error {
	switch {
	case e.draining.Load():
		return signal.Refuse(signal.Draining, "the edge is being emptied")
	case !e.Fed(mono.Now()), moved && !e.FedWithin(mono.Now(), source.StarvedAfter):
		return signal.Refuse(signal.Unfed, "the edge reaches no origin")
	}
	return nil
}

// match checks an offer against the streams that it is for, and returns those that are not live, and those that have no keyframe to start from.
// The offer's answer is to name those whose codec it lacks, if it is granted in spite of them.
func (e *Edge) match(request signal.WatchRequest, offered *offer.Viewer) (notLive, keyless []string, err error) {
	if max(len(offered.Video), len(offered.Audio)) < len(request.Streams) {
		return nil, nil, signal.Refuse(signal.BadOffer, "the offer has %d video and %d audio lines to receive %d streams", len(offered.Video), len(offered.Audio), len(request.Streams))
	}
	arrives := func(wanted signal.Subscription) bool {
		return e.Gets(mono.Now(), media.StreamID{Broadcast: request.Broadcast, Stream: wanted.Stream})
	}
	var undecodable []string
	var noCodec error
	videoless := 0
	for i, wanted := range request.Streams {
		id := media.StreamID{Broadcast: request.Broadcast, Stream: wanted.Stream}
		if e.Lacks(mono.Now(), id, source.StarvedAfter) {
			refusal := signal.Refuse(signal.Unavailable, "%s is live, but does not reach this edge", wanted.Stream)
			if refusal.Partial = slices.ContainsFunc(request.Streams, arrives); !refusal.Partial || !request.Partial {
				return nil, nil, refusal
			}
			keyless = append(keyless, wanted.Stream)
			continue
		}
		p := e.Publication(id)
		if p == nil {
			notLive = append(notLive, wanted.Stream)
			continue
		}
		switch {
		case p.AwaitsPicture() && len(offered.Audio) == 0 && !request.Moved:
			keyless = append(keyless, wanted.Stream)
			continue
		case p.SoundOnly() && len(offered.Audio) == 0 && len(request.Streams) == 1 && !request.Moved: // a mover waits for the picture, as it would have
			return nil, nil, signal.Refuse(signal.BadOffer, "%s is sound alone, and the offer has no audio line", wanted.Stream)
		case p.SoundOnly() || i >= len(offered.Video):
			videoless++
			continue
		}
		decoder := sender.DecoderOf(offered, i)
		decoder.Layers = uint8(min(request.Terms.Layers, media.MaxLayers))
		if codecs := p.Codecs(); codecs != 0 && codecs&decoder.Codecs == 0 || p.Bars(decoder) {
			noCodec = signal.Refuse(signal.UnsupportedCodec, "%s is sent as %v, which the offer does not have (H264 with packetization-mode=0 does not count)", wanted.Stream, codecs)
			if codecs&decoder.Codecs != 0 {
				noCodec = signal.Refuse(signal.UnsupportedCodec, "the layers of %s that the token allows are sent as %v, which the offer does not have", wanted.Stream, codecs&^decoder.Codecs)
			}
			if undecodable = append(undecodable, wanted.Stream); !offered.TakesSome {
				return nil, nil, noCodec
			}
			continue
		}
		layers := p.LayersFor(decoder)
		if len(layers) == 0 {
			keyless = append(keyless, wanted.Stream) // its feed asks for one
			continue
		}
		if !cache.Startable(layers) && wanted.After == nil { // a mover waits for the next keyframe on any edge
			keyless = append(keyless, wanted.Stream)
			e.RequestKeyframe(id, layers[0]) // the last request may only have been lost
		}
	}
	// A newcomer who would see nothing may do better by HLS. A mover waits for the sender that it was watching.
	if hopeless := len(undecodable) + videoless; noCodec != nil && (hopeless == len(request.Streams) || !request.Moved && hopeless+len(notLive) == len(request.Streams)) {
		return nil, nil, noCodec
	}
	offered.NameUndecodable(undecodable)
	others := len(request.Streams) - len(undecodable)
	if len(notLive) == others {
		return nil, nil, signal.Refuse(signal.NotLive, "nobody is sending %s", strings.Join(notLive, ", "))
	}
	if len(notLive)+len(keyless) == others {
		return nil, nil, signal.Refuse(signal.Unavailable, "%s is live, but the edge has no keyframe to start it from until the sender makes the next", strings.Join(keyless, ", "))
	}
	return notLive, keyless, nil
}
