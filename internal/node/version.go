package node

import (
	"cmp"
	"runtime/debug"

	"spillway.example/spillway/internal/control/protocol"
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

// ProtocolInUse returns the version of the protocol that the node writes to other nodes.
func (n *Node) ProtocolInUse() protocol.Version { return n.protocol.Stamp().Version }
