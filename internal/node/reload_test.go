package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

func (n *Node) warnsOf(text string) bool {
	return slices.ContainsFunc(n.report().Warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

func TestAReadThatHangsIsReportedAndHoldsUpNoOtherFile(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t)
	path, withFile := c.revokedFile()
	n := c.add("all", "origin,edge", withFile)
	pipe := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	writer := testkit.Must(os.OpenFile(pipe, os.O_RDWR, 0))
	defer writer.Close()
	if err := os.Rename(pipe, c.secretFile); err != nil {
		t.Fatal(err)
	}
	c.eventually("the hang is reported", func() bool { return n.warnsOf("the old secret stays in use") })
	c.write(path, "ann\n")
	c.eventually("the revocation is in force", func() bool { return n.plan.revocations.Len() == 1 })
}

func TestWhoeverLeavesTheListIsLogged(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	path, withFile := c.revokedFile()
	c.write(path, "ann\nbob\n")
	config, log := localConfig("all", "origin,edge"), testkit.Must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	withFile(&config)
	defer testkit.Must(Start(config, testkit.Must(secret.Load(c.secretFile)), slog.New(slog.NewTextHandler(log, nil)))).Close()
	c.write(path, "ann\n")
	c.eventually("bob is logged", func() bool {
		return strings.Contains(string(testkit.Must(os.ReadFile(log.Name()))), `msg="no longer revoked" node=all holders=[bob]`)
	})
}
