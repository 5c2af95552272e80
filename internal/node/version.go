package node

import (
	"cmp"
	"runtime/debug"
)

// release is set at link time by deploy/release.sh.
var release string

// Version returns the release or commit that this program was built from.
func Version() string {
	var module string
	if info, ok := debug.ReadBuildInfo(); ok {
		module = info.Main.Version
	}
	return cmp.Or(release, module, "(devel)")
}
