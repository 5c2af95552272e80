package feed

import (
	"maps"
	"path"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Patterns is a standing subscription to the broadcasts that recorders keep, as in wire.Demand. Its zero value is empty.
type Patterns struct{ namedAt map[string]mono.Time }

// Renew adds some patterns, or keeps them for longer.
func (p *Patterns) Renew(now mono.Time, patterns []string) {
	for _, pattern := range patterns {
		if p.namedAt == nil {
			p.namedAt = map[string]mono.Time{}
		}
		p.namedAt[pattern] = now
	}
}

// Expire drops those that were last named before a time.
func (p *Patterns) Expire(before mono.Time) {
	maps.DeleteFunc(p.namedAt, func(_ string, at mono.Time) bool { return at < before })
}

// Empty reports whether there is none.
func (p *Patterns) Empty() bool { return len(p.namedAt) == 0 }

// Match reports whether any of them covers a stream.
func (p *Patterns) Match(stream media.StreamID) bool {
	for pattern := range p.namedAt {
		if matches, _ := path.Match(pattern, stream.Broadcast); matches { // one that is malformed covers nothing
			return true
		}
	}
	return false
}

func (p *Patterns) list() []string { return slices.Sorted(maps.Keys(p.namedAt)) }
