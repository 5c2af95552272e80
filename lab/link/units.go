package link

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Rate is a speed in bits per second, written like 600kbit or 3.5Mbit.
type Rate int64

// The units of a Rate.
const (
	Kbit Rate = 1e3
	Mbit Rate = 1e6
	Gbit Rate = 1e9
)

// maxRate keeps every product of a rate and a packet size inside an int64.
const maxRate = 1000 * Gbit

var rateUnits = []struct {
	name string
	size Rate
}{{"Gbit", Gbit}, {"Mbit", Mbit}, {"kbit", Kbit}, {"bit", 1}}

func (r Rate) String() string {
	for _, unit := range rateUnits {
		if r >= unit.size {
			return strconv.FormatFloat(float64(r)/float64(unit.size), 'f', -1, 64) + unit.name
		}
	}
	return "0"
}

// MarshalText writes the rate with its unit.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a rate. Only zero may go without a unit.
func (r *Rate) UnmarshalText(text []byte) error {
	written := strings.TrimSuffix(strings.ToLower(string(text)), "/s")
	for _, unit := range rateUnits {
		if value, ok := parseAmount(written, strings.ToLower(unit.name), float64(maxRate/unit.size)); ok {
			*r = Rate(math.Round(value * float64(unit.size)))
			return nil
		}
	}
	return fmt.Errorf("%q is not a rate such as 600kbit or 3.5Mbit", text)
}

// UnmarshalYAML is UnmarshalText with errors that name their line.
func (r *Rate) UnmarshalYAML(node *yaml.Node) error { return fromYAML(node, r.UnmarshalText) }

// Share is a fraction between 0 and 1, written like 0.2%.
type Share float64

func (s Share) String() string { return strconv.FormatFloat(float64(s)*100, 'f', -1, 32) + "%" }

// MarshalText writes the share as a percentage.
func (s Share) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads a percentage. Only zero may go without the sign.
func (s *Share) UnmarshalText(text []byte) error {
	value, ok := parseAmount(string(text), "%", 100)
	if !ok {
		return fmt.Errorf("%q is not a percentage from 0%% to 100%%", text)
	}
	*s = Share(value / 100)
	return nil
}

// UnmarshalYAML is UnmarshalText with errors that name their line.
func (s *Share) UnmarshalYAML(node *yaml.Node) error { return fromYAML(node, s.UnmarshalText) }

// Direction is a set of ways through a link.
type Direction uint8

// Up leads from the side that dialled to the side that listens; Down leads back.
const (
	Up Direction = 1 << iota
	Down
	Both = Up | Down
)

var directionNames = [...]string{0: "none", Up: "up", Down: "down", Both: "both"}

func (d Direction) String() string { return directionNames[d&Both] }

// MarshalText writes the direction's name.
func (d Direction) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads up, down, both or none.
func (d *Direction) UnmarshalText(text []byte) error {
	for direction, name := range directionNames {
		if name == string(text) {
			*d = Direction(direction)
			return nil
		}
	}
	return fmt.Errorf("%q is not up, down, both or none", text)
}

// UnmarshalYAML is UnmarshalText with errors that name their line.
func (d *Direction) UnmarshalYAML(node *yaml.Node) error { return fromYAML(node, d.UnmarshalText) }

func parseAmount(text, unit string, limit float64) (float64, bool) {
	number, hasUnit := strings.CutSuffix(text, unit)
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	return value, err == nil && (hasUnit || value == 0) && value >= 0 && value <= limit
}

func fromYAML(node *yaml.Node, parse func([]byte) error) error {
	if err := parse([]byte(node.Value)); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return nil
}
