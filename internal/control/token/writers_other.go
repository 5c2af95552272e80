//go:build !linux

package token

import "os"

// writers cannot tell, on this system, whether a program has a file open for writing.
type writers struct{}

func (*writers) has(*os.File) bool { return false }
