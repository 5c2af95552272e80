package hostcheck

import "fmt"

// Card is the network card by which media leaves for clients.
type Card struct {
	Name string // empty if it is not known
	// Unsegmented says that it has no UDP segmentation offload. The kernel then cuts up each train itself, which more than doubles a viewer's cost.
	Unsegmented bool
}

// String describes it for the log.
func (c Card) String() string {
	switch {
	case c.Name == "":
		return "unknown"
	case c.Unsegmented:
		return c.Name + " without UDP segmentation"
	}
	return c.Name + " with UDP segmentation"
}

// Advice says what the card means for an edge that has so many seats by default.
func (c Card) Advice(seats int) []string {
	if !c.Unsegmented {
		return nil
	}
	return []string{fmt.Sprintf("the network card %s has no UDP segmentation offload, so a viewer costs over twice the processor time, and this edge has only %d seats: "+
		"try `ethtool -K %[1]s tx-udp-segmentation on`, or give --seats", c.Name, seats)}
}
