package edge

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
)

// An edge's room is a load, and a viewer's price is the rate of its own lowest layers.

// average is the price of a viewer whose streams are not known. It stands for the mean of those who are seated.
var average overload.Rate

// leastPrice is below any viewer's.
var leastPrice = overload.Rate{Bits: 1}

// part is what a session takes of one stream.
type part struct {
	stream       media.StreamID
	video, audio bool
}

// priceOf returns zero for a stream that the edge does not have.
func (e *Edge) priceOf(wanted part) (price overload.Rate) {
	p := e.Live(wanted.stream)
	if p == nil {
		return price
	}
	if layers := p.Layers(); wanted.video && len(layers) > 0 {
		price = e.control.senders.Tariff.Track(layers[0], 0)
	}
	if wanted.audio {
		price = price.Plus(e.control.senders.Tariff.Track(p.Audio(), 0))
	}
	return e.control.senders.Tariff.Session(price)
}

// Needs returns the price of an offer, without parsing it.
func (e *Edge) Needs(request signal.WatchRequest) signal.Rate {
	return signal.Rate(e.priceOfOffer(request, nil))
}

// priceOfOffer leaves out the lines that are to be held.
func (e *Edge) priceOfOffer(request signal.WatchRequest, held []int) overload.Rate {
	video, audio := offer.CountLines(&request)
	return e.priceWith(request, video, audio, held)
}

// priceWith returns the price of a request whose offer has so many video and audio lines, without those that are held.
func (e *Edge) priceWith(request signal.WatchRequest, video, audio int, held []int) (price overload.Rate) {
	for i, wanted := range request.Streams {
		if id := (media.StreamID{Broadcast: request.Broadcast, Stream: wanted.Stream}); !slices.Contains(held, i) {
			price = price.Plus(e.priceOf(part{id, i < video, i < audio && !wanted.Muted}))
		}
	}
	return e.control.senders.Tariff.Session(price)
}

// Left returns the highest prices that the edge would admit now, or nil if only its seats limit it.
func (e *Edge) Left() *signal.Left {
	seated := e.roster.seated()
	newcomer, mover := e.control.decided().Left(false, seated), e.control.decided().Left(true, seated)
	if e.reserved() > 0 {
		unreserved := e.unreservedRoom().Left(seated)
		newcomer = overload.Rate{Bits: min(newcomer.Bits, unreserved.Bits), Packets: min(newcomer.Packets, unreserved.Packets)}
	}
	if math.IsInf(min(newcomer.Bits, newcomer.Packets, mover.Bits, mover.Packets), 1) {
		return nil
	}
	var left signal.Left
	if e.fullWith(seated, 0, false, leastPrice) == nil {
		left.Newcomer = signal.Rate(newcomer)
	}
	if e.fullWith(seated, 0, true, leastPrice) == nil {
		left.Mover = signal.Rate(mover)
	}
	return &left
}

// MayHaveRoom reports whether a stream of unknown rate is worth fetching for a viewer.
// It is if an average viewer fits, or if the room that is left is too much to let lie.
func (e *Edge) MayHaveRoom(moved bool) bool {
	const worthFilling = 0.02
	load := e.Load()
	load.Left = e.Left()
	return load.HasRoom(moved) || load.HasRoomFor(moved, signal.Rate(e.roster.seated().Lowest.Times(worthFilling)))
}

// tally is a sum of prices. It counts in thousandths, so that what is taken back leaves no remainder.
type tally struct{ bits, packets atomic.Int64 }

const tallyScale = 1000

// replace changes one of the prices in the sum.
func (t *tally) replace(old *overload.Rate, price overload.Rate) {
	if price == *old {
		return
	}
	t.bits.Add(int64(tallyScale*price.Bits) - int64(tallyScale*old.Bits))
	t.packets.Add(int64(tallyScale*price.Packets) - int64(tallyScale*old.Packets))
	*old = price
}

func (t *tally) sum() overload.Rate {
	return overload.Rate{Bits: float64(t.bits.Load()) / tallyScale, Packets: float64(t.packets.Load()) / tallyScale}
}

// charge is what one session adds to the roster's tallies.
type charge struct {
	mu               sync.Mutex
	taken, connected overload.Rate
}

// charge brings the tallies up to date with a viewer's seat and its price.
func (r *roster) charge(v *viewer) {
	c := &v.entry.charge
	c.mu.Lock()
	defer c.mu.Unlock()
	var taken, connected overload.Rate
	if v.seating.seated.Load() {
		taken = v.sender.Price()
	}
	if v.seating.confirmed.Load() {
		connected = taken
	}
	r.takenPrices.replace(&c.taken, taken)
	r.connectedPrices.replace(&c.connected, connected)
}

// seated returns the holders of all seats.
func (r *roster) seated() overload.Audience {
	return overload.Audience{Viewers: r.len(), Lowest: r.takenPrices.sum()}
}

// playing returns those of them who have connected.
func (r *roster) playing() overload.Audience {
	return overload.Audience{Viewers: r.connectedSeats(), Lowest: r.connectedPrices.sum()}
}
