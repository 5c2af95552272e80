package packager

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
)

// While a recorder is away, another packager may deny a recording only if it knows that the recorder lacks it.

const (
	// takeInventory asks another packager which broadcasts it has on its disk.
	takeInventory rpc.Method[struct{}, inventory] = "hls-inventory"

	inventoryEvery = 10 * time.Second
)

type inventory struct {
	Broadcasts []string
	RecordFor  time.Duration // as in the packager's Config
}

func (p *Packager) ownInventory(context.Context, struct{}) (inventory, error) {
	if p.archive == nil {
		return inventory{}, nil
	}
	broadcasts, err := fromDisk(p.archive, "inventory", p.recorder.Broadcasts)
	return inventory{broadcasts, p.config.RecordFor}, err
}

// followInventory keeps up with another packager's, until the context ends.
func (p *Packager) followInventory(ctx context.Context, alias string) {
	for ctx.Err() == nil {
		call, cancel := context.WithTimeout(ctx, measureWithin)
		theirs, err := takeInventory.Call(call, p.config.Calls, alias, struct{}{})
		if cancel(); err == nil {
			p.others.noteInventory(fleet.GivenName(alias), theirs)
		}
		select {
		case <-ctx.Done():
		case <-time.After(inventoryEvery):
		}
	}
}

// unknownRecorders names the other packagers that keep recordings, and have never said which.
func (p *Packager) unknownRecorders() (names []string) {
	for _, member := range slices.Concat(p.config.Packagers(), p.config.Missed()) {
		if member.Records && member.Name != p.config.Name && !p.others.hasInventoryOf(member.GivenName()) {
			names = append(names, member.Name)
		}
	}
	return names
}
