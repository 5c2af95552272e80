package check

import (
	"cmp"
	"slices"

	"spillway.example/spillway/lab/record"
)

const (
	// release is how long the news of a viewer's leaving may take to free its seat.
	release = 250 * record.Millis(1)
	// hedge is the soonest that a client or a door repeats an offer elsewhere, which may take a second seat.
	hedge = 250 * record.Millis(1)
	// abandoned is how long an edge keeps the seat of a viewer that it no longer hears.
	abandoned = 7 * record.Second
)

// seating holds, for each edge, how many viewers sat there at some time in each second.
type seating map[string]record.Series

func seat(viewers []record.Viewer) seating {
	seats := seating{}
	for i := range viewers {
		eachStay(&viewers[i], func(s *record.Session, stay record.Span) {
			series := seats[s.Edge]
			for at := stay.From / record.Second * record.Second; at <= stay.To; at += record.Second {
				series.Add(at, 1)
			}
			seats[s.Edge] = series
		})
	}
	return seats
}

// mostSeated returns the most viewers that had a seat at one moment, on whichever edge.
func mostSeated(viewers []record.Viewer) int64 {
	var seated occupancy
	for i := range viewers {
		since := record.Never
		eachStay(&viewers[i], func(_ *record.Session, stay record.Span) { since = stay.From })
		if since != record.Never {
			seated.add(record.Span{From: since, To: viewers[i].To})
		}
	}
	seated.settle()
	return seated.peak(record.Span{From: longAgo, To: record.Never})
}

// eachStay visits the viewer's admitted sessions, the last first.
func eachStay(v *record.Viewer, visit func(*record.Session, record.Span)) {
	until := v.To
	for i := len(v.Sessions) - 1; i >= 0; i-- {
		if s := &v.Sessions[i]; s.Admitted != record.Never {
			visit(s, record.Span{From: s.Admitted, To: until})
			until = s.Admitted
		}
	}
}

// occupancy is the number of seats taken, after each change to it.
type occupancy []change

type change struct {
	at    record.Millis
	taken int64
}

// add notes a seat that was held for a span. Once all are noted, settle sums them up.
func (o *occupancy) add(held record.Span) {
	*o = append(*o, change{held.From, 1}, change{held.To + 1, -1})
}

func (o occupancy) settle() {
	slices.SortFunc(o, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.taken, b.taken)) })
	for i := 1; i < len(o); i++ {
		o[i].taken += o[i-1].taken
	}
}

// peak returns the most seats that were taken at one moment of a span.
func (o occupancy) peak(span record.Span) (most int64) {
	next, _ := slices.BinarySearchFunc(o, span.From+1, func(c change, at record.Millis) int { return cmp.Compare(c.at, at) })
	for i := max(next-1, 0); i < len(o) && o[i].at <= span.To; i++ {
		most = max(most, o[i].taken)
	}
	return most
}

// holdings are the seats that the viewers held, to the millisecond.
type holdings struct {
	byEdge map[string]occupancy
	// lingering is the same if every seat is held for release after its viewer has left.
	lingering map[string]occupancy
	// unseen is the most that they can have held besides, anywhere: by an offer
	// that was slow enough to be repeated, or at an edge that they had left for another.
	unseen occupancy
	// leaving is the seats whose viewers had left within release.
	leaving occupancy
	// asking is the viewers who were asking for a seat, or had been within newsDelay.
	asking occupancy
	// admissions is when each edge admitted a viewer, in order.
	admissions map[string][]record.Millis
}

func holdingsOf(r *record.Record) holdings {
	h := holdings{byEdge: map[string]occupancy{}, lingering: map[string]occupancy{}, admissions: map[string][]record.Millis{}}
	for _, node := range r.Nodes {
		if node.Role == "edge" {
			h.byEdge[node.Name] = nil
		}
	}
	for i := range r.Viewers {
		v := &r.Viewers[i]
		eachStay(v, func(s *record.Session, stay record.Span) {
			held := record.Span{From: max(s.Asked, s.Retried, stay.From-record.Second), To: stay.To}
			seats, lingering := h.byEdge[s.Edge], h.lingering[s.Edge]
			seats.add(held)
			lingering.add(held.Widen(0, release))
			h.byEdge[s.Edge], h.lingering[s.Edge] = seats, lingering
			h.admissions[s.Edge] = append(h.admissions[s.Edge], s.Admitted)
			h.leaving.add(record.Span{From: stay.To + 1, To: stay.To + release})
		})
		for j, s := range v.Sessions {
			h.asking.add(record.Span{From: s.Asked, To: min(s.Admitted, v.To) + newsDelay})
			if moved := j > 0 && s.Admitted != record.Never; moved || mayHoldAnother(s) {
				h.unseen.add(record.Span{From: max(s.Asked, s.Retried), To: min(s.Admitted, v.To) + abandoned})
			}
		}
	}
	for edge, seats := range h.byEdge {
		slices.Sort(h.admissions[edge])
		seats.settle()
		h.lingering[edge].settle()
	}
	h.unseen.settle()
	h.leaving.settle()
	h.asking.settle()
	return h
}

// mayHoldAnother reports whether a search's last offer was slow to be granted, or was never answered.
func mayHoldAnother(s record.Session) bool {
	asked := max(s.Asked, s.Retried)
	if s.Admitted != record.Never {
		return s.Admitted-asked >= hedge
	}
	return len(s.Refusals) == 0 || s.Refusals[len(s.Refusals)-1].To < asked
}

// admissionsOf returns the moments at which viewers were admitted, in order.
func admissionsOf(viewers []record.Viewer) (admissions []record.Millis) {
	for i := range viewers {
		eachStay(&viewers[i], func(s *record.Session, _ record.Span) { admissions = append(admissions, s.Admitted) })
	}
	slices.Sort(admissions)
	return admissions
}

func rushesOf(admissions []record.Millis) (rushes record.Series) {
	for first, at := range admissions {
		end, _ := slices.BinarySearch(admissions, at+record.Second)
		rushes.Raise(at, int64(end-first))
	}
	return rushes
}
