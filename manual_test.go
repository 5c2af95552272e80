package spillway_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

var (
	codeInPage = regexp.MustCompile("(?s)```.*?```")
	linkInPage = regexp.MustCompile(`\]\(([^)\s]+)\)`)
)

func read(path string) string { return string(testkit.Must(os.ReadFile(path))) }

// filesUnder returns the files below a folder whose names have the suffix.
func filesUnder(t *testing.T, folder, suffix string) (files []string) {
	err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git"):
			return filepath.SkipDir
		case strings.HasSuffix(path, suffix):
			files = append(files, path)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// linksOf returns where a page's links to the project's own files lead, each as a path with an optional #anchor.
func linksOf(page string) (targets []string) {
	for _, link := range linkInPage.FindAllStringSubmatch(codeInPage.ReplaceAllString(read(page), ""), -1) {
		switch target := link[1]; {
		case strings.HasPrefix(target, "#"):
			targets = append(targets, page+target)
		case !strings.Contains(target, "://"):
			targets = append(targets, filepath.Join(filepath.Dir(page), target))
		}
	}
	return targets
}

// anchorsOf returns the anchors that GitHub gives a page's headings.
func anchorsOf(page string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\w\- ]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(codeInPage.ReplaceAllString(read(page), ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

// The journal describes the past, so its links may lead to what has gone.
func TestEveryLinkOfTheManualLeadsSomewhere(t *testing.T) {
	for _, page := range filesUnder(t, ".", ".md") {
		if strings.HasPrefix(page, "journal/") {
			continue
		}
		for _, target := range linksOf(page) {
			path, anchor, _ := strings.Cut(target, "#")
			if _, err := os.Stat(path); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, path)
			} else if anchor != "" && !slices.Contains(anchorsOf(path), anchor) {
				t.Errorf("%s links to %s, but that page has no such heading", page, target)
			}
		}
	}
}

func TestTheManualsIndexHasEveryPage(t *testing.T) {
	const index = "docs/README.md"
	listed := append(linksOf(index), index)
	for _, page := range filesUnder(t, "docs", ".md") {
		if !slices.Contains(listed, page) {
			t.Errorf("%s lacks %s", index, page)
		}
	}
}
