package sim

import (
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

// measured is about what work takes on one core of an AMD EPYC, with a join at 2 ms.
var measured = simnet.Costs{
	Send: 18 * time.Microsecond, Kilobyte: 700 * time.Nanosecond, Receive: 8 * time.Microsecond,
	Flight: 400 * time.Microsecond, Connect: 50 * time.Microsecond, TLS: 600 * time.Microsecond,
	Message: 100 * time.Microsecond, Grant: 600 * time.Microsecond,
}

// measuredInFull adds what pacts take, and a join at the 3.4 ms that an edge of a large fleet needs for one. Backups are a fifth of that.
var measuredInFull = func() simnet.Costs {
	c := measured
	c.Grant, c.Sessions = 1300*time.Microsecond, 80*time.Microsecond
	return c
}()

// measuredAtDoors has an offer take the 2 ms that it does at such a fleet's doors.
var measuredAtDoors = simnet.Costs{Connect: measured.Connect, TLS: measured.TLS, Message: 200 * time.Microsecond, Grant: 1150 * time.Microsecond}

// slower returns the costs of a core on which media and joins take so many times as long.
func slower(c simnet.Costs, media, joins time.Duration) simnet.Costs {
	return simnet.Costs{
		Send: c.Send * media, Kilobyte: c.Kilobyte * media, Receive: c.Receive * media,
		Flight: c.Flight * joins, Connect: c.Connect * joins, TLS: c.TLS * joins, Message: c.Message * joins, Grant: c.Grant * joins, Sessions: c.Sessions * joins,
	}
}
