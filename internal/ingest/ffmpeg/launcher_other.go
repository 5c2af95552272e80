//go:build !linux

package ffmpeg

import (
	"context"
	"os/exec"
)

func (p Program) command(ctx context.Context, arguments []string) *exec.Cmd {
	return exec.CommandContext(ctx, string(p), arguments...)
}
