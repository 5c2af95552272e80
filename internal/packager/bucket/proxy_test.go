package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestA404ThatIsNotTheStoresMakesNothingMissing(t *testing.T) {
	pages := map[string]string{"store": "<Error><Code>NoSuchKey</Code></Error>", "bare": "", "text": "404 page not found", "page": "<html><body>No route</body></html>"}
	useStore(t, func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, pages[strings.TrimPrefix(r.URL.Path, "/recordings/")])
	})
	store := testkit.Must(Open("s3://recordings"))
	for name := range pages {
		_, unread := store.Get(t.Context(), name)
		has, err := store.Has(t.Context(), name)
		if missing := name == "store"; unread == nil || errors.Is(unread, fs.ErrNotExist) != missing || has || (err == nil) != missing {
			t.Errorf("%s: Get gives %v, and Has %v and %v", name, unread, has, err)
		}
	}
}

// A request that has failed may still take effect, so the caller must know of it before it writes more to that name.
func TestAJournalIsSentInASingleRequest(t *testing.T) {
	var requests atomic.Int32
	useStore(t, func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 1 {
			w.WriteHeader(http.StatusGatewayTimeout)
		}
	})
	store := testkit.Must(Open("s3://recordings"))
	for name, repeats := range map[string]bool{"takes/a.journal": false, "opus-1.m4s": true} {
		requests.Store(0)
		if err := store.Put(t.Context(), name, []byte("x")); (err == nil) != repeats || (requests.Load() > 1) != repeats {
			t.Errorf("%s took %d requests, with %v", name, requests.Load(), err)
		}
	}
}
