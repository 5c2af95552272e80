// Package cli gives the programs' command lines the same manners.
package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// Parser returns the parser of a grammar whose flags are also SPILLWAY_ variables.
func Parser(grammar any, options ...kong.Option) *kong.Kong {
	return kong.Must(grammar, append(options, kong.DefaultEnvars("SPILLWAY"), kong.ConfigureHelp(kong.HelpOptions{Compact: true}))...)
}

// Parse reads the process's arguments and SPILLWAY_ variables into the grammar, and exits if they are bad.
// The context, which the command's Run may also take, ends at the first SIGINT or SIGTERM.
func Parse(grammar any, options ...kong.Option) (context.Context, *kong.Context) {
	parser := Parser(grammar, options...)
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)

	// The first signal asks the command to finish. A second finds no handler, and ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	command.BindTo(ctx, (*context.Context)(nil))
	return ctx, command
}
