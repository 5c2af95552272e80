package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// Many series exist only while something is wrong, so the page comes from the source and not from a scrape.
func TestTheReferenceHasEveryMetric(t *testing.T) {
	var page strings.Builder
	page.WriteString("# Metrics\n\nA name that ends in `_total` is a counter. [Monitoring](../run/monitoring.md#metrics) says how to scrape them, and which labels they have.\n")
	known := map[string]bool{}
	for _, part := range []struct{ title, folder, prefix string }{{"A node", "node", "spillway_"}, {"A gateway", "ingest", "spillway_ingest_"}} {
		fmt.Fprintf(&page, "\n## %s\n\n| Name | Meaning |\n|---|---|\n", part.title)
		helps := metricsIn("../../internal/"+part.folder, part.prefix)
		for _, name := range slices.Sorted(maps.Keys(helps)) {
			fmt.Fprintf(&page, "| `%s` | %s |\n", name, helps[name])
			known[name] = true
		}
	}
	testkit.Reference(t, "../../docs/reference/metrics.md", page.String())
	for _, file := range []string{"alerts.yml", "grafana.json"} {
		for _, name := range regexp.MustCompile(`spillway_[a-z_]+`).FindAllString(contentOf("../../deploy", file), -1) {
			if !known[strings.TrimSuffix(name, "_bucket")] {
				t.Errorf("deploy/%s uses %s, which the reference lacks", file, name)
			}
		}
	}
}

// metricsIn returns the help of each metric that a package writes. It finds the calls that pass a name and then a sentence.
func metricsIn(folder, prefix string) map[string]string {
	constants, calls := map[string]ast.Expr{}, [][]ast.Expr{}
	for _, path := range testkit.Must(filepath.Glob(folder + "/*.go")) {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		for node := range ast.Preorder(testkit.Must(parser.ParseFile(token.NewFileSet(), path, nil, 0))) {
			switch node := node.(type) {
			case *ast.ValueSpec:
				for i, value := range node.Values {
					constants[node.Names[i].Name] = value
				}
			case *ast.CallExpr:
				calls = append(calls, node.Args)
			}
		}
	}
	text := func(argument ast.Expr) string {
		if name, is := argument.(*ast.Ident); is {
			argument = constants[name.Name]
		}
		if literal, is := argument.(*ast.BasicLit); is && literal.Kind == token.STRING {
			return testkit.Must(strconv.Unquote(literal.Value))
		}
		return ""
	}
	isName, isHelp, helps := regexp.MustCompile(`^[a-z_]+$`), regexp.MustCompile(`^[A-Z1].*\.$`), map[string]string{}
	for _, arguments := range calls {
		for i := 1; i < len(arguments); i++ {
			if name, help := text(arguments[i-1]), text(arguments[i]); isName.MatchString(name) && isHelp.MatchString(help) {
				helps[prefix+strings.TrimPrefix(name, prefix)] = help
			}
		}
	}
	return helps
}
