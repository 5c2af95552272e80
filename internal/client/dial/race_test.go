package dial

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeadAddressOfANameCostsAQuarterOfASecond(t *testing.T) {
	for alive, want := range map[string]time.Duration{"live.example:443": 0, "192.0.2.2:443": attemptDelay, "192.0.2.3:443": 2 * attemptDelay, "none": time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			r := racer{
				dial: func(ctx context.Context, _, address string) (net.Conn, error) {
					if address == alive {
						conn, _ := net.Pipe()
						return conn, nil
					}
					<-ctx.Done()
					return nil, ctx.Err()
				},
				lookUp: func(context.Context, string) ([]string, error) {
					return []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"}, nil
				},
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			if conn, err := r.DialContext(ctx, "tcp", "live.example:443"); time.Since(began) != want || (conn == nil) != (alive == "none") || (conn == nil) == (err == nil) {
				t.Errorf("with %s alive it took %v: %v", alive, time.Since(began), err)
			}
		})
	}
}
