//go:build standin

package xdp

import (
	"time"
	"unsafe"

	"github.com/vishvananda/netlink"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/xdp/standin"
)

// openRings takes queues of the lab's stand-in card, in place of the kernel's sockets. All else is as in a release.
func (c *Card) openRings(_ *netlink.LinkAttrs, shards int) (rings []*Ring, err error) {
	for range shards {
		q, err := standin.Claim()
		if err != nil {
			return nil, err
		}
		rings = append(rings, &Ring{
			driver: &emulatedDriver{queue: q},
			pool:   newPool(q.Frames[:], circle[uint64]{producer: &q.Completed.Uint32, consumer: &q.Reaped.Uint32, slots: &q.Completions}),
			tx:     circle[descriptor]{producer: &q.Published.Uint32, consumer: &q.Taken.Uint32, slots: (*[slots]descriptor)(unsafe.Pointer(&q.Descriptors))},
		})
	}
	c.zeroCopy = true
	return rings, nil
}

type emulatedDriver struct {
	queue *standin.Queue
	paid  uint32
}

func (d *emulatedDriver) wake() (dropped int) {
	published := d.queue.Published.Load()
	for until := mono.Now().Add(time.Duration(published-d.paid) * standin.DriverCost); mono.Now() < until; {
	}
	d.paid = published
	return 0
}

func (*emulatedDriver) pause() { pause() }
