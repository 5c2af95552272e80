package message

import (
	"flag"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

var record = flag.Bool("record", false, "write the positions of this release's fields, as a release must")

// notePositions lists the fields that are sent of every struct within a type.
func notePositions(t reflect.Type, structs map[string]string) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		notePositions(t.Elem(), structs)
	case reflect.Struct:
		if _, known := structs[t.String()]; known {
			return
		}
		structs[t.String()] = ""
		for field := range t.Fields() {
			if (field.IsExported() || field.Anonymous) && field.Tag.Get("codec") != "-" {
				structs[t.String()] += " " + field.Name
				notePositions(field.Type, structs)
			}
		}
	default:
	}
}

func TestEveryPackedFieldIsWhereThePreviousReleaseHasIt(t *testing.T) {
	const path = "testdata/positions.txt"
	structs := map[string]string{}
	for _, packed := range []any{Viewing{}, State{}, Succession{}} {
		notePositions(reflect.TypeOf(packed), structs)
	}
	if *record {
		var text strings.Builder
		for _, name := range slices.Sorted(maps.Keys(structs)) {
			text.WriteString(name + ":" + structs[name] + "\n")
		}
		testkit.Must(0, os.WriteFile(path, []byte(text.String()), 0o600))
	}
	for line := range strings.Lines(string(testkit.Must(os.ReadFile(path)))) {
		name, fields, _ := strings.Cut(strings.TrimSpace(line), ":")
		if !strings.HasPrefix(structs[name]+" ", fields+" ") {
			t.Errorf("%s has%s, and had%s", name, structs[name], fields)
		}
	}
}
