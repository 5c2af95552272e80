package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
	"spillway.example/spillway/scenarios"
)

const maxFileSize = 1 << 20

// Overrides replace what a file says. A nil field leaves it alone.
type Overrides struct {
	Viewers    *int           `help:"Scale the audience to this many viewers."`
	Duration   *time.Duration `help:"Run for this long."`
	Seed       *uint64        `help:"Draw arrivals, losses and random faults from this seed."`
	Offload    *bool          `help:"Whether viewers' sockets take segmented sends whole (UDP_GRO)." negatable:""`
	EdgeCores  *int           `help:"Pin each edge to this many cores of its own; 0 pins nothing."`
	EdgeShards *int           `help:"Give each edge this many shards and pin nothing, so that it shares all cores with the audience."`
	LinkMbit   *int           `help:"Shape the scenario's edge_link to this many Mbit/s."`
	Machines   string         `placeholder:"FILE" help:"Spread the scenario over this list of machines, which sets the size of its fleet."`
}

// Load reads a scenario from a file or, failing that, the built-in one of that name, such as
// "tidewater" or "faults/edge-kill". Its name is the file's unless it gives one.
func Load(path string, overrides Overrides) (*Scenario, error) {
	text, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if builtIn, missing := scenarios.Files.ReadFile(path + ".yaml"); missing == nil {
			text, err = builtIn, nil
		}
	}
	if err != nil {
		return nil, err
	}
	s, err := Parse(text, overrides)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.Name = cmp.Or(s.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return s, nil
}

// readFile reads no more than it takes to tell that a file is too large.
func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxFileSize+1))
}

// Parse reads a scenario, checks it, fills in its defaults and draws its random faults.
func Parse(text []byte, overrides Overrides) (*Scenario, error) {
	s := &Scenario{Seed: 1, Offload: true, Fleet: Fleet{Origins: 1, Edges: 1}, Thresholds: check.DefaultThresholds()}
	var root yaml.Node
	if err := decode(text, s, &root); err != nil {
		return nil, err
	}
	overrides.apply(s)
	s.fillDefaults()
	if overrides.Machines != "" {
		machines, err := loadMachines(overrides.Machines)
		if err != nil {
			return nil, err
		}
		s.spread(machines)
	}
	if err := s.validate(&root); err != nil {
		return nil, err
	}
	if s.Random != nil {
		s.Faults = append(s.Faults, s.drawFaults()...)
		slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	}
	if s.Machines != nil {
		if err := cmp.Or(s.settleTargets(), s.FitsMachines()); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (o Overrides) apply(s *Scenario) {
	s.Viewers = *cmp.Or(o.Viewers, &s.Viewers)
	s.Duration = *cmp.Or(o.Duration, &s.Duration)
	s.Seed = *cmp.Or(o.Seed, &s.Seed)
	s.Offload = *cmp.Or(o.Offload, &s.Offload)
	if o.LinkMbit != nil {
		s.Fleet.EdgeLink.Rate = link.Rate(*o.LinkMbit) * link.Mbit
	}
	if o.EdgeCores != nil || o.EdgeShards != nil { // either replaces both
		s.Fleet.EdgeCores, s.Fleet.EdgeShards = *cmp.Or(o.EdgeCores, new(0)), *cmp.Or(o.EdgeShards, new(0))
	}
}

func (s *Scenario) fillDefaults() {
	f, own := &s.Fleet, s.Fleet.OwnNames
	f.Origins, f.Relays, f.Edges = cmp.Or(len(own.Origins), f.Origins), cmp.Or(len(own.Relays), f.Relays), cmp.Or(len(own.Edges), f.Edges)
	if f.EdgeLink.Stated {
		f.EdgeRate = f.EdgeLink.Rate
	}
	if len(s.Senders) == 0 {
		s.Senders = senders.Tidewater()
	}
	if len(s.Groups) == 0 {
		s.Groups = tidewaterMix()
	}
	if len(s.Arrivals) == 0 {
		s.Arrivals = []Wave{{To: s.Duration / 4, Share: 1}}
	}
}

// decode reads the text twice: strictly into the value, and into a tree that remembers lines.
func decode(text []byte, value any, root *yaml.Node) error {
	if len(text) > maxFileSize {
		return errors.New("the file may not be over 1 MB")
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	err := decoder.Decode(value)
	if errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	}
	if err != nil {
		return explain(err, text)
	}
	var next any
	if err := decoder.Decode(&next); next != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return errors.New(`the file holds a second document after "---"; it may hold only one`)
	}
	return yaml.Unmarshal(text, root)
}

// plainWords turns the decoder's complaints, which speak of Go types, into the file's terms.
var plainWords = []struct {
	pattern *regexp.Regexp
	with    string
}{
	{regexp.MustCompile(`^yaml: (unmarshal errors:\n +)?`), ""},
	{regexp.MustCompile(`\n +`), "\n"},
	{regexp.MustCompile(`field (.+) not found in type \S+`), `unknown key "$1"`},
	{regexp.MustCompile("cannot unmarshal !!\\w+ `(.*)` into time.Duration"), `"$1" is not a time such as 500ms or 30s`},
	{regexp.MustCompile("cannot unmarshal !!str `([\\d.]+)` into (u?int|float)\\d*"), `"$1" is in quotes; a number takes none`},
	{regexp.MustCompile("cannot unmarshal !!\\w+ `(.*)` into u?int\\d*"), `"$1" is not a whole number such as 5000`},
	{regexp.MustCompile("cannot unmarshal !!\\w+ `(.*)` into float64"), `"$1" is not a number such as 2.5`},
	{regexp.MustCompile("cannot unmarshal !!\\w+ `(.*)` into bool"), `"$1" is not true or false`},
	{regexp.MustCompile(`cannot unmarshal .* into \[\]\S+`), "a list is expected here"},
	{regexp.MustCompile(`cannot unmarshal .* into (map|scenario\.|senders\.|audience\.|link\.)\S+`), "keys and values are expected here"},
	{regexp.MustCompile(`cannot unmarshal .* into \S+`), "a single value is expected here"},
}

// slips are what pasting and other editors do to a line, and what the decoder's own complaint does not name.
var slips = []struct {
	pattern *regexp.Regexp
	cause   string
}{
	{regexp.MustCompile(`^ *\t`), "is indented with a tab; YAML needs spaces"},
	{regexp.MustCompile(`^[^#]*\x{a0}`), "has a no-break space; YAML needs a plain one"},
	{regexp.MustCompile("^```"), "is a Markdown fence; remove it"},
}

func explain(err error, text []byte) error {
	if _, parsed := errors.AsType[*yaml.TypeError](err); !parsed {
		for i, line := range strings.Split(string(text), "\n") {
			for _, slip := range slips {
				if slip.pattern.MatchString(line) {
					return fmt.Errorf("line %d %s", i+1, slip.cause)
				}
			}
		}
	}
	message := err.Error()
	for _, words := range plainWords {
		message = words.pattern.ReplaceAllString(message, words.with)
	}
	return errors.New(message)
}

// UnmarshalYAML reads a number or a percentage.
func (s *Seats) UnmarshalYAML(node *yaml.Node) (err error) {
	if strings.HasSuffix(node.Value, "%") {
		return s.Share.UnmarshalYAML(node)
	}
	if s.Count, err = strconv.Atoi(node.Value); err != nil || s.Count < 0 {
		return atLine(node, fmt.Errorf("%q is not a number of seats, or a share of the viewers such as 25%%", node.Value))
	}
	return nil
}

// UnmarshalYAML reads a conduct's name.
func (c *Conduct) UnmarshalYAML(node *yaml.Node) error {
	return atLine(node, c.UnmarshalText([]byte(node.Value)))
}

// atLine names the node's line in err, if there is an error.
func atLine(node *yaml.Node, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w", node.Line, err)
}
