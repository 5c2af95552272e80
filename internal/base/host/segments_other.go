//go:build !linux

package host

import "syscall"

func limitSegments(string, string, syscall.RawConn) error { return nil }
