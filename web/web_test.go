package web_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/web"
)

func get(mount func(*http.ServeMux), path, etag string) *httptest.ResponseRecorder {
	mux := http.NewServeMux()
	mount(mux)
	request := httptest.NewRequest(http.MethodGet, path, nil)
	request.Header.Set("If-None-Match", etag)
	response := httptest.NewRecorder()
	mux.ServeHTTP(response, request)
	return response
}

func TestOnlyTheWatchPageMayBeFramed(t *testing.T) {
	for path, mount := range map[string]func(*http.ServeMux){
		"/watch/cup":        web.MountPublic,
		"/publish/cup/cam1": web.MountPublic,
		"/":                 web.MountAdmin,
	} {
		response := get(mount, path, "")
		policy := response.Header().Get("Content-Security-Policy")
		if response.Code != http.StatusOK || !strings.Contains(policy, "script-src 'self';") || strings.Contains(policy, "unsafe") {
			t.Errorf("%s: status %d, policy %q", path, response.Code, policy)
		}
		if framed := !strings.Contains(policy, "frame-ancestors 'none'"); framed != (path == "/watch/cup") {
			t.Errorf("%s: may be framed: %v", path, framed)
		}
	}
}

func TestOtherSitesCanImportAndCacheThePlayer(t *testing.T) {
	const path = "/assets/player/index.js"
	header := get(web.MountPublic, path, "").Header()
	if header.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(header.Get("Content-Type"), "javascript") {
		t.Errorf("headers: %v", header)
	}
	if code := get(web.MountPublic, path, header.Get("ETag")).Code; code != http.StatusNotModified {
		t.Errorf("revalidation: status %d", code)
	}
}

func TestPagesCannotBeHadWithoutTheirPolicy(t *testing.T) {
	for _, path := range []string{"/assets/", "/assets/player", "/assets/%2e%2e/pages/fleet.html", "/pages/fleet.html"} {
		if code := get(web.MountPublic, path, "").Code; code != http.StatusNotFound {
			t.Errorf("%s: status %d", path, code)
		}
	}
}

func TestAPagesAddressMayEndInASlash(t *testing.T) {
	for path, want := range map[string]string{"/watch/cup/?streams=a,b": "../cup?streams=a,b", "/publish/cup/cam1/": "../cam1"} {
		if response := get(web.MountPublic, path, ""); response.Code != http.StatusFound || response.Header().Get("Location") != want {
			t.Errorf("%s: status %d, headers %v", path, response.Code, response.Header())
		}
	}
}

func TestThePlayerIsOneCompressedFileThatLoadsHLSOnlyWhenNeeded(t *testing.T) {
	mux := http.NewServeMux()
	web.MountPublic(mux)
	link := regexp.MustCompile(`/assets/player/page\.js\?v=\w+`).FindString(get(web.MountPublic, "/watch/cup", "").Body.String())
	for path, caching := range map[string]string{link: "immutable", link + "0": "no-cache", "/assets/player/index.js": "max-age=600"} {
		request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", "br, gzip")
		if mux.ServeHTTP(response, request); !strings.Contains(response.Header().Get("Cache-Control"), caching) || response.Body.Len() > 40<<10 {
			t.Errorf("%s: %d bytes, with the headers %v", path, response.Body.Len(), response.Header())
		}
		script := testkit.Must(io.ReadAll(testkit.Must(gzip.NewReader(response.Body))))
		if regexp.MustCompile(`from ?["']\.`).Match(script) || !bytes.Contains(script, []byte(`import("../vendor/hls.js")`)) {
			t.Errorf("%s imports other modules at once, or holds hls.js", path)
		}
	}
}

// A module that is bundled into a page has that page's address as its own.
func TestEachBundleOfThePlayerFindsItsStylesheet(t *testing.T) {
	for _, bundle := range []string{"/assets/player/index.js", "/assets/player/page.js", "/assets/check/page.js"} {
		link := regexp.MustCompile(`new URL\("([^"]+\.css)",import\.meta\.url\)`).FindStringSubmatch(get(web.MountPublic, bundle, "").Body.String())
		if link == nil || get(web.MountPublic, path.Join(path.Dir(bundle), link[1]), "").Code != http.StatusOK {
			t.Errorf("%s does not find its stylesheet by %q", bundle, link)
		}
	}
}
