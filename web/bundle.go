package web

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// vendor holds the libraries, which pages import only when they need them.
const vendor = "assets/vendor/"

// entryPoints are the modules that are served together with all that they import.
var entryPoints = []string{"assets/player/index.js", "assets/player/page.js", "assets/check/page.js", "assets/publish/page.js", "assets/fleet/page.js"}

// assets has a function for each asset, which prepares it at its first call. A node that serves no page so spends nothing on them.
var assets = listAssets()

func listAssets() map[string]func() *file {
	list := map[string]func() *file{}
	_ = fs.WalkDir(files, "assets", func(name string, entry fs.DirEntry, err error) error { // embedded files cannot fail to be read
		if slices.Contains(entryPoints, name) {
			list[name] = sync.OnceValue(func() *file { return newFile(name, bundle(name)) })
		} else if !entry.IsDir() {
			list[name] = sync.OnceValue(func() *file { return newFile(name, embedded(name)) })
		}
		return err
	})
	return list
}

// standsAlone reports whether an asset, as it is served, imports none of our other modules.
func standsAlone(name string) bool {
	return path.Ext(name) != ".js" || slices.Contains(entryPoints, name) || strings.HasPrefix(name, vendor)
}

func embedded(name string) []byte {
	content, err := files.ReadFile(name)
	if err != nil {
		panic(err) // the file is missing from the build
	}
	return content
}

// bundle returns a module and its imports as one minified module.
func bundle(entryPoint string) []byte {
	fromBinary := esbuild.Plugin{Name: "embedded", Setup: func(build esbuild.PluginBuild) {
		build.OnResolve(esbuild.OnResolveOptions{Filter: "."}, func(args esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
			if name := path.Join(path.Dir(args.Importer), args.Path); !strings.HasPrefix(name, vendor) {
				return esbuild.OnResolveResult{Path: name, Namespace: "embedded"}, nil
			}
			return esbuild.OnResolveResult{Path: args.Path, External: true}, nil
		})
		build.OnLoad(esbuild.OnLoadOptions{Filter: "."}, func(args esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
			source, err := files.ReadFile(args.Path)
			return esbuild.OnLoadResult{Contents: new(string(source))}, err
		})
	}}
	result := esbuild.Build(esbuild.BuildOptions{
		EntryPoints: []string{entryPoint}, AbsWorkingDir: "/", Plugins: []esbuild.Plugin{fromBinary}, Bundle: true, Format: esbuild.FormatESModule,
		MinifyWhitespace: true, MinifyIdentifiers: true, MinifySyntax: true, Target: esbuild.ES2022,
	})
	if len(result.Errors) > 0 {
		panic(fmt.Sprintf("%s cannot be bundled: %s", entryPoint, result.Errors[0].Text)) // a module of the build is malformed
	}
	return result.OutputFiles[0].Contents
}
