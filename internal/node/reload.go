package node

import (
	"context"
	"errors"
	"time"
)

// reloadEvery is how often files are read again. Polling, unlike watching,
// survives the renames and symbolic links by which secrets are usually replaced.
const reloadEvery = time.Second

// reloadable is a file that may change while the node runs.
type reloadable struct {
	name    string
	reload  func() (changed bool, err error)
	problem string // the last error, which is logged once
}

func (n *Node) reloadFiles(ctx context.Context) {
	files := []*reloadable{{name: "secret", reload: n.reloadSecret}}
	if n.plan.certificate != nil {
		files = append(files, &reloadable{name: "certificate", reload: n.plan.certificate.Reload})
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadEvery):
		}
		for _, file := range files {
			switch changed, err := file.reload(); {
			case err != nil && err.Error() != file.problem:
				file.problem = err.Error()
				n.log.Error("the old "+file.name+" stays in use", "error", err)
			case changed:
				file.problem = ""
				n.log.Info("reloaded the " + file.name)
			}
		}
	}
}

func (n *Node) reloadSecret() (changed bool, err error) {
	if changed, err = n.ring.Reload(); !changed {
		return false, err
	}
	return true, errors.Join(n.fleet.Rekey(), n.calls.Rekey())
}
