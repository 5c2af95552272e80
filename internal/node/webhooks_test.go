package node

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestWebhooksAreSignedAndOneStreamsFailuresHoldUpNoOther(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		key := testkit.Must(base64.StdEncoding.DecodeString(strings.TrimPrefix(webhook.Key(testkit.Must(secret.Parse(c.secret))), "whsec_")))
		c.write(c.secretFile, secret.Generate()+"\n"+c.secret+"\n") // the receiver has yet to get the new key
		var got []string
		broken := true
		server := http.Server{ReadTimeout: ample, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var event webhook.Payload
			body, mac := testkit.Must(io.ReadAll(r.Body)), hmac.New(sha256.New, key)
			mac.Write([]byte(r.Header.Get("webhook-id") + "." + r.Header.Get("webhook-timestamp") + "." + string(body)))
			switch {
			case json.Unmarshal(body, &event) != nil, !slices.Contains(strings.Fields(r.Header.Get("webhook-signature")), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))):
				t.Errorf("%s came with %v", body, r.Header)
			case broken && event.Data.Stream == "slow":
				<-r.Context().Done()
			case broken && event.Data.Stream == "moved":
				http.Redirect(w, r, "/login", http.StatusFound)
			default:
				got = append(got, fmt.Sprint(event.Data.Stream, " ", event.Type, " ", event.Data.Live))
			}
		})}
		go func() {
			_ = server.Serve(testkit.Must(virtual.Machine().Listen(netip.MustParseAddrPort("127.0.0.1:80"))))
		}()
		defer server.Close()
		n := c.add("all", "origin,edge", func(c *Config) { c.Webhook = "http://127.0.0.1/hook?password=hunter2" })
		slow := c.publish(n, "slow", 0)
		c.publish(n, "moved", 0)
		game := c.publish(n, "game", 0)
		time.Sleep(time.Second)
		slow.Close()
		game.Close()
		if time.Sleep(2500 * time.Millisecond); !slices.Equal(got, []string{"game stream.started true", "game stream.ended false"}) {
			t.Errorf("the receiver has %q", got)
		}
		c.eventually("an attempt times out", func() bool { return os.IsTimeout(n.webhooks.Stats().Problem) })
		if warnings := fmt.Sprint(n.report().Warnings); strings.Contains(warnings, "hunter2") || !strings.Contains(warnings, "3 webhooks") {
			t.Error(warnings)
		}
		broken = false
		c.eventually("all are delivered", func() bool { return len(got) == 5 && len(n.report().Warnings) == 0 })
		if slices.Index(got, "slow stream.started true") > slices.Index(got, "slow stream.ended false") {
			t.Errorf("the receiver has %q", got)
		}
	})
}
