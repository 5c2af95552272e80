package hls

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"spillway.example/spillway/internal/base/structmap"
	"spillway.example/spillway/internal/media"
)

// maxLineages bounds a rendition's lineages. Each start or loss of a packager adds one.
const maxLineages = 64

// Lineage is one history of a rendition's senders. Its id is in the address of a media playlist, so a player keeps it until it reads the index again.
//
// All playlists of a lineage agree, whichever packagers serve them. Within a publication that needs no messages. Across a change of
// publication it does, since the sides of a split may have different senders. So a packager lists a new publication in a lineage only
// once every other holder has said that it has gone on to the same one.
type Lineage struct {
	// Holders are the other packagers that may serve it. A packager becomes one only by hearing that a holder has listed it here.
	Holders []string
	// From is the lowest media sequence number that this packager may list.
	From int64
	// Pending says that some holder has yet to confirm the latest change of publication. The lineage is not served meanwhile.
	Pending bool
}

// Change describes how a rendition came to its current publication at one packager.
type Change struct {
	Publication media.PublicationName
	OldEnd      media.Position // of the last sample of the publication before; zero if the packager had none
	First       int64          // the number of its first segment
}

// overrules reports whether a packager's listing of a change prevails over another's. The one that had more of the old
// publication prevails, since its players may have seen all of that.
func (c Change) overrules(other Change) bool {
	return cmp.Or(cmp.Compare(c.OldEnd, other.OldEnd), cmp.Compare(c.First, other.First)) > 0
}

// History is what a packager tells the others of one rendition.
type History struct {
	Change   Change
	Lineages structmap.Map[Lineage]
}

// lineages is one rendition's History, and the rules by which it changes.
type lineages struct {
	History
	peers map[string]History // the latest from each packager that has the same publication
	// afterEnd says that the publication before had ended at its origin. No packager then has any of it beyond the start of this one.
	afterEnd bool
}

func (l *lineages) snapshot() History { return History{l.Change, maps.Clone(l.Lineages)} }

// begin notes the first segment of a publication. The lineages end unless its number and position are above all earlier ones.
func (l *lineages) begin(change Change, rises, afterEnd bool) {
	l.Change, l.peers, l.afterEnd = change, map[string]History{}, afterEnd
	if !rises {
		l.Lineages = map[string]Lineage{}
	}
	for id, lineage := range l.Lineages {
		if lineage.Pending {
			delete(l.Lineages, id)
			continue
		}
		lineage.Pending = len(lineage.Holders) > 0
		l.Lineages[id] = lineage
	}
	if len(l.Lineages) == 0 {
		l.start(change.First)
	}
}

// start adds a lineage that only this packager holds. Ids sort by the segment number at which they began.
func (l *lineages) start(number int64) {
	if len(l.Lineages) >= maxLineages {
		delete(l.Lineages, l.oldest(func(Lineage) bool { return true }))
	}
	l.Lineages[fmt.Sprintf("%09x%012x", number, rand.Uint64()>>16)] = Lineage{}
}

// oldest returns the id of the oldest lineage that meets a condition, or an empty string.
func (l *lineages) oldest(meets func(Lineage) bool) (oldest string) {
	for id, lineage := range l.Lineages {
		if (oldest == "" || id < oldest) && meets(lineage) {
			oldest = id
		}
	}
	return oldest
}

// hear takes another packager's History, and reports whether that has settled a pending lineage.
func (l *lineages) hear(self, peer string, theirs History) (settled bool) {
	if l.peers == nil || theirs.Change.Publication != l.Change.Publication {
		return false
	}
	l.peers[peer] = theirs
	for id, offered := range theirs.Lineages {
		if _, held := l.Lineages[id]; !held && !offered.Pending && slices.Contains(offered.Holders, self) && len(l.Lineages) < maxLineages {
			l.Lineages[id] = Lineage{Holders: others(self, offered.Holders), From: max(offered.From, theirs.Change.First, l.Change.First)}
		}
	}
	for id, lineage := range l.Lineages {
		if lineage.Pending {
			settled = l.settle(self, id) || settled
		} else if !slices.Contains(lineage.Holders, peer) {
			lineage.Holders = others(self, lineage.Holders, []string{peer})
			l.Lineages[id] = lineage
		}
	}
	return settled
}

// settle confirms or ends a pending lineage if the holders' histories allow, and reports whether it has.
func (l *lineages) settle(self, id string) bool {
	lineage := l.Lineages[id]
	for peer, theirs := range l.peers { // a holder may have let in packagers that this one has never heard from
		if held, holds := theirs.Lineages[id]; holds {
			lineage.Holders = others(self, lineage.Holders, held.Holders, []string{peer})
		}
	}
	lineage.Pending = false
	for _, holder := range lineage.Holders {
		theirs, heard := l.peers[holder]
		switch _, holds := theirs.Lineages[id]; {
		case !heard:
			lineage.Pending = true
		case !holds && !l.afterEnd: // it was restarted, or came by way of another publication, so nobody knows what its players have seen
			delete(l.Lineages, id)
			return true
		case !holds || theirs.Change.overrules(l.Change):
			lineage.From = max(lineage.From, theirs.Change.First, l.Change.First)
		}
	}
	l.Lineages[id] = lineage
	return !lineage.Pending
}

// release removes a holder that serves no more. It stays in a pending lineage, since it may have listed more of the old publication.
func (l *lineages) release(holder string) {
	for id, lineage := range l.Lineages {
		if !lineage.Pending && slices.Contains(lineage.Holders, holder) {
			lineage.Holders = others(holder, lineage.Holders)
			l.Lineages[id] = lineage
		}
	}
}

// others returns a new, sorted list of all the names but one.
func others(without string, lists ...[]string) []string {
	names := slices.DeleteFunc(slices.Concat(lists...), func(name string) bool { return name == without })
	slices.Sort(names)
	return slices.Compact(names)
}
