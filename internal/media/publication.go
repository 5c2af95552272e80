package media

import "time"

// PublicationName identifies a publication to viewers, who get it as a CSRC and give it back when they move. A position means nothing
// outside its publication, since the sides of a split fleet place the same pictures differently.
// A name is odd, which tells it from the CSRC of a drain: that is a video timestamp, and those are even. Zero is no name.
type PublicationName uint32

// UnknownPublication stands for one that no edge has carried.
const UnknownPublication PublicationName = 2

// Valid reports whether a CSRC, or a number from a viewer, can be a name.
func (n PublicationName) Valid() bool { return n%2 == 1 }

// Publication is what an edge knows of the publication that a frame belongs to.
type Publication struct {
	Name PublicationName
	// Ordinal counts the stream's publications for as long as the fleet remembers the stream. It is the same at every edge.
	Ordinal int64
	// Concurrent says that its sender was connected beside that of the edge's previous publication. Otherwise it may be the same encoder, carrying on.
	Concurrent bool
	// Resumed says that it is a later session of the very sender of that previous publication, and so repeats none of its frames.
	Resumed bool
	// Lead is the most by which it places a picture later than that previous publication did.
	Lead Position
	// Lag is how long before its origin had the frame another sender's origin may have had the same picture. It includes the sender's trail.
	Lag time.Duration
	// Split says that the fleet may be cut in two, so that another publication may be on air elsewhere.
	Split bool
	// SavesRequests says that its origin asks for no keyframe before a failed edge's long term has ended at every backup.
	SavesRequests bool
}

// Sighting is the last frame that a viewer has played of one track. The zero Sighting says that the viewer has not told.
type Sighting struct {
	Name      PublicationName
	Timestamp uint32        // as the viewer got it, on the track's own clock
	Age       time.Duration // since it was played, at least, or StillPlaying
}

// StillPlaying is the age of a Sighting whose session may bring more frames, as a draining edge's does.
const StillPlaying time.Duration = -1
