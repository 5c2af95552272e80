package scenario

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Choice is a way to pick a fault's nodes.
type Choice int

// The ways to pick nodes.
const (
	Nobody  Choice = iota
	Named          // edge-1, or edge-1, edge-4
	Busiest        // the busiest edge or relay; the active origin
	Some           // an edge; 3 edges; a third of the edges
	All            // all edges; all edges in west
	Parent         // the parent of edge-1: the one that feeds it
	Parents        // the parents of edge-1: that one and its standby
	Same           // the same: those of the fault before
)

// Target says in plain words which nodes a fault hits.
type Target struct {
	Choice  Choice
	Role    Role     // of the nodes hit, or for Parent and Parents of their child
	Nodes   []string // those named
	Count   int      // of Some: so many nodes,
	Divisor int      // or the tier divided by this, rounded up
	UpTo    bool     // of Some: fewer than Count will do, and a tenth of the tier, rounded up, is the most
	Zone    string   // of All, if it is not all zones
	text    string
}

var (
	namedTarget    = regexp.MustCompile(`^[\w.-]+(?:, *[\w.-]+)*$`)
	busiestTarget  = regexp.MustCompile(`^the (?:busiest (edge|relay)|active (origin))$`)
	countTarget    = regexp.MustCompile(`^(up to )?(an?|[1-9]\d{0,3}) (origin|relay|edge|door)s?$`)
	fractionTarget = regexp.MustCompile(`^(half|a third|a quarter|a tenth) of the (origin|relay|edge|door)s$`)
	allTarget      = regexp.MustCompile(`^all (origin|relay|edge|door|node)s(?: in (\S+))?$`)
	parentTarget   = regexp.MustCompile(`^the parent(s?) of ([\w.-]+)$`)

	divisors = map[string]int{"half": 2, "a third": 3, "a quarter": 4, "a tenth": 10}
)

// ParseTarget reads a target. Only the fleet can tell the role of nodes that are named.
func ParseTarget(text string) (Target, error) {
	t := Target{text: strings.Join(strings.Fields(text), " ")}
	var m []string
	matches := func(pattern *regexp.Regexp) bool {
		m = pattern.FindStringSubmatch(t.text)
		return m != nil
	}
	switch {
	case matches(namedTarget):
		t.Choice, t.Nodes = Named, strings.Split(strings.ReplaceAll(t.text, " ", ""), ",")
	case matches(busiestTarget):
		t.Choice, t.Role = Busiest, Role(m[1]+m[2])
	case matches(countTarget):
		count, _ := strconv.Atoi(m[2]) // "a" and "an" give zero
		t.Choice, t.Role, t.Count, t.UpTo = Some, Role(m[3]), max(1, count), m[1] != ""
	case matches(fractionTarget):
		t.Choice, t.Role, t.Divisor = Some, Role(m[2]), divisors[m[1]]
	case matches(allTarget):
		t.Choice, t.Role, t.Zone = All, Role(m[1]), m[2]
	case matches(parentTarget):
		t.Choice, t.Nodes = Parent, []string{m[2]}
		if m[1] != "" {
			t.Choice = Parents
		}
	case t.text == "the same":
		t.Choice = Same
	default:
		return t, fmt.Errorf(`%q is not a target such as "edge-1", "the busiest edge", "the active origin", `+
			`"a relay", "3 edges", "a third of the edges", "all origins", "the parent of edge-1" or "the same"`, text)
	}
	return t, nil
}

// UnmarshalYAML is ParseTarget with errors that name their line.
func (t *Target) UnmarshalYAML(node *yaml.Node) (err error) {
	*t, err = ParseTarget(node.Value)
	return atLine(node, err)
}

func (t Target) String() string { return t.text }

// Hits returns the role of the nodes that the target picks in the given fleet, and how many it picks.
func (t Target) Hits(f Fleet) (role Role, count int) {
	if len(t.Nodes) > 0 {
		t.Role = f.RoleOf(t.Nodes[0])
	}
	switch t.Choice {
	case Named, Same:
		return t.Role, max(len(t.Nodes), t.Count)
	case Busiest:
		return t.Role, 1
	case Some:
		if t.Divisor > 0 {
			return t.Role, (f.Size(t.Role) + t.Divisor - 1) / t.Divisor
		}
		if t.UpTo {
			return t.Role, min(t.Count, (f.Size(t.Role)+9)/10)
		}
		return t.Role, t.Count
	case All:
		return t.Role, len(t.Known(f))
	case Parent:
		return f.Above(t.Role), 1
	case Parents:
		return f.Above(t.Role), min(2, f.Size(f.Above(t.Role)))
	}
	return "", 0
}

// Known returns the nodes that the target picks, if that does not depend on how the run goes.
func (t Target) Known(f Fleet) []string {
	switch t.Choice {
	case Named:
		return t.Nodes
	case All:
		names := f.Names(t.Role)
		if t.Role == AnyRole {
			names = append(names, f.Names(Door)...)
		}
		return slices.DeleteFunc(names, func(node string) bool { return t.Zone != "" && f.Zone(node) != t.Zone })
	}
	return nil
}

// TargetDraws returns the random numbers with which a run picks among nodes.
func (s *Scenario) TargetDraws() *rand.Rand { return rand.New(rand.NewPCG(s.Seed, targetDraws)) }
