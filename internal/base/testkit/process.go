package testkit

import (
	"fmt"
	"os/exec"
	"time"
)

// Wait is like the command's own Wait, but kills a process that has not ended within the limit, and says so.
func Wait(cmd *exec.Cmd, limit time.Duration) error {
	kill := time.AfterFunc(limit, func() { _ = cmd.Process.Kill() })
	err := cmd.Wait()
	if !kill.Stop() {
		return fmt.Errorf("%s did not end within %v, and was killed", cmd, limit)
	}
	return err
}
