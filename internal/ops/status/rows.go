package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"spillway.example/spillway/internal/control/signal"
)

// A table of up to mostRows is printed whole. Of a longer one, the shownRows that most need attention are.
const mostRows, shownRows = 60, 20

// Rows chooses the nodes and streams that a table lists. Its tags are for the kong flag parser.
type Rows struct {
	Find string `placeholder:"TEXT" help:"List only the nodes and streams whose rows contain this text."`
	All  bool   `help:"List every node and stream, however many there are."`
}

// row is a node, a sender or a feed.
type row interface {
	writeRow(io.Writer)
	// urgency is higher for one that an operator needs to see sooner.
	urgency() float64
}

func (n Node) urgency() float64 {
	switch {
	case n.State == Stopped:
		return -1
	case n.State == Draining:
		return 2
	case n.State != Ready:
		return 3
	}
	return float64(n.Viewers) / float64(max(n.InService(), 1))
}

func (s Sender) urgency() float64 {
	switch {
	case s.State == signal.Stalled:
		return 2
	case len(s.Warnings) > 0:
		return 1
	}
	return 0
}

func writeRows[T row](w io.Writer, all []T, wanted Rows, heading, plural string) {
	found := slices.DeleteFunc(slices.Clone(all), func(r T) bool {
		var text strings.Builder
		r.writeRow(&text)
		return !strings.Contains(strings.ToLower(text.String()), strings.ToLower(wanted.Find))
	})
	if len(found) == 0 {
		if wanted.Find != "" {
			fmt.Fprintf(w, "\nNo %s match %q.\n", plural, wanted.Find)
		}
		return
	}
	shown := found
	if len(found) > mostRows && !wanted.All {
		slices.SortStableFunc(found, func(a, b T) int { return cmp.Compare(b.urgency(), a.urgency()) })
		shown = found[:shownRows]
	}
	fmt.Fprintln(w, "\n"+heading)
	for _, r := range shown {
		r.writeRow(w)
	}
	if len(shown) < len(found) {
		fmt.Fprintf(w, "These are the %d of %d %s that most need attention; --find or --all lists others.\n", len(shown), len(found), plural)
	}
}

// writeOverview counts the nodes and the senders by state, if they are too many to list.
func (f Fleet) writeOverview(w io.Writer) {
	if len(f.Senders) > mostRows {
		fmt.Fprintf(w, "Senders:\t%s\n", countBy(f.Senders, func(s Sender) string { return string(s.State) }))
	}
	if len(f.Nodes) <= mostRows {
		return
	}
	fmt.Fprintln(w, "\nROLE\tZONE\tVIEWERS\tNODES")
	for _, group := range groupBy(f.Nodes, func(n Node) string { return strings.Join(n.Roles, ",") + "\t" + cmp.Or(n.Zone, "-") }) {
		viewers := 0
		for _, node := range group.items {
			viewers += node.Viewers
		}
		fmt.Fprintf(w, "%s\t%d\t%s\n", group.key, viewers, countBy(group.items, func(n Node) string { return string(n.State) }))
	}
}

type group[T any] struct {
	key   string
	items []T
}

// groupBy returns the groups in the order of their first items.
func groupBy[T any](items []T, keyOf func(T) string) (groups []*group[T]) {
	byKey := map[string]*group[T]{}
	for _, item := range items {
		key := keyOf(item)
		if byKey[key] == nil {
			byKey[key] = &group[T]{key: key}
			groups = append(groups, byKey[key])
		}
		byKey[key].items = append(byKey[key].items, item)
	}
	return groups
}

func countBy[T any](items []T, keyOf func(T) string) string {
	var counts []string
	for _, group := range groupBy(items, keyOf) {
		counts = append(counts, fmt.Sprintf("%d %s", len(group.items), group.key))
	}
	return list(counts)
}
