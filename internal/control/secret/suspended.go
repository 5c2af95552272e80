package secret

import "slices"

// admitsClients reports whether a key for the purpose lets in whoever shows something that it has signed.
func (p Purpose) admitsClients() bool {
	return slices.Contains([]Purpose{Tokens, WatchTokens, Tickets, Segments, SharedLists, Relays}, p)
}

// Names identify the secrets without giving them away, the signing one first.
func (r *Ring) Names() (names []string) {
	for _, keys := range *r.secrets.Load() {
		names = append(names, keys.name())
	}
	return names
}

// Suspend keeps some secrets, in place of any earlier ones, from admitting clients. It never applies to the signing one.
// They still verify other nodes, so that a node which suspends one wrongly can learn better.
func (r *Ring) Suspend(names []string) { r.suspended.Store(&names) }

// Suspended returns how many of the secrets admit no clients.
func (r *Ring) Suspended() int { return len(r.Keys(Calls)) - len(r.Keys(Tokens)) }

func (r *Ring) suspends(keys *derived, purpose Purpose) bool {
	names := r.suspended.Load()
	return names != nil && len(*names) > 0 && purpose.admitsClients() && slices.Contains(*names, keys.name())
}
