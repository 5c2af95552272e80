package hls

import (
	"fmt"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

// cutter turns an unbroken run of one rendition's samples, all of one publication, into segments and parts.
//
// A slot's segment begins at the slot's first keyframe. If the slot has none, it begins at the slot's last sample; and after an
// empty slot, at the first. Its number is the slot's plus the publication's ordinal, so two publications that meet in one slot both get one.
type cutter struct {
	rendition   Rendition
	publication media.Publication
	prefix      string // of its file names
	opened      func(*Segment)
	closed      func(*Segment)
	mayCut      func(media.Position) bool // if it is set, a keyframe begins a segment only where this allows
	afterPause  bool                      // as in Segment, for its first

	held     cmaf.Sample   // the newest sample, which waits because the next one gives its duration
	init     *cmaf.Init    // of the latest keyframe
	slot     int64         // the latest one whose segment has begun
	segment  *Segment      // nil until the run's first sample has its duration
	listed   bool          // whether live playlists have that segment
	samples  int           // in that segment
	pending  []cmaf.Sample // of the open part
	overlong bool          // that part's last sample takes it over the target
	lengths  partLengths   // of the segment's parts
}

// begin takes the run's first sample, a keyframe. If the publication had samples before it, then one of those may have begun this slot's segment.
func (c *cutter) begin(first cmaf.Sample, afterLoss bool) {
	c.held, c.slot = first, slotOf(first.Position)
	if !afterLoss {
		c.slot--
	}
}

func (c *cutter) add(next cmaf.Sample) {
	sample := c.held
	c.held = next
	c.cutBefore(sample, slotOf(next.Position) > slotOf(sample.Position))
	if len(c.pending) > 0 && next.Position-c.pending[0].Position > partTarget {
		if c.overlong = !c.pending[0].Key() && !c.lengths.mayEndAt(sample.Position-c.pending[0].Position); !c.overlong {
			c.closePart(sample.Position, false, false)
		}
	}
	c.pending, c.samples = append(c.pending, sample), c.samples+1
	if next.Position-c.pending[0].Position >= minPartLength {
		c.closePart(next.Position, false, false)
	}
}

// finish ends the run. Another packager may have had more of it, so the names of the last part and segment say how many samples they hold.
func (c *cutter) finish() {
	c.cutBefore(c.held, false)
	c.pending, c.samples = append(c.pending, c.held), c.samples+1
	c.closeSegment(c.held.End(), true)
}

// cutBefore begins a new segment if the sample is the first of one.
func (c *cutter) cutBefore(sample cmaf.Sample, lastOfSlot bool) {
	if sample.Key() {
		c.init = sample.Init
	}
	slot, key := slotOf(sample.Position), sample.Key() && (c.mayCut == nil || c.segment == nil || c.mayCut(sample.Position))
	if afterEmptySlot := slot > c.slot+1; slot > c.slot && (key || lastOfSlot || afterEmptySlot) {
		c.closeSegment(sample.Position, false)
		c.openSegment(sample, slot, true)
	} else if c.segment == nil { // other packagers may have begun this slot's segment earlier, so its rest is only recorded
		c.openSegment(sample, slot, false)
	}
}

func (c *cutter) openSegment(first cmaf.Sample, slot int64, listed bool) {
	c.slot, c.samples, c.listed, c.lengths = slot, 0, listed, partLengths{}
	number := c.slot + c.publication.Ordinal
	c.segment = &Segment{
		Rendition: c.rendition, Publication: c.publication.Name, Name: fmt.Sprintf("%s-%d.m4s", c.prefix, number),
		Start: first.Position, End: first.Position, Independent: first.Key(), Init: c.init, AfterPause: c.afterPause && c.segment == nil, ordinal: c.publication.Ordinal, number: number,
	}
	if listed {
		c.opened(c.segment)
	}
}

// nextPartName returns the name of the part that will be closed next, unless the run ends first.
func (c *cutter) nextPartName() string {
	first := c.held
	if len(c.pending) > 0 {
		first = c.pending[0]
	}
	return fmt.Sprintf(partPrefix+"%s-%d.m4s", c.prefix, first.Position)
}

func (c *cutter) closePart(end media.Position, last, cutShort bool) {
	if len(c.pending) == 0 {
		return
	}
	first, name := c.pending[0], c.nextPartName()
	if cutShort || c.overlong { // release 0.7.1 ends an overlong part sooner, and no name may stand for two files
		name = fmt.Sprintf(partPrefix+"%s-%d-first%d.m4s", c.prefix, first.Position, len(c.pending))
	}
	for _, sample := range c.pending {
		c.segment.Frames = append(c.segment.Frames, Frame{sample.Position, sample.Key()})
	}
	c.segment.parts = append(c.segment.parts, part{name, c.lengths.state(end-first.Position, last || first.Key()), first.Key(), c.segment.Init.Fragment(c.pending, end)})
	c.segment.End, c.segment.Idle, c.pending, c.overlong = end, max(end-c.pending[len(c.pending)-1].End(), 0), nil, false
}

func (c *cutter) closeSegment(end media.Position, cutShort bool) {
	segment := c.segment
	if segment == nil {
		return
	}
	c.closePart(end, true, cutShort)
	if segment.cutShort = cutShort; !c.listed {
		segment.Name = fmt.Sprintf("%s-at%d-first%d.m4s", c.prefix, segment.Start, c.samples)
	} else if cutShort {
		segment.Name = fmt.Sprintf("%s-%d-first%d.m4s", c.prefix, segment.number, c.samples)
	}
	size := 0
	for _, part := range segment.parts {
		size += len(part.data)
	}
	// A request may still be writing a playlist from the old list of parts.
	segment.Data, segment.parts = make([]byte, 0, size), slices.Clone(segment.parts)
	for i, part := range segment.parts { // the parts then share the segment's memory
		segment.Data = append(segment.Data, part.data...)
		segment.parts[i].data = segment.Data[len(segment.Data)-len(part.data):]
	}
	c.closed(segment)
}
