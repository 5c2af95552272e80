package transport

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// record returns a datagram with the given record number and content.
func record(number int, content string) []byte { return fmt.Appendf(nil, "%13d%s", number, content) }

type turnsOf func() func()

func (f turnsOf) Flight() func() { return f() }

func TestFlightsWaitForTheirTurnsWithoutRepeatsOrFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held heldFlight
		var sizes []int
		turns, ended := make(chan struct{}), 0
		hold := func(number int, content string) {
			held.hold(record(number, content), turnsOf(func() func() { <-turns; return func() { ended++ } }), func(flight [][]byte) { sizes = append(sizes, len(flight)) })
		}
		giveTurn := func() {
			if synctest.Wait(); len(sizes) > ended {
				t.Error("a flight was digested outside a turn")
			}
			turns <- struct{}{}
			synctest.Wait()
		}
		for number := range 3 {
			hold(number, "hello")
		}
		giveTurn()
		for i := range 10 * longestFlight {
			hold(i, fmt.Sprint("one more without end: ", i))
		}
		giveTurn()
		hold(0, "for a session that then ends")
		held.take()
		if giveTurn(); !slices.Equal(sizes, []int{1, longestFlight}) || ended != 3 || held.tended {
			t.Errorf("%d turns ended, and digested flights of %v datagrams", ended, sizes)
		}
	})
}

func TestADigestedFlightHasBeenAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity, err := NewIdentity()
		if err != nil {
			t.Fatal(err)
		}
		hellos, replies := make(chan []byte, longestFlight), make(chan []byte, longestFlight)
		config := func(client bool, out chan []byte) DTLSConfig {
			return DTLSConfig{Client: client, Identity: identity, Send: func(d []byte) { out <- bytes.Clone(d) }, Done: func(*Keys, error) {}}
		}
		client, server := StartDTLS(config(true, hellos)), newDTLS(config(false, replies))
		defer client.Close()
		defer server.Close()
		began := time.Now()
		if server.digest([][]byte{<-hellos}); len(replies) == 0 || time.Since(began) > 0 {
			t.Errorf("%d datagrams had been sent after %v", len(replies), time.Since(began))
		}
	})
}

func TestAReaderThatHangsIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := newPipe(nil), time.Now()
		for range 10 {
			p.receive(record(0, "never read"))
			p.awaitRead()
		}
		if waited := time.Since(began); waited != longestRead {
			t.Errorf("the worker waited %v", waited)
		}
	})
}
