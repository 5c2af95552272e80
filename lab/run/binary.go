package run

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

const (
	serverName    = "spillway"
	serverPackage = "spillway.example/spillway/cmd/spillway"
)

// FindServer returns the spillway program: the one beside this program, or else one built
// into scratch from the checkout around the working directory, or else the one on PATH.
// The checkout comes before PATH so that `go run` tests the code in hand, not an old install.
func FindServer(ctx context.Context, scratch string) (string, error) {
	if self, err := os.Executable(); err == nil {
		if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), serverName)); err == nil {
			return beside, nil
		}
	}
	if exec.CommandContext(ctx, "go", "list", "-find", serverPackage).Run() == nil {
		built := filepath.Join(scratch, serverName)
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", built, serverPackage).CombinedOutput(); err != nil {
			return "", fmt.Errorf("building spillway: %w\n%s", err, bytes.TrimSpace(output))
		}
		return built, nil
	}
	if found, err := exec.LookPath(serverName); err == nil {
		return found, nil
	}
	return "", errors.New("the spillway program is not beside this one or on PATH: " +
		"run `go install ./cmd/...` in the checkout, or name it with --binary")
}
