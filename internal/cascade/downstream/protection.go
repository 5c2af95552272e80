package downstream

import (
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/parity"
	"spillway.example/spillway/internal/cascade/wire"
)

// losslessChunks is how many chunks in a row a long link must deliver before it goes without parity.
// A new link has parity, because its first chunks are the backlog of a failover, which has no time for repairs.
const losslessChunks = 20_000

// maxBundledLoss is the share of its chunks that a link may lose and still have them bundled, which doubles the losses.
const maxBundledLoss = 0.01

// protection is the forward error correction of one child's link.
type protection struct {
	encoder        *parity.Encoder // nil until it is first needed
	on             bool
	lossy          bool  // as the network was last told
	lost           int64 // by the latest report
	receivedAtLoss int64 // the chunks that had come when that last rose
}

// reviewProtection decides from a child's report whether its chunks get parity, and whether they may share datagrams.
func (d *Children) reviewProtection(c *child, report *wire.Report) {
	p := &c.protection
	if report.Lost > p.lost {
		p.receivedAtLoss = report.Received
	}
	// The least round trip is the path's own. Parity would only add to a queue.
	far := min(c.flow.leastRTT, report.RTT) >= hop.FarRTT
	p.lost, p.on = report.Lost, far && report.Received-p.receivedAtLoss < losslessChunks
	if lossy := p.on || c.flow.loss > maxBundledLoss; lossy != p.lossy {
		p.lossy = lossy
		d.port.SetLossy(c.link, lossy)
	}
	if p.on && p.encoder == nil {
		p.encoder = parity.NewEncoder(func(message []byte) { d.port.Send(c.link, message) })
	}
}

// sendChunks sends a child new chunks or repairs.
func (d *Children) sendChunks(c *child, chunks [][]byte) {
	if c.flow.sent += int64(len(chunks)); !c.protection.on {
		d.port.Push(c.link, chunks)
		return
	}
	for _, chunk := range chunks {
		c.protection.encoder.Send(chunk)
	}
}

// endBlock is called before each beat, which bounds how long a lost chunk waits for its parity.
func (p *protection) endBlock() {
	if p.encoder != nil {
		p.encoder.EndBlock()
	}
}
