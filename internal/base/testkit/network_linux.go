package testkit

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
)

// OwnNetwork gives a top-level test a network namespace, set up by a shell script. The test runs again in a process of
// its own, in which the result is true; here it is false, and the test should return. It needs no root,
// but is skipped where users may not make namespaces, or ip(8) is missing.
func OwnNetwork(t *testing.T, setUp string) (inside bool) {
	t.Helper()
	return inNamespaces(t, setUp, &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	})
}

// PrivilegedNetwork is OwnNetwork for a test that needs the machine's own root. It is skipped for other users.
func PrivilegedNetwork(t *testing.T, setUp string) (inside bool) {
	t.Helper()
	return inNamespaces(t, setUp, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET})
}

func inNamespaces(t *testing.T, setUp string, namespaces *syscall.SysProcAttr) (inside bool) {
	t.Helper()
	const marker = "SPILLWAY_TEST_NETWORK"
	if os.Getenv(marker) != "" {
		return true
	}
	isolated := func(script string, args ...string) ([]byte, error) {
		cmd := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up\n" + script}, args...)...)
		cmd.Env = append(os.Environ(), marker+"=1")
		cmd.SysProcAttr = namespaces
		return cmd.CombinedOutput()
	}
	if output, err := isolated(""); err != nil {
		t.Skipf("no network namespace: %v %s", err, output)
	}
	output, err := isolated(setUp+"\nexec \"$0\" \"$@\"", os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v="+strconv.FormatBool(testing.Verbose()))
	if t.Logf("%s", output); err != nil {
		t.Fatal(err)
	}
	return false
}
