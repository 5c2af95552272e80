package spillway_test

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// Calls, gossip and tickets are MessagePack or JSON, so their formats are the names and kinds of their fields, and the values of their constants.
func TestCallsGossipAndTicketsOnlyGainFields(t *testing.T) {
	testkit.Slow(t)
	source := loadSource(module + "internal/node")
	var f formats
	for _, p := range source.checked {
		for _, name := range p.Scope().Names() {
			call, ok := p.Scope().Lookup(name).(*types.Const)
			if ok && strings.HasPrefix(call.Type().String(), module+"internal/control/rpc.") {
				for i, way := range []string{"request", "reply"} {
					f.add(fmt.Sprint("call ", call.Val(), " ", way), call.Type().(*types.Named).TypeArgs().At(i))
				}
			}
		}
	}
	for name, pkg := range map[string]string{"Member": "fleet", "greeting": "fleet", "ticketClaims": "token"} {
		f.add(pkg+" "+name, source.checked[module+"internal/control/"+pkg].Scope().Lookup(name).Type())
	}
	slices.Sort(f)
	f = slices.Compact(f)
	for _, line := range f {
		if strings.HasSuffix(line, mapOfStructs) {
			t.Errorf("%s: make it a structmap.Map", line)
		}
	}
	recorded := testkit.Golden(t, "testdata/formats.txt", f)
	if lost := slices.DeleteFunc(recorded, func(line string) bool { return slices.Contains(f, line) }); len(lost) > 0 {
		t.Errorf("these are gone or changed:\n%s\n%s", strings.Join(lost, "\n"), testkit.GoldenAdvice)
	}
}

// mapOfStructs marks a type that the MessagePack decoder gets wrong.
const mapOfStructs = " is a map of structs, which the decoder reads into one value, so that they share their maps, slices and pointers"

// packed marks the path of what is in a message.Packed, where fields go by their places.
const packed = "(packed)"

// formats has a line for each field, and for each constant of a field's type.
type formats []string

func (f *formats) add(path string, t types.Type) {
	named, _ := types.Unalias(t).(*types.Named)
	if named != nil && (named.Obj().Pkg() == nil || !strings.HasPrefix(named.Obj().Pkg().Path(), module)) {
		*f = append(*f, fmt.Sprint(path, " ", named))
		return
	}
	if named != nil && named.Obj().Name() == "Packed" { // it travels as bytes that hold its argument, whose fields go by position
		f.add(path+"(packed)", named.TypeArgs().At(0))
		return
	}
	if m, isMap := t.Underlying().(*types.Map); isMap && !strings.HasPrefix(types.Unalias(t).String(), module+"internal/base/structmap.") {
		if _, isStruct := m.Elem().Underlying().(*types.Struct); isStruct {
			*f = append(*f, path+mapOfStructs)
		}
	}
	switch u := t.Underlying().(type) {
	case *types.Struct:
		position := 0
		if u.NumFields() > 0 && strings.Contains(u.Tag(0), "toarray") {
			path += packed
		}
		for i := range u.NumFields() {
			field, tag := u.Field(i), reflect.StructTag(u.Tag(i))
			if field.Exported() && strings.Contains(path, packed) {
				*f = append(*f, fmt.Sprint(path, " has ", field.Name(), " in place ", i))
			}
			if name, _, _ := strings.Cut(cmp.Or(tag.Get("codec"), tag.Get("json")), ","); field.Embedded() && name == "" {
				f.add(path, field.Type())
			} else if field.Exported() && name != "-" {
				if position++; strings.Contains(path, "(packed)") {
					name = fmt.Sprint(position, ":", field.Name())
				}
				f.add(path+"."+cmp.Or(name, field.Name()), field.Type())
			}
		}
		*f = append(*f, path+" struct")
	case *types.Pointer:
		f.add(path, u.Elem())
	case interface{ Elem() types.Type }:
		f.add(path+"[]", u.Elem())
	default:
		*f = append(*f, fmt.Sprint(path, " ", u))
		if named != nil {
			f.addConstants(named)
		}
	}
}

func (f *formats) addConstants(t *types.Named) {
	scope := t.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		if constant, ok := scope.Lookup(name).(*types.Const); ok && constant.Type() == t && constant.Exported() {
			*f = append(*f, fmt.Sprint("constant ", t.Obj().Name(), " ", name, " ", constant.Val()))
		}
	}
}

// source type-checks the module's packages, and takes all others as the compiler left them.
type source struct {
	files    *token.FileSet
	listed   map[string][]string // by import path: the export data, the directory and the files
	compiled types.Importer
	checked  map[string]*types.Package
}

func loadSource(path string) *source {
	s := &source{files: token.NewFileSet(), listed: map[string][]string{}, checked: map[string]*types.Package{}}
	list := exec.Command("go", "list", "-deps", "-export", "-f", `{{.ImportPath}}|{{.Export}}|{{.Dir}}|{{join .GoFiles "|"}}`, path)
	for line := range strings.Lines(string(testkit.Must(list.Output()))) {
		words := strings.Split(strings.TrimSpace(line), "|")
		s.listed[words[0]] = words[1:]
	}
	s.compiled = importer.ForCompiler(s.files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(s.listed[path][0]) })
	testkit.Must(s.Import(path))
	return s
}

func (s *source) Import(path string) (_ *types.Package, err error) {
	if !strings.HasPrefix(path, module) {
		return s.compiled.Import(path)
	}
	if s.checked[path] == nil {
		var files []*ast.File
		for _, name := range s.listed[path][2:] {
			files = append(files, testkit.Must(parser.ParseFile(s.files, filepath.Join(s.listed[path][1], name), nil, 0)))
		}
		s.checked[path], err = (&types.Config{Importer: s, IgnoreFuncBodies: true}).Check(path, s.files, files, nil)
	}
	return s.checked[path], err
}
