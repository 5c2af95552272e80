// Package oneline reads a scenario file's settings from a command line.
package oneline

import (
	"strings"

	"go.yaml.in/yaml/v3"
)

// Decode reads a YAML mapping written on one line, with or without its braces. Unknown keys are errors.
func Decode(line string, into any) error {
	if line = strings.TrimSpace(line); !strings.HasPrefix(line, "{") {
		line = "{" + line + "}"
	}
	decoder := yaml.NewDecoder(strings.NewReader(line))
	decoder.KnownFields(true)
	return decoder.Decode(into)
}
