package transport

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"spillway.example/spillway/internal/base/testkit"
)

// record returns a datagram with the given record number and content.
func record(number int, content string) []byte { return fmt.Appendf(nil, "%13d%s", number, content) }

type turnsOf func() func()

func (f turnsOf) Flight() func() { return f() }

func TestFlightsWaitForTheirTurnsWithoutRepeatsOrFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		turns, read := make(chan struct{}), 0
		p := newPipe(nil, turnsOf(func() func() {
			if <-turns; read > 0 {
				t.Error("a datagram was read outside a turn")
			}
			return func() { sizes, read = append(sizes, read), 0 }
		}))
		go func() {
			for _, _, err := p.ReadFrom(nil); err == nil; _, _, err = p.ReadFrom(nil) {
				read++
			}
		}()
		giveTurn := func() {
			turns <- struct{}{}
			synctest.Wait()
		}
		for number := range 3 {
			p.receive(record(number, "hello"))
		}
		giveTurn()
		for i := range 10 * longestFlight {
			p.receive(record(i, fmt.Sprint("one more without end: ", i)))
		}
		giveTurn()
		p.receive(record(0, "for a session that then ends"))
		synctest.Wait()
		p.Close()
		if giveTurn(); !slices.Equal(sizes, []int{1, longestFlight, 0}) {
			t.Errorf("the turns that ended had %v datagrams", sizes)
		}
	})
}

func TestATurnEndsOnceItsFlightHasBeenAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := testkit.Must(NewIdentity())
		hellos, replies, answered := make(chan []byte, longestFlight), make(chan []byte, longestFlight), make(chan int, 1)
		config := func(client bool, out chan []byte, turns Turns) DTLSConfig {
			return DTLSConfig{Client: client, Identity: identity, Turns: turns, Send: func(d []byte) { out <- bytes.Clone(d) }, Done: func(*Keys, error) {}}
		}
		client := StartDTLS(config(true, hellos, nil))
		defer client.Close()
		server := newDTLS(config(false, replies, turnsOf(func() func() { return func() { answered <- len(replies) } })))
		defer server.Close()
		began := time.Now()
		server.Receive(<-hellos)
		if sent := <-answered; sent == 0 || time.Since(began) > 0 {
			t.Errorf("%d datagrams had been sent after %v", sent, time.Since(began))
		}
	})
}

func TestAReaderThatHangsLosesItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, ended := time.Now(), make(chan time.Duration, 10)
		p := newPipe(nil, turnsOf(func() func() { return func() { ended <- time.Since(began) } }))
		p.receive(record(0, "the last to be read"))
		if _, _, err := p.ReadFrom(nil); err != nil {
			t.Fatal(err)
		}
		p.receive(record(1, "never read"))
		time.Sleep(time.Second)
		if p.Close(); len(ended) != 1 || <-ended != longestTurn {
			t.Error("the turn did not end once, and in time")
		}
	})
}

// Pion's reader can wait for one thing only: that we take what it has read. We never do.
// The peer here is authentic, and puts more data than Pion buffers on either side of its Finished.
func TestDataThatNobodyReadsHoldsNoTurn(t *testing.T) {
	const each = 6
	for before := range each + 1 {
		synctest.Test(t, func(t *testing.T) {
			var ours *DTLS
			var last [][]byte // the records from its ChangeCipherSpec on
			theirs := newPipe(func(datagram []byte) {
				if len(last) == 0 && !changesCipher(datagram) {
					ours.Receive(datagram)
				} else {
					last = append(last, testkit.Must(recordlayer.UnpackDatagram(bytes.Clone(datagram)))...)
				}
			}, nil)
			done := make(chan error, 1)
			config := DTLSConfig{Identity: brittleIdentity, RemoteFingerprint: brittleIdentity.Fingerprint()}
			peer := testkit.Must(config.open(theirs))
			defer peer.Close()
			config.Client, config.Send, config.Done = true, theirs.receive, func(_ *Keys, err error) { done <- err }
			config.Turns = turnsOf(func() func() {
				began := time.Now()
				return func() {
					if held := time.Since(began); held > 0 {
						t.Errorf("with %d records before the Finished, a turn was held for %v", before, held)
					}
				}
			})
			ours = newDTLS(config)
			ours.start()
			for range each {
				testkit.Must(peer.Write([]byte("data")))
			}
			change, finished, data := last[:1], last[1:2], last[2:]
			ours.Receive(slices.Concat(slices.Concat(change, data[:before], finished, data[before:])...))
			if err := <-done; err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second)
		})
	}
}
