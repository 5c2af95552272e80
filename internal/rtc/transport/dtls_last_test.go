package transport

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/protocol"

	"spillway.example/spillway/internal/base/testkit"
)

// brittle is a handshake with a peer that, like ffmpeg, must get no record once it is done, and repeats nothing from then on.
type brittle struct {
	ours, peer         *DTLS
	ourKeys, peerKeys  atomic.Pointer[Keys]
	crossed, lateCount atomic.Int32
}

var brittleIdentity = testkit.Must(NewIdentity())

// shakeWithBrittle loses the given datagram, counted over both directions.
func shakeWithBrittle(client bool, roundTrip time.Duration, lost int32) *brittle {
	return shakeThrough(client, brittleIdentity, roundTrip, func(number int32, _ []byte) bool { return number != lost })
}

// shakeThrough has the peer show the given identity, and lets each datagram be changed or lost.
func shakeThrough(client bool, shown *Identity, roundTrip time.Duration, passes func(number int32, datagram []byte) bool) *brittle {
	identity, b := brittleIdentity, new(brittle)
	way := func(arrive func([]byte)) func([]byte) {
		return func(datagram []byte) {
			if datagram := bytes.Clone(datagram); passes(b.crossed.Add(1), datagram) {
				time.AfterFunc(roundTrip/2, func() { arrive(datagram) })
			}
		}
	}
	b.ours = newDTLS(DTLSConfig{
		Client: client, Sparing: true, Brittle: true, Identity: identity, RemoteFingerprint: identity.Fingerprint(),
		Done: func(keys *Keys, _ error) { b.ourKeys.Store(keys) },
		Send: way(func(datagram []byte) {
			if b.peerKeys.Load() == nil {
				b.peer.Receive(datagram)
			} else if !isAlert(datagram) && ffmpegTakesForDTLS(datagram) {
				b.lateCount.Add(1)
			}
		}),
	})
	b.peer = newDTLS(DTLSConfig{
		Client: !client, Identity: shown, RemoteFingerprint: identity.Fingerprint(),
		Done: func(keys *Keys, _ error) { b.peerKeys.Store(keys) },
		Send: way(func(datagram []byte) { b.ours.Receive(datagram) }),
	})
	b.ours.start()
	b.peer.start()
	return b
}

func ffmpegTakesForDTLS(datagram []byte) bool {
	return datagram[0] >= 20 && datagram[1] == 0xfe && (datagram[2] == 0xff || datagram[2] == 0xfd)
}

func (b *brittle) close() {
	b.ours.Close()
	b.peer.Close()
	time.Sleep(time.Second)
}

// sendMedia has the peer send for a while, from when it has keys.
func (b *brittle) sendMedia(lasting, roundTrip time.Duration) {
	const interval = 20 * time.Millisecond
	for range lasting / interval {
		time.Sleep(interval)
		if keys := b.peerKeys.Load(); keys != nil {
			packet := testkit.Must(keys.SealRTP(somePacket()))
			time.AfterFunc(roundTrip/2, func() { b.ours.overhear(packet) })
		}
	}
}

// isFinishedAlone reports whether a datagram is a server's last flight.
func isFinishedAlone(datagram []byte) bool {
	return protocol.ContentType(bytes.TrimPrefix(datagram, ignoredRecord)[0]) == protocol.ContentTypeChangeCipherSpec
}

func somePacket() []byte {
	return []byte("\x80\x60\x00\x01\x00\x00\x00\x00\x00\x00\x00\x07a packet with room for a tag")
}

func TestASenderGetsNoRecordAfterItsHandshake(t *testing.T) {
	for _, client := range []bool{true, false} {
		for _, roundTrip := range []time.Duration{10 * time.Millisecond, 160 * time.Millisecond, 500 * time.Millisecond} {
			for lost := range int32(12) {
				t.Run(fmt.Sprint(client, roundTrip, lost), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						b := shakeWithBrittle(client, roundTrip, lost)
						defer b.close()
						b.sendMedia(5*time.Second, roundTrip)
						if b.ourKeys.Load() == nil || b.peerKeys.Load() == nil || b.lateCount.Load() > 0 {
							t.Errorf("our keys %p, the peer's %p, and %d late datagrams", b.ourKeys.Load(), b.peerKeys.Load(), b.lateCount.Load())
						}
					})
				})
			}
		}
	}
}

func TestANetworksCopyOfOurLastFlightIsNoRecordToASender(t *testing.T) {
	for _, client := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var sent atomic.Pointer[[]byte]
			b := shakeThrough(client, brittleIdentity, 10*time.Millisecond, func(_ int32, datagram []byte) bool {
				if changesCipher(datagram) && isFinishedAlone(datagram) != client {
					sent.Store(&datagram)
				}
				return true
			})
			defer b.close()
			time.Sleep(100 * time.Millisecond)
			b.ours.config.Send(*sent.Load())
			if time.Sleep(time.Second); b.ourKeys.Load() == nil || b.peerKeys.Load() == nil || b.lateCount.Load() > 0 {
				t.Errorf("our keys %p, the peer's %p, and %d late datagrams", b.ourKeys.Load(), b.peerKeys.Load(), b.lateCount.Load())
			}
		})
	}
}

func TestASenderThatDropsADatagramForAnUnknownRecordStillConnects(t *testing.T) {
	for _, client := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			b := shakeThrough(client, brittleIdentity, 10*time.Millisecond, func(_ int32, datagram []byte) bool { return ffmpegTakesForDTLS(datagram) })
			defer b.close()
			if time.Sleep(1200 * time.Millisecond); b.ourKeys.Load() == nil || b.peerKeys.Load() == nil || b.lateCount.Load() > 0 {
				t.Errorf("our keys %p, the peer's %p, and %d late datagrams", b.ourKeys.Load(), b.peerKeys.Load(), b.lateCount.Load())
			}
		})
	}
}

func TestOnlyAuthenticMediaStandsInForTheFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const finished = 4
		b := shakeWithBrittle(true, 10*time.Millisecond, finished)
		defer b.close()
		for range 100 {
			b.ours.overhear(somePacket())
			time.Sleep(7 * time.Millisecond)
		}
		if b.peerKeys.Load() == nil || b.ourKeys.Load() != nil {
			t.Errorf("our keys %p, the peer's %p", b.ourKeys.Load(), b.peerKeys.Load())
		}
	})
}

// The server's Finished would have shown that both sides saw the same handshake. Without it,
// whichever byte of the flights before is changed on the way, we must not get keys that the peer does not share.
func TestMediaCannotConfirmAHandshakeThatWasTamperedWith(t *testing.T) {
	const hello, serverFlight, stride = 1, 2, 3
	var confirmed, refused int
	for _, changed := range []int32{hello, serverFlight} {
		for at, more := 0, true; more; at += stride {
			synctest.Test(t, func(t *testing.T) {
				b := shakeThrough(true, brittleIdentity, 10*time.Millisecond, func(number int32, datagram []byte) bool {
					if number == changed {
						if more = at < len(datagram); more {
							datagram[at] ^= 1
						}
					}
					return !isFinishedAlone(datagram)
				})
				defer b.close()
				b.sendMedia(time.Second, 10*time.Millisecond)
				switch ours, theirs := b.ourKeys.Load(), b.peerKeys.Load(); {
				case ours == nil:
					refused++
				case theirs == nil || ours.profile != theirs.profile:
					t.Errorf("byte %d of flight %d: the peer does not share our keys", at, changed)
				default:
					confirmed++ // a record's own header is no part of the transcript, and a flight that is dropped comes again
				}
			})
		}
	}
	t.Logf("%d confirmed, %d refused", confirmed, refused)
	if confirmed == 0 || refused < 3*confirmed {
		t.Errorf("%d handshakes were confirmed and %d refused", confirmed, refused)
	}
}

func TestMediaDoesNotVouchForTheWrongCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := shakeThrough(true, testkit.Must(NewIdentity()), 10*time.Millisecond, func(_ int32, datagram []byte) bool {
			if changesCipher(datagram) {
				t.Error("we sent our key share, from which the impostor could derive keys")
			}
			return true
		})
		defer b.close()
		if b.sendMedia(time.Second, 10*time.Millisecond); b.ourKeys.Load() != nil {
			t.Error("we have keys")
		}
	})
}

// A server is done before its client, and by the time that it learns of the loss it has no connection left.
func TestALostLastFlightIsSentAgainUntilThePeerHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lost = 3
		var copies atomic.Int32
		var clientFlight atomic.Pointer[[]byte]
		b := shakeThrough(false, brittleIdentity, 10*time.Millisecond, func(_ int32, datagram []byte) bool {
			if isFinishedAlone(datagram) {
				return copies.Add(1) > lost
			}
			if changesCipher(datagram) {
				clientFlight.Store(&datagram)
			}
			return true
		})
		defer b.close()
		if time.Sleep(7 * time.Second); b.peerKeys.Load() == nil {
			t.Fatal("the peer has no keys")
		}
		b.ours.Settle()
		b.ours.Receive(*clientFlight.Load())
		if time.Sleep(time.Second); b.lateCount.Load() > 0 {
			t.Error("a settled server still answers")
		}
	})
}

// Without the extended master secret, a peer's keys do not depend on what it has seen of the handshake.
func TestMediaStandsInOnlyWithTheExtendedMasterSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ours *DTLS
		theirs := newPipe(func(datagram []byte) {
			if !isFinishedAlone(datagram) {
				ours.Receive(datagram)
			}
		}, nil)
		done := make(chan *Keys, 1)
		config := DTLSConfig{
			Client: true, Sparing: true, Brittle: true, Identity: brittleIdentity, RemoteFingerprint: brittleIdentity.Fingerprint(),
			Send: theirs.receive, Done: func(keys *Keys, _ error) { done <- keys },
		}
		ours = newDTLS(config)
		options := []dtls.ServerOption{dtls.WithExtendedMasterSecret(dtls.DisableExtendedMasterSecret)}
		for _, option := range config.options() {
			options = append(options, option)
		}
		peer := testkit.Must(dtls.ServerWithOptions(theirs, pipeAddr, options...))
		defer peer.Close()
		if ours.start(); peer.Handshake() == nil {
			state, _ := peer.ConnectionState()
			ours.overhear(testkit.Must(testkit.Must(NewKeys(&state, AESGCM, false)).SealRTP(somePacket())))
		}
		if <-done != nil {
			t.Error("we have keys")
		}
	})
}
