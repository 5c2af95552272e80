package sim

import (
	"net/netip"
	"time"

	"spillway.example/spillway/internal/client/dial"
)

func init() {
	schedules["migrate-from-a-new-address"] = schedule{migrateFromANewAddress, 8}
	schedules["migrate-back-from-a-new-address"] = schedule{migrateBackFromANewAddress, 6}
	schedules["a-new-address-bars-the-backups"] = schedule{aNewAddressBarsTheBackups, 3}
}

// reboundWire is a client's wire behind a NAT, which may give it another port.
type reboundWire struct{ dial.Wire }

// seatBehindANAT seats a stock client on the first edge. The function changes its port, and returns once it plays again.
func (w *world) seatBehindANAT() (crowd audience, rebind func()) {
	crowd = w.arrive(1, 0)
	v, wire := crowd[0], new(reboundWire)
	v.stock, v.query = true, "?edge="+w.edges[0].name
	v.wire = func(open func(dial.Receiver) dial.Wire, receiver dial.Receiver) dial.Wire {
		wire.Wire, rebind = open(receiver), func() {
			wire.Close()
			w.mediaCutAt[v.machine.Addr()] = now() // what goes to the old port is lost
			wire.Wire = open(receiver)
			time.Sleep(bystanderGap)
			w.await(crowd, resumeWithin, "its edge has not followed it")
		}
		return wire
	}
	time.Sleep(between(w, 4*time.Second, 15*time.Second))
	return crowd, rebind
}

// migrateFromANewAddress takes an edge away after it has followed its viewer to an address from which no backup was checked.
func migrateFromANewAddress(w *world) {
	w.startMigrating(3)
	crowd, rebind := w.seatBehindANAT()
	rebind()
	time.Sleep(between(w, 500*time.Millisecond, oneOf(w, time.Second, 15*time.Second)))
	began := now()
	oneOf(w, w.kill, w.drain)(w.edges[0])
	time.Sleep(2 * resumeWithin)
	w.expectGaps(crowd, began, videoGap, audioGap)
}

// migrateBackFromANewAddress has the address change before the first edge's crash, or while it is away. It must stand by as soon as it is back.
func migrateBackFromANewAddress(w *world) {
	w.startMigrating(2, w.withSpares)
	crowd, rebind := w.seatBehindANAT()
	before := oneOf(w, true, false)
	if before {
		rebind()
		time.Sleep(time.Second)
	}
	restart := w.kill(w.edges[0])
	if time.Sleep(8 * time.Second); !before {
		rebind()
	}
	restart()
	time.Sleep(4 * time.Second)
	began := now()
	w.kill(w.edges[1])
	time.Sleep(resumeWithin)
	w.expectGaps(crowd, began, videoGap, audioGap)
}

// aNewAddressBarsTheBackups has the NAT let only the owner through to the new port. The session must soon stop counting as covered.
func aNewAddressBarsTheBackups(w *world) {
	w.startMigrating(3)
	crowd, rebind := w.seatBehindANAT()
	w.network.Dropped = func(from, to netip.AddrPort) bool {
		return to.Addr() == crowd[0].machine.Addr() && from.Addr() != w.edges[0].addr
	}
	rebind()
	time.Sleep(7 * time.Second)
	if w.totals().Covered != 0 {
		w.failf("a session that no backup reaches counts as covered")
	}
}
