package node

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/sim/virtual"
)

// namelessOffers gives each offer the flags of 0.6.0's clients, which move by themselves and ask for no names.
type namelessOffers struct{}

func (namelessOffers) RoundTrip(request *http.Request) (*http.Response, error) {
	offer := strings.Replace(string(testkit.Must(io.ReadAll(request.Body))), "\r\nm=", "\r\na="+sdp.Overlap+"\r\nm=", 1)
	request = request.Clone(request.Context())
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader(offer)), int64(len(offer))
	return http.DefaultTransport.RoundTrip(request)
}

func TestAnEdgeWithBackupsServesASessionThatMayHaveNone(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*migratingFleet, *dial.Conn){
		"an ICE restart": func(f *migratingFleet, conn *dial.Conn) { f.restartICE(conn) },
		"a lost feed":    func(f *migratingFleet, _ *dial.Conn) { f.origin.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				f := newMigratingFleet(t)
				f.web = &http.Client{Transport: namelessOffers{}}
				conn := f.open(f.token(token.Watch, "cup"), dial.Options{})
				if time.Sleep(time.Second); len(conn.Grant.Answer.Backups) > 0 || f.edges[0].edge.Stats().Viewers != 1 {
					t.Fatal("the session has backups, or no seat")
				}
				befall(f, conn)
				time.Sleep(2 * time.Second)
				<-f.edges[0].Drain()
				f.awaitGoodbye(conn)
			})
		})
	}
}
