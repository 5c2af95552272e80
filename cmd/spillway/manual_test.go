package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// typeIn runs commands of the manual in a folder, after a prelude that may stand in for programs.
func typeIn(t *testing.T, folder, prelude, commands string) {
	t.Helper()
	shell := exec.CommandContext(t.Context(), "bash", "-c", `spillway() { "$0" "$@"; }`+"\n"+prelude+"\n"+commands, testkit.Must(os.Executable()))
	shell.Dir, shell.Env = folder, []string{"PATH=" + os.Getenv("PATH")}
	output, err := shell.CombinedOutput()
	t.Logf("%s: %v", output, err)
}

func find(t *testing.T, page, pattern string) string {
	t.Helper()
	found := regexp.MustCompile(pattern).Find(testkit.Must(os.ReadFile(filepath.Join("../../docs", page))))
	if found == nil {
		t.Fatalf("%s has no %s", page, pattern)
	}
	return string(found)
}

func contentOf(path ...string) string {
	content, _ := os.ReadFile(filepath.Join(path...))
	return string(content)
}

func TestNoCommandOfTheManualOverwritesASecret(t *testing.T) {
	t.Parallel()
	pages, commands := []string{"../../README.md"}, []string(nil)
	for _, pattern := range []string{"../../docs/*.md", "../../docs/*/*.md"} {
		pages = append(pages, testkit.Must(filepath.Glob(pattern))...)
	}
	for _, page := range pages {
		commands = append(commands, regexp.MustCompile(`.*spillway secret *>.*`).FindAllString(contentOf(page), -1)...)
	}
	advice, _ := run(t, nil, "node")
	for _, command := range append(commands, strings.Split(advice, "`")[1]) {
		folder := t.TempDir()
		typeIn(t, folder, "", command)
		first := contentOf(folder, "cluster.key")
		if typeIn(t, folder, "", command); first == "" || contentOf(folder, "cluster.key") != first {
			t.Errorf("typed twice, this does not keep the first secret: %s", command)
		}
	}
}

func TestTheRunbooksFilesOutliveASecondRehearsal(t *testing.T) {
	t.Parallel()
	release := t.TempDir()
	if err := os.CopyFS(filepath.Join(release, "deploy"), os.DirFS("../../deploy")); err != nil {
		t.Fatal(err)
	}
	const openssl = `openssl() { echo new > tls.pem; echo new > tls.pem.key; }`
	step := strings.Trim(find(t, "runbook.md", "(?s)\n## 1.*?```\n"), "`\n")
	_, step, _ = strings.Cut(step, "```sh")
	kept := []string{"cluster.key", "night/cluster.key", "night/revoked.txt", "night/tls.pem", "night/tls.pem.key", "night/haproxy.cfg"}
	typeIn(t, release, openssl, step)
	typeIn(t, release, "", "for file in "+strings.Join(kept, " ")+"; do echo the operator\\'s own file > $file; done")
	typeIn(t, release, openssl, step+"\n"+step)
	for _, file := range kept {
		if got := contentOf(release, file); got != "the operator's own file\n" {
			t.Errorf("%s now holds %.40q", file, got)
		}
	}
}

func TestTheRunbooksEncoderOnlyAddsToARecording(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	// Like ffmpeg, this truncates the last output of its tee unless that is a pipe. The clock stands still.
	const standIns = `date() { echo now; }; ffmpeg() { local to=${*: -1}; to=${to##*]}; if [ $to = pipe:1 ]; then echo part; else echo part > $to; fi; }`
	typeIn(t, folder, standIns, find(t, "runbook.md", `(?sm)^encode\(\) \{.*?^\}`)+strings.Repeat("\nencode backup game priority=1 testsrc; wait", 2))
	if got := contentOf(folder, "backup-now.ts"); got != "part\npart\n" {
		t.Errorf("after two starts the recording holds %q", got)
	}
}

func TestTheRunbookRevokesOnALineOfItsOwn(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	typeIn(t, folder, "printf bob > revoked.txt; export SPILLWAY_REVOKED_FILE=revoked.txt", find(t, "runbook.md", `spillway revoke .*`))
	if got := strings.Fields(contentOf(folder, "revoked.txt")); !slices.Contains(got, "bob") || !slices.Contains(got, "ann") {
		t.Errorf("the file holds %q", got)
	}
}
