package ffmpeg

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// launcherName is the name under which this program does nothing but turn into the one that its arguments give.
const launcherName = "spillway-launcher"

// command returns one that runs the program by way of a copy of this one, which is in memory already.
//
// On Linux, Go starts a process with vfork, and cannot stop the calling thread until the new program has been opened.
// If that program's disk hangs, the next garbage collection would stop all of the node's goroutines for as long.
func (p Program) command(ctx context.Context, arguments []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Args = append([]string{launcherName, string(p)}, arguments...)
	return cmd
}

// This is not left to main, so that it holds for every program that has this package, tests included.
func init() {
	if len(os.Args) > 1 && os.Args[0] == launcherName {
		path, err := exec.LookPath(os.Args[1])
		if err == nil {
			err = syscall.Exec(path, os.Args[1:], os.Environ())
		}
		fmt.Fprintf(os.Stderr, "%s cannot be run: %v\n", os.Args[1], err)
		os.Exit(1)
	}
}
