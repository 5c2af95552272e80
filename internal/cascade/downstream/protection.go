package downstream

import (
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/parity"
	"spillway.example/spillway/internal/cascade/wire"
)

// losslessChunks is how many chunks in a row a long link must deliver before it goes without parity.
// A new link has parity, because its first chunks are the backlog of a failover, which has no time for repairs.
const losslessChunks = 20_000

// protection is the forward error correction of one child's link.
type protection struct {
	encoder        *parity.Encoder // nil until it is first needed
	on             bool
	lost           int64 // by the latest report
	receivedAtLoss int64 // the chunks that had come when that last rose
}

// reviewProtection decides from a child's report whether its chunks get parity.
func (d *Children) reviewProtection(c *child, report *wire.Report) {
	p := &c.protection
	if report.Lost > p.lost {
		p.receivedAtLoss = report.Received
	}
	// The least round trip is the path's own. Parity would only add to a queue.
	far := min(c.flow.leastRTT, report.RTT) >= hop.FarRTT
	p.lost, p.on = report.Lost, far && report.Received-p.receivedAtLoss < losslessChunks
	if p.on && p.encoder == nil {
		p.encoder = parity.NewEncoder(func(message []byte) { d.port.Send(c.link, message) })
	}
}

// sendChunk sends a child a new chunk or a repair.
func (d *Children) sendChunk(c *child, chunk *wire.Chunk) {
	if c.protection.on {
		c.protection.encoder.Send(chunk.Encoded())
	} else {
		d.port.Send(c.link, chunk.Encoded())
	}
}

// endBlock is called before each beat, which bounds how long a lost chunk waits for its parity.
func (p *protection) endBlock() {
	if p.encoder != nil {
		p.encoder.EndBlock()
	}
}
