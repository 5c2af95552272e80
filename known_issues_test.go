package spillway_test

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

const knownIssues = "docs/known-issues.md"

// bugs returns the state of each bug in the journal, by the path of its file.
func bugs(t *testing.T) map[string]string {
	states := map[string]string{}
	for _, path := range testkit.Must(filepath.Glob("journal/bugs/*.md")) {
		if state := regexp.MustCompile(`(?m)^State: (open|partly fixed|fixed)$`).FindStringSubmatch(read(path)); state != nil {
			states[path] = state[1]
		} else if filepath.Base(path) != "README.md" {
			t.Errorf("%s needs the line State: with open, partly fixed or fixed", path)
		}
	}
	return states
}

func TestTheKnownIssuesAreTheBugsThatAreNotFixed(t *testing.T) {
	listed := linksOf(knownIssues)
	for path, state := range bugs(t) {
		if has := slices.Contains(listed, path); has && state == "fixed" {
			t.Errorf("%s lists %s, which is fixed", knownIssues, path)
		} else if !has && state != "fixed" {
			t.Errorf("%s lacks a link to %s, which is %s", knownIssues, path, state)
		}
	}
}

func TestEveryKnownDefectHasARecord(t *testing.T) {
	_, defects, _ := strings.Cut(read(knownIssues), "\n## Defects\n")
	defects, _, _ = strings.Cut(defects, "\n## Limits\n")
	rows := regexp.MustCompile(`(?m)^[|-] .*`).FindAllString(defects, -1)
	if len(rows) == 0 {
		t.Fatalf("%s has no section of defects", knownIssues)
	}
	for _, row := range rows {
		if !strings.HasPrefix(row, "| Trigger |") && !strings.Contains(row, "../journal/bugs/") {
			t.Errorf("this defect links to no file in journal/bugs: %.100s", row)
		}
	}
}
