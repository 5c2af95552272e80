//go:build !linux

package shaper

import (
	"context"
	"errors"
	"os/exec"
)

var errNeedsLinux = errors.New("only Linux lets the lab shape the edges' links")

// Isolated returns a command that fails to start.
func Isolated(context.Context, string, ...string) *exec.Cmd { return &exec.Cmd{Err: errNeedsLinux} }

// Open fails.
func Open() (*Network, error) { return nil, errNeedsLinux }

// Lay fails.
func (*Network) Lay([]Link) error { return errNeedsLinux }

// Counters fails.
func (*Network) Counters() (map[uint16]Counters, error) { return nil, errNeedsLinux }
