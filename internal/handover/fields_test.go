package handover_test

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	marksFile = "testdata/fields.txt"
	module    = "laneway/internal/"
	// inheritFile is where each package saves and restores its state.
	inheritFile = "inherit.go"
)

// roots are the types whose state an upgrade must account for, with all that they hold.
var roots = []string{"mesh.Mesh", "plane.Plane", "firewall.Firewall"}

// source type-checks our packages, and notes the fields that their inheritFiles name.
type source struct {
	files    *token.FileSet
	std      types.Importer
	packages map[string]*types.Package
	named    map[types.Object]bool
	// attached has the types that machines attach to tunnels and peers, which no field names.
	attached []types.Type
}

func (s *source) Import(path string) (*types.Package, error) {
	name, ours := strings.CutPrefix(path, module)
	if p := s.packages[path]; p != nil {
		return p, nil
	} else if !ours && strings.Contains(path, ".") {
		return nil, fmt.Errorf("%s is another module's, whose types are taken to be opaque", path)
	} else if !ours {
		return s.std.Import(path)
	}
	dir, err := build.ImportDir(filepath.Join("..", name), 0)
	if err != nil {
		return nil, err
	}
	var files []*ast.File
	for _, file := range dir.GoFiles {
		f, err := parser.ParseFile(s.files, filepath.Join(dir.Dir, file), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	info := types.Info{Uses: map[*ast.Ident]types.Object{}, Instances: map[*ast.Ident]types.Instance{}}
	s.packages[path], _ = (&types.Config{Importer: s, Error: func(error) {}}).Check(path, s.files, files, &info)
	for ident, object := range info.Uses {
		if field, ok := object.(*types.Var); ok && filepath.Base(s.files.File(ident.Pos()).Name()) == inheritFile {
			s.named[field.Origin()] = true
		}
	}
	for ident, instance := range info.Instances {
		if ident.Name == "StateOf" || ident.Name == "PeerStateOf" {
			s.attached = append(s.attached, instance.TypeArgs.At(0))
		}
	}
	return s.packages[path], nil
}

// audit walks the types that the roots hold.
type audit struct {
	*source
	// marks has a mark for each TYPE.FIELD, or TYPE.*, and used those that the walk has met.
	marks    map[string]string
	used     map[string]bool
	seen     map[string]bool
	unmarked []string
}

func readMarks(t *testing.T) map[string]string {
	text, err := os.ReadFile(marksFile)
	if err != nil {
		t.Fatal(err)
	}
	marks := map[string]string{}
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) > 0 && (len(words) < 3 || words[1] != "disposable" && words[1] != "rebuilt") {
			t.Fatalf("%s: %q is not: TYPE disposable|rebuilt FIELD...", marksFile, line)
		}
		for i := 2; i < len(words); i++ {
			marks[words[0]+"."+words[i]] = words[1]
		}
	}
	return marks
}

// holdsState is false for locks, callbacks, and references to the roots.
func holdsState(t types.Type) bool {
	switch t.Underlying().(type) {
	case *types.Signature, *types.Interface, *types.Chan:
		return false
	}
	if root, ok := strings.CutPrefix(t.String(), "*"+module); ok && slices.Contains(roots, root) {
		return false
	}
	name := strings.TrimPrefix(t.String(), "*")
	return !slices.ContainsFunc([]string{"sync.", "log/slog.", "math/rand", module + "timer.", module + "config.", module + "bound."},
		func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// walk visits a type. An anonymous struct goes by the name given.
func (a *audit) walk(t types.Type, name string) {
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		for arg := range t.TypeArgs().Types() {
			a.walk(arg, name)
		}
		if pkg := t.Obj().Pkg(); pkg != nil && strings.HasPrefix(pkg.Path(), module) && holdsState(t) {
			a.walk(t.Underlying(), pkg.Name()+"."+t.Obj().Name())
		}
	case *types.Map:
		a.walk(t.Elem(), name)
	case interface{ Elem() types.Type }:
		a.walk(t.Elem(), name)
	case *types.Struct:
		if _, whole := a.marks[name+".*"]; whole || a.seen[name] {
			a.used[name+".*"] = true
			return
		}
		a.seen[name] = true
		for field := range t.Fields() {
			a.visit(field, name)
		}
	}
}

func (a *audit) visit(field *types.Var, owner string) {
	key := owner + "." + field.Name()
	mark := a.marks[key]
	a.used[key] = true
	switch {
	case mark == "disposable" || field.Name() == "_" || !holdsState(field.Type()):
	case mark == "rebuilt" || a.named[field.Origin()]:
		a.walk(field.Type(), key)
	default:
		a.unmarked = append(a.unmarked, fmt.Sprintf("%s disposable %s # %s", owner, field.Name(), a.files.Position(field.Pos())))
	}
}

func TestEveryFieldIsHandedOverOrMarked(t *testing.T) {
	t.Parallel()
	s := &source{files: token.NewFileSet(), std: importer.Default(), packages: map[string]*types.Package{}, named: map[types.Object]bool{}}
	a := audit{source: s, marks: readMarks(t), used: map[string]bool{}, seen: map[string]bool{}}
	var found []types.Type
	for _, root := range roots {
		pkg, name, _ := strings.Cut(root, ".")
		p, err := s.Import(module + pkg)
		if err != nil {
			t.Fatal(err)
		}
		found = append(found, p.Scope().Lookup(name).Type())
	}
	for _, root := range slices.Concat(found, s.attached) {
		a.walk(root, "")
	}
	if slices.Sort(a.unmarked); len(a.unmarked) > 0 {
		t.Errorf(`An upgrade would lose these fields. For each, do one of:
  1. If losing it could break a promise or stall traffic, hand it over: add a field to internal/handover/state.go, and
     save and restore it in its package's %s. This test counts a field that such a file names.
  2. If the new process does well enough with its zero value, add its line below to internal/handover/%s.
  3. If the new process sets it anyway, from its config or from what is handed over, add that line with "rebuilt" for "disposable".

%s`, inheritFile, marksFile, strings.Join(a.unmarked, "\n"))
	}
	for key := range a.marks {
		if !a.used[key] {
			t.Errorf("%s is no longer part of a host's state: remove it from internal/handover/%s", key, marksFile)
		}
	}
}
