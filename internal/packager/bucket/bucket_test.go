package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// useStore points the AWS_ variables at a server of the test's, with credentials in a file.
func useStore(t *testing.T, serve http.HandlerFunc) {
	server, file := httptest.NewServer(serve), filepath.Join(t.TempDir(), "credentials")
	t.Cleanup(server.Close)
	testkit.Must(0, os.WriteFile(file, []byte("[default]\r\naws_access_key_id = ann\r\naws_secret_access_key = secret\r\n"), 0o600))
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", t.TempDir())
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_REGION", "here")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
}

func TestBadSettingsAreNamedAndNothingIsAsked(t *testing.T) {
	for _, c := range []struct{ location, variable, value, says string }{
		{location: "s3://", says: "s3://BUCKET/PREFIX"},
		{location: "s3://ann:hunter2@recordings/cup", says: "s3://BUCKET/PREFIX"},
		{location: "s3://recordings/a/../b", says: "prefix"},
		{"s3://recordings", "AWS_ENDPOINT_URL", "127.0.0.1:9000", "AWS_ENDPOINT_URL must be"},
		{"s3://recordings", "AWS_SHARED_CREDENTIALS_FILE", "/none", "needs credentials"},
	} {
		useStore(t, func(_ http.ResponseWriter, r *http.Request) { t.Error("it asks for", r.URL) })
		if c.variable != "" {
			t.Setenv(c.variable, c.value)
		}
		if _, err := Open(c.location); !strings.Contains(fmt.Sprint(err), c.says) || strings.Contains(fmt.Sprint(err), "hunter2") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestOnlyTheStoresWordMakesAnObjectMissing(t *testing.T) {
	useStore(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=ann/") {
			t.Errorf("the request has %q", r.Header.Get("Authorization"))
		}
		code := strings.TrimPrefix(r.URL.Path, "/recordings/cup/")
		if code == "short" {
			w.Header().Set("Content-Length", "100")
			w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		} else {
			w.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	})
	store := testkit.Must(Open("S3://recordings/cup/"))
	for code, missing := range map[string]bool{"NoSuchKey": true, "NoSuchBucket": false, "short": false} {
		if _, err := store.Get(t.Context(), code); err == nil || errors.Is(err, fs.ErrNotExist) != missing {
			t.Errorf("%s gives %v", code, err)
		}
	}
}
