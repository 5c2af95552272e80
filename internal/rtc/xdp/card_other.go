//go:build !linux

package xdp

import "errors"

// Open fails, since only Linux has AF_XDP.
func Open(string, int) (*Card, error) { return nil, errors.New("only Linux has AF_XDP") }
