package replica

import "slices"

const (
	// A page fits in one call between nodes.
	pageRecords, pageBytes = 500, 700 << 10
	// parts is the number of pieces in which two Sets are compared.
	parts = 4096
)

// Cursor is how far a node has read another's changes. Their numbers hold only for one process.
type Cursor struct{ Process, After uint64 }

// Query asks for the next Page.
type Query struct {
	From   Cursor
	Digest uint64 // of the reader's Set
	// Parts are the digests of that Set's parts. They come only after a full page, which may be the first of a whole Set.
	Parts []uint64 `codec:",omitempty"`
}

// Page is the next of a Set's changes. One without entries is the last.
type Page[R any] struct {
	Entries []R `codec:",omitempty"`
	Next    Cursor
}

// Answer returns the next changes that a reader may lack, and whether the two Sets are the same.
// If they differ and there are no such changes, the reader has records that this Set lacks.
func (s *Set[R]) Answer(q Query) (page Page[R], same bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep()
	if page.Next = (Cursor{s.process, s.changes}); q.Digest == s.digest {
		return page, true
	}
	if q.From.Process != s.process {
		q.From.After = 0
	}
	bytes := 0
	for _, c := range s.after(q.From.After) {
		if c.gone || len(q.Parts) == parts && q.Parts[c.part] == s.parts[c.part] {
			continue
		}
		if bytes += c.bytes; len(page.Entries) == pageRecords || len(page.Entries) > 0 && bytes > pageBytes {
			page.Next.After = c.number - 1
			break
		}
		page.Entries = append(page.Entries, c.record)
	}
	return page, false
}

// Ask returns the Query for a node's next changes. The last Page is the one just read from it, or else zero.
func (s *Set[R]) Ask(node string, last Page[R]) Query {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep()
	q := Query{From: s.cursors[node], Digest: s.digest}
	if len(last.Entries) == pageRecords {
		q.Parts = slices.Clone(s.parts[:])
	}
	return q
}

// Take merges a node's Page, and returns as Merge does.
func (s *Set[R]) Take(node string, page Page[R]) (changed []R) {
	changed = s.Merge(page.Entries...)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.cursors) >= maxCursors {
		clear(s.cursors)
	}
	s.cursors[node] = page.Next
	return changed
}

// maxCursors bounds what is kept of nodes that have gone. A lost cursor costs only a comparison of digests.
const maxCursors = 4096
