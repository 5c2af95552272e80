package main

import (
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/api"
)

func TestTheReferenceHasEveryOperation(t *testing.T) {
	described := api.Description()
	var page strings.Builder
	page.WriteString("# The API\n\nThese addresses are under `/api/v1` on any node's admin listener. `/api/v1/openapi.json` also has every field of their answers. " +
		"[Running an event from your back end](../integrate/api.md) says how to use them.\n")
	for _, address := range slices.Sorted(maps.Keys(described.Paths)) {
		item := described.Paths[address]
		for _, operation := range []*huma.Operation{item.Get, item.Post, item.Put, item.Delete} {
			if operation == nil {
				continue
			}
			fmt.Fprintf(&page, "\n## %s %s\n\n%s\n", operation.Method, address, strings.TrimSpace(operation.Summary+". "+operation.Description))
			var lines []string
			for _, parameter := range operation.Parameters {
				if parameter.In == "query" {
					lines = append(lines, describeField("?"+parameter.Name+"=", parameter.Schema))
				}
			}
			if operation.RequestBody != nil {
				fields := fieldsOf(described, operation.RequestBody.Content)
				for _, name := range slices.Sorted(maps.Keys(fields)) {
					lines = append(lines, describeField(`"`+name+`"`, fields[name]))
				}
			}
			for _, code := range []int{http.StatusOK, http.StatusAccepted} {
				const mostNamed = 12
				if answer := operation.Responses[fmt.Sprint(code)]; answer != nil {
					if names := slices.Sorted(maps.Keys(fieldsOf(described, answer.Content))); len(names) > 0 && len(names) <= mostNamed {
						lines = append(lines, "- The answer has `"+strings.Join(names, "`, `")+"`.")
					}
				}
			}
			if len(lines) > 0 {
				page.WriteString("\n" + strings.Join(lines, "\n") + "\n")
			}
		}
	}
	testkit.Reference(t, "../../docs/reference/api.md", page.String())
}

func fieldsOf(described *huma.OpenAPI, content map[string]*huma.MediaType) map[string]*huma.Schema {
	if body := content["application/json"]; body != nil {
		return described.Components.Schemas.Map()[path.Base(body.Schema.Ref)].Properties
	}
	return nil
}

func describeField(name string, schema *huma.Schema) string {
	line := fmt.Sprintf("- `%s`, %s", name, schema.Type)
	if schema.Minimum != nil && schema.Maximum != nil {
		line += fmt.Sprintf(" from %.0f to %.0f", *schema.Minimum, *schema.Maximum)
	}
	if schema.Default != nil {
		line += fmt.Sprintf(", by default %v", schema.Default)
	}
	return strings.TrimSpace(line + ". " + schema.Description)
}
