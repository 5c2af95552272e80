//go:build !linux

package run

import (
	"errors"
	"os/exec"
	"time"
)

var errNeedsLinux = errors.New("only Linux lets the lab pin and meter processes")

func usage(int) (cpu time.Duration, resident int64, err error) { return 0, 0, errNeedsLinux }

func kernelAndQueue(int) (kernel, queued time.Duration, err error) { return 0, 0, errNeedsLinux }

func freePorts() int { return 0 }

func socketDrops() (int64, error) { return 0, errNeedsLinux }

func allowedCores(int) ([]int, error) { return nil, errNeedsLinux }

func confineSelf([]int) error { return errNeedsLinux }

func readCounters(string) (counters, error) { return counters{}, errNeedsLinux }

func startIdle(*exec.Cmd, int) error { return errNeedsLinux }
