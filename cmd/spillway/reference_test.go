package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/cli"
)

func TestTheReferenceHasEveryFlag(t *testing.T) {
	program := cli.Parser(new(commands), kong.Name("spillway"), kong.Vars{"version": ""}).Model
	var page strings.Builder
	page.WriteString("# Flags\n\nEvery flag is also an environment variable: `--tls-cert` is `SPILLWAY_TLS_CERT`. A flag overrides its variable. [Commands](commands.md) says what the commands do.\n\n## All commands\n")
	writeFlags(&page, program.Node)
	for _, command := range program.Children {
		fmt.Fprintf(&page, "\n## %s\n\n%s\n", command.Name, command.Help)
		writeFlags(&page, command)
	}
	testkit.Reference(t, "../../docs/reference/flags.md", page.String())
}

func writeFlags(page *strings.Builder, command *kong.Node) {
	if len(command.Positional)+len(command.Flags) > 0 {
		page.WriteString("\n| Argument | Default | Meaning |\n|---|---|---|\n")
	}
	row := func(name string, value *kong.Value) {
		byDefault := ""
		if value.Default != "" {
			byDefault = "`" + value.Default + "`"
		}
		cells := strings.NewReplacer("|", `\|`, "*", `\*`)
		fmt.Fprintf(page, "| `%s` | %s | %s |\n", name, byDefault, cells.Replace(value.Help))
	}
	for _, argument := range command.Positional {
		row(argument.Summary(), argument)
	}
	for _, flag := range command.Flags {
		if !flag.Hidden {
			row(strings.TrimSpace("--"+flag.Name+" "+flag.PlaceHolder), flag.Value)
		}
	}
}
