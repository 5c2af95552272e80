package status

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAClientTakesBracketsAroundAnyHostAsANodeDoes(t *testing.T) {
	admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"name": "a"}`) }))
	defer admin.Close()
	address := admin.Listener.Addr().(*net.TCPAddr)
	if self, err := (Client{URL: fmt.Sprintf("[%s]:%d", address.IP, address.Port)}).Self(t.Context()); self.Name != "a" {
		t.Error(err)
	}
}
