package hls

import (
	"errors"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

// ErrMissed is the reason for a run of lost frames.
var ErrMissed = errors.New("some did not reach the packager")

var errNoKeyframe = errors.New("they depend on a frame that was lost or could not be read")

// track is one rendition of a stream.
type track struct {
	rendition Rendition
	closed    func(*Segment)
	lost      func(why error)
	mayCut    func(media.Position) bool // as in cutter

	publication media.PublicationName // of its latest run
	ended       media.PublicationName // the latest that is known to have ended at its origin

	window  window
	cutter  *cutter        // nil between two runs
	quiet   *cutter        // of the silence between two runs of audio; otherwise nil
	newest  media.Position // of its latest sample
	quietTo media.Position // of the last sample of its latest silence
	runFrom media.Position // of its latest run's first sample
	keyAt   media.Position // of its latest keyframe
	// skippedTo is the position of the latest frame that it could not take, while it waits for a keyframe. Otherwise it is zero.
	skippedTo media.Position

	captions Captions
	init     *cmaf.Init // of its latest keyframe
	changes  int        // of that, within its publication

	lineages  lineages
	changedAt mono.Time // of the first tick after its publication began; zero until then
	number    int64     // of its latest segment
}

// add takes the next sample. The source goes into file names, and must stand for these very samples at any packager.
func (t *track) add(publication media.Publication, source string, sample cmaf.Sample, afterLoss bool) {
	if afterLoss {
		t.finish()
	}
	if t.publication != publication.Name {
		t.init, t.changes = nil, 0
	}
	if sample.Key() {
		if t.init != nil && t.init.Name != sample.Init.Name {
			t.changes++
		}
		t.init = sample.Init
	}
	switch {
	case t.cutter != nil:
		t.cutter.add(sample)
	case t.quiet != nil:
		t.run(publication, source, sample, t.endQuiet(publication, sample.Position))
		t.publication, t.cutter.afterPause = publication.Name, true
	case sample.Key():
		// Skipped frames have been counted, and so has what AAC lacks. A stream that was fetched again may overlap what it had.
		if t.publication == publication.Name && t.skippedTo == 0 && t.rendition != AAC && sample.Position > t.newest {
			t.lost(ErrMissed)
		}
		t.begin(publication, source, sample, afterLoss || t.skippedTo != 0)
		t.publication, t.skippedTo = publication.Name, 0
	default:
		t.skip(sample.Position, false)
		t.lost(errNoKeyframe)
		return
	}
	if t.newest = sample.Position; sample.Key() {
		t.keyAt = sample.Position
	}
}

// skip ends the run at a frame that cannot be used. The next run begins at a keyframe.
func (t *track) skip(position media.Position, key bool) {
	t.finish()
	if t.skippedTo = position; key {
		t.keyAt = position
	}
}

func (t *track) begin(publication media.Publication, source string, first cmaf.Sample, afterLoss bool) {
	// Other packagers have the frames that this one has lost. A playlist with a gap would contradict theirs, and a shorter one does not.
	if len(t.window) > 0 && t.window.last().Publication == publication.Name {
		t.window, afterLoss = nil, true
	}
	t.runFrom = first.Position
	t.run(publication, source, first, afterLoss)
}

// run begins to cut at a sample.
func (t *track) run(publication media.Publication, source string, first cmaf.Sample, afterLoss bool) {
	previous := max(t.newest, t.quietTo)
	t.cutter = &cutter{
		rendition: t.rendition, publication: publication, prefix: t.rendition.String() + "-" + source,
		opened: func(segment *Segment) { t.open(segment, previous) }, closed: t.closed, mayCut: t.mayCut,
	}
	t.cutter.begin(first, afterLoss)
}

// open lists a segment that has just begun. The sample before its run lay at the given position.
func (t *track) open(segment *Segment, previous media.Position) {
	if segment.Publication != t.lineages.Change.Publication {
		rises := t.number != 0 && segment.number > t.number && segment.Start > previous
		t.lineages.begin(Change{segment.Publication, previous, segment.number}, rises, t.ended == t.lineages.Change.Publication)
		t.changedAt = 0
	}
	t.number = segment.number
	t.window.add(segment, previous)
}

// finish closes the open segment, since no sample will follow the latest directly.
func (t *track) finish() {
	if t.cutter != nil {
		t.cutter.finish()
		t.cutter = nil
	}
	if t.quiet != nil {
		t.quiet.finish()
		t.quietTo, t.quiet = t.quiet.held.Position, nil
	}
}

// isChanging reports whether its sender changes its initialisation section as a browser does, or has done so within the playlist.
func (t *track) isChanging() bool {
	return t.changes > 1 || t.changes == 1 && slices.ContainsFunc(t.window.listed(), func(s *Segment) bool { return s.Publication == t.publication && s.Init.Name != t.init.Name })
}
