package wire

import (
	"spillway.example/spillway/internal/control/framing"
	"spillway.example/spillway/internal/control/signal"
)

// codeTotal codes the sum of some edges' loads. A parent adds up its own, so fields that it does not know are not passed on.
func codeTotal(t *signal.Total, c *framing.Coder) {
	c.Text(&t.Zone)
	for _, field := range t.Counts() {
		framing.Number(c, field)
	}
}
