package xdp

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Open takes a queue of a device for each of so many shards. If it has fewer, shards share them.
func Open(device string, shards int) (*Card, error) {
	c := &Card{name: device}
	if err := c.open(shards); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", device, err), c.Close())
	}
	return c, nil
}

func (c *Card) open(shards int) error {
	link, err := findDevice(c.name)
	if err != nil {
		return err
	}
	if c.rings, err = c.openRings(link, shards); err != nil {
		return err
	}
	w, err := watch(link.Index)
	if err != nil {
		return fmt.Errorf("following its routes: %w", err)
	}
	c.onClose(w.close)
	for _, r := range c.rings {
		router, err := newRouter(link.Index)
		if err != nil {
			return fmt.Errorf("asking for routes: %w", err)
		}
		c.onClose(router.close)
		r.flows = flows{latest: &w.latest, ask: router.ask, known: map[ends]flow{}}
	}
	return nil
}

func findDevice(name string) (*netlink.LinkAttrs, error) {
	links, err := netlink.LinkList()
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, err
	}
	var names []string
	for _, link := range links {
		switch found := link.Attrs(); {
		case found.Name != name:
			names = append(names, found.Name)
		case found.EncapType != "ether":
			return nil, errors.New("it is not an Ethernet device")
		case found.MasterIndex != 0:
			return nil, errors.New("it is part of a bond, bridge or VRF, so no route leaves by it")
		default:
			return found, nil
		}
	}
	return nil, fmt.Errorf("there is no such network device, only %q", names)
}

// pause sleeps for about as long as a fast card takes to send a few blocks.
func pause() { _ = unix.Nanosleep(&unix.Timespec{Nsec: 50_000}, nil) }
