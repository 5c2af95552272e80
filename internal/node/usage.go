package node

import (
	"fmt"
	"os"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/ops/usage"
)

const usageFile, damagedUsage = "usage.log", "usage.log.damaged-"

// openUsage reads the ledger of what broadcasts have used. A damaged one may be the only copy, so it is set aside, and its whole lines count.
func (n *Node) openUsage() (err error) {
	path := n.plan.statePath(usageFile)
	if n.usage, err = replica.Open(path, usage.Rules); err != nil {
		n.log.Warn("the file of the broadcasts' usage is set aside", "error", err)
		if err := os.Rename(path, n.plan.statePath(fmt.Sprint(damagedUsage, time.Now().UnixMicro()))); err != nil {
			return fmt.Errorf("--state-dir: %w", err)
		}
		if n.usage, err = replica.Open(path, usage.Rules); err != nil {
			return fmt.Errorf("--state-dir: %w", err)
		}
	}
	entries, _ := os.ReadDir(n.plan.StateDir) // a node may have none
	for _, entry := range entries {
		if aside := n.plan.statePath(entry.Name()); strings.HasPrefix(entry.Name(), damagedUsage) {
			n.usageAside = append(n.usageAside, aside)
			_ = n.usage.Adopt(aside) // the warning names it
		}
	}
	n.adoptSiblings(usageFile, n.usage.Adopt)
	n.closeState(n.usage.Close)
	return nil
}

// usageDamage returns a damaged ledger that the operator has not yet removed, or "".
func (n *Node) usageDamage() string {
	for _, path := range n.usageAside {
		if _, err := os.Stat(path); err == nil {
			return path
		}
	}
	return ""
}

func (n *Node) usageWarnings() []string {
	if err := n.usage.Problem(); err != nil {
		return []string{"it cannot write the broadcasts' usage to disk: " + err.Error()}
	} else if path := n.usageDamage(); path != "" {
		return []string{"its usage was damaged, so it has only the whole lines of " + path + " and what other nodes had; remove that file to accept this"}
	}
	return nil
}
