package wire

import (
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/framing"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// Scope says what a child wants of the streams that its reports do not name, in a fleet that is Selective.
type Scope uint8

// Each scope includes those before it.
const (
	Named     Scope = iota // nothing
	AllOffers              // their offers
	AllChunks              // their offers and chunks
)

// Demand is what a child subscribes to.
type Demand struct {
	Scope   Scope
	Wants   []media.StreamID // these and the next two travel as items
	Resumes []Resume
	// Patterns, as for path.Match, cover the broadcasts that are recorded at the child or below it.
	// It wants each of their streams from its start, and word of all publications that are past.
	Patterns []string
}

// Resume says from which chunk a child would need a publication that its parent does not carry yet.
type Resume struct {
	Publication PublicationID
	Next        repair.Seq
}

func (r *Resume) code(c *framing.Coder) {
	framing.Number(c, &r.Publication)
	framing.Number(c, &r.Next)
}

func (d *Demand) writeItems(w *framing.Writer) {
	framing.WriteItems(w, tagResume, d.Resumes, (*Resume).code)
	framing.WriteItems(w, tagWant, d.Wants, codeStream)
	framing.WriteItems(w, tagPattern, d.Patterns, codeText)
}

func (d *Demand) readItem(c *framing.Coder, tag byte) {
	switch tag {
	case tagResume:
		framing.ReadItem(c, &d.Resumes, (*Resume).code)
	case tagWant:
		framing.ReadItem(c, &d.Wants, codeStream)
	case tagPattern:
		framing.ReadItem(c, &d.Patterns, codeText)
	default:
		c.SkipItem()
	}
}

func (d *Demand) code(c *framing.Coder) {
	framing.Number(c, &d.Scope)
	d.Scope = min(d.Scope, AllChunks)
}

// Listing is a stream's entry in the directory of live streams.
type Listing struct {
	Stream   media.StreamID
	Ended    bool // the entry is to be removed
	Orphaned bool // there has lately been no word from its origin
	Awaited  bool // no publication is known, only a sender that waits to continue the stream
	Tracks
}

// Tracks says what kinds of media a publication has.
type Tracks struct {
	HasAudio  bool // audio has come up to its newest frame, and a still picture would not stop that
	NoVideo   bool // no video has come
	AudioOnly bool // its sender has offered no video
}

// Change is one entry of a relay's directory. Changes are numbered, and a stream's latest replaces its earlier ones.
type Change struct {
	Listing
	After, Number int64 // no change between these two matters any longer
}

func (l *Change) code(c *framing.Coder) {
	codeStream(&l.Stream, c)
	c.Flags(&l.Ended, &l.Orphaned, &l.HasAudio, &l.AudioOnly, &l.NoVideo, &l.Awaited)
	framing.Number(c, &l.After)
	framing.Number(c, &l.Number)
}

func codeAudience(a *affinity.Audience, c *framing.Coder) {
	codeStream(&a.Stream, c)
	framing.Number(c, &a.Size)
}

func codeText(text *string, c *framing.Coder) { c.Text(text) }

func codeStream(id *media.StreamID, c *framing.Coder) {
	c.Text(&id.Broadcast)
	c.Text(&id.Stream)
}
