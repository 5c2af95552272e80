package handshake

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/dtls/v3/pkg/protocol"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"spillway.example/spillway/internal/base/testkit"
)

const label = "EXTRACTOR-dtls_srtp"

var (
	profiles         = []Profile{dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80}
	errStranger      = errors.New("not the certificate that was expected")
	alice, bob, evan = newConfig(), newConfig(), newConfig()
)

func newConfig() Config {
	certificate := testkit.Must(selfsign.GenerateSelfSigned())
	return Config{Certificate: certificate.Certificate[0], Key: certificate.PrivateKey.(*ecdsa.PrivateKey), Profiles: profiles}
}

func (c Config) expecting(peer []byte) Config {
	c.Peer = func(certificate []byte) (*x509.Certificate, error) {
		if !bytes.Equal(certificate, peer) {
			return nil, errStranger
		}
		return x509.ParseCertificate(certificate)
	}
	return c
}

func newPair() (client, server *Conn) {
	return testkit.Must(Client(alice.expecting(bob.Certificate))), Server(bob.expecting(alice.Certificate))
}

// shake passes the four flights through a network, and returns the first error.
func shake(client, server *Conn, network func(flight int, datagram []byte) [][]byte) error {
	from, to := client, server
	for flight := range 4 {
		for _, datagram := range network(flight, from.Flight()) {
			if _, err := to.Receive(bytes.Clone(datagram)); err != nil {
				return err
			}
		}
		from, to = to, from
	}
	return nil
}

func perfect(_ int, datagram []byte) [][]byte { return [][]byte{datagram} }

func requireAgreement(t *testing.T, client, server *Conn) {
	t.Helper()
	ours, err := client.ExportKeyingMaterial(label, nil, 56)
	theirs, _ := server.ExportKeyingMaterial(label, nil, 56)
	if err != nil || !bytes.Equal(ours, theirs) || client.Profile() != server.Profile() {
		t.Fatalf("the keys are %x and %x: %v", ours, theirs, err)
	}
}

func recordsOf(datagram []byte) [][]byte { return testkit.Must(recordlayer.UnpackDatagram(datagram)) }

// fragmented cuts a plain record's message into records of their own, which may overlap.
func fragmented(random *rand.Rand, record []byte) (records [][]byte) {
	f, _, ok := cutFragment(record[recordlayer.FixedHeaderSize:])
	if !ok || record[4] != plain || f.Length == 0 {
		return [][]byte{record}
	}
	for offset := 0; offset < len(f.data); {
		start, end := max(offset-random.IntN(8), 0), min(offset+1+random.IntN(150), len(f.data))
		f.FragmentOffset, f.FragmentLength, offset = uint32(start), uint32(end-start), end
		records = append(records, new(recordLayer).append(nil, protocol.ContentTypeHandshake, plain, append(testkit.Must(f.Marshal()), f.data[start:end]...)))
	}
	return records
}

func TestFlightsMayBeCutShuffledAndRepeated(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		client, server := newPair()
		if err := shake(client, server, func(_ int, datagram []byte) (all [][]byte) {
			for _, record := range recordsOf(datagram) {
				for range 1 + random.IntN(2) {
					all = append(all, fragmented(random, record)...)
				}
			}
			random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			return all
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		requireAgreement(t, client, server)
	}
}

func TestNoByteOfAMessageCanBeChanged(t *testing.T) {
	for flight := range 4 {
		for place, more := 0, true; more; place++ {
			client, server := newPair()
			more = false
			_ = shake(client, server, func(n int, datagram []byte) [][]byte {
				left := place
				for _, record := range recordsOf(datagram) {
					content := record[recordlayer.FixedHeaderSize:]
					if n == flight && record[0] == byte(protocol.ContentTypeHandshake) {
						if 0 <= left && left < len(content) {
							content[left], more = content[left]^1<<(place%8), true
						}
						left -= len(content)
					}
				}
				return [][]byte{datagram}
			})
			if more && (client.Done() || server.Done() && flight < 3) {
				t.Fatalf("byte %d of flight %d was changed, and the handshake is done", place, flight)
			}
		}
	}
}

// A certificate is public, so showing the right one proves nothing.
func TestOnlyTheHolderOfTheExpectedKeyGetsThrough(t *testing.T) {
	for name, impostor := range map[string]func(genuine Config) Config{
		"another certificate": func(Config) Config { return evan },
		"another key":         func(genuine Config) Config { genuine.Key = evan.Key; return genuine },
	} {
		client, server := testkit.Must(Client(impostor(alice).expecting(bob.Certificate))), Server(bob.expecting(alice.Certificate))
		if err := shake(client, server, perfect); err == nil || server.Done() {
			t.Errorf("a client with %s got through", name)
		}
		client, server = testkit.Must(Client(alice.expecting(bob.Certificate))), Server(impostor(bob).expecting(alice.Certificate))
		if err := shake(client, server, perfect); err == nil || client.Done() {
			t.Errorf("a server with %s got through", name)
		}
	}
}

// Each client here has a consistent transcript and a correct Finished, but leaves out a step.
func TestAClientCannotSkipItsProof(t *testing.T) {
	for name, c := range map[string]struct{ certificate, verify, complete bool }{
		"nothing":         {certificate: true, verify: true, complete: true},
		"the signature":   {certificate: true},
		"the certificate": {verify: true},
		"both":            {},
	} {
		client, server := newPair()
		testkit.Must(server.Receive(client.Flight()))
		records := recordsOf(server.Flight())
		for _, record := range records[:len(records)-1] {
			testkit.Must(client.Receive(record))
		}
		client.transcript = append(client.transcript, records[len(records)-1][recordlayer.FixedHeaderSize:]...)
		client.newFlight(nil)
		client.share = testkit.Must(server.share.Curve().GenerateKey(nil))
		var err error
		if c.certificate {
			err = client.write(client.certificate())
		}
		err = errors.Join(err, client.write(&message.MessageClientKeyExchange{PublicKey: client.share.PublicKey().Bytes()}), client.deriveKeys())
		if c.verify {
			err = errors.Join(err, client.writeCertificateVerify())
		}
		if err = errors.Join(err, client.writeFinished()); err != nil {
			t.Fatal(err)
		}
		if _, err = server.Receive(client.Flight()); server.Done() != c.complete || (err == nil) != c.complete {
			t.Errorf("leaving out %s: done %v, error %v", name, server.Done(), err)
		}
		if _, err := server.ExportKeyingMaterial(label, nil, 56); (err == nil) != c.complete {
			t.Errorf("leaving out %s: keys are exported with error %v", name, err)
		}
	}
}

func TestAPlainFinishedDoesNotCount(t *testing.T) {
	client, server := newPair()
	err := shake(client, server, func(flight int, datagram []byte) [][]byte {
		if flight != 2 {
			return [][]byte{datagram}
		}
		records, finished := recordsOf(datagram), client.flight[len(client.flight)-message.HeaderLength-12:]
		return append(records[:len(records)-1], new(recordLayer).append(nil, protocol.ContentTypeHandshake, plain, finished))
	})
	if err != nil || server.Done() {
		t.Errorf("done %v, error %v", server.Done(), err)
	}
}

func TestASealedFinishedOfAnotherTranscriptDoesNotCount(t *testing.T) {
	for _, wrong := range []int{2, 3} { // the client's last flight, and the server's
		client, server := newPair()
		from, to := client, server
		for range wrong {
			testkit.Must(to.Receive(from.Flight()))
			from, to = to, from
		}
		from.flight[len(from.flight)-1] ^= 1
		if _, err := to.Receive(from.Flight()); !errors.Is(err, errFinished) || to.Done() {
			t.Errorf("flight %d: got %v", wrong, err)
		}
	}
}

func TestOnlyAnAuthenticGoodbyeCountsAndNoNonceIsUsedTwice(t *testing.T) {
	client, server := newPair()
	stranger, strangersServer := newPair()
	early := stranger.Goodbye()
	if err := errors.Join(shake(client, server, perfect), shake(stranger, strangersServer, perfect)); err != nil {
		t.Fatal(err)
	}
	sealedRecords := [][]byte{recordsOf(server.Flight())[1], recordsOf(server.Flight())[1]}
	server.Settle()
	reflected := server.Goodbye()
	for _, forged := range [][]byte{early, stranger.Goodbye(), bytes.Clone(reflected)} {
		if _, err := server.Receive(forged); err != nil {
			t.Errorf("%x: %v", forged, err)
		}
	}
	if _, err := server.Receive(client.Goodbye()); !errors.Is(err, ErrPeerClosed) {
		t.Errorf("the true goodbye: %v", err)
	}
	var nonces []string
	for _, record := range append(sealedRecords, reflected) {
		nonces = append(nonces, string(record[recordlayer.FixedHeaderSize:][:8]))
	}
	if len(slices.Compact(slices.Sorted(slices.Values(nonces)))) != len(nonces) {
		t.Errorf("nonces %x", nonces)
	}
}

// FuzzReceive puts any datagram before each flight and after the last. Neither side may panic, or be done with keys that the other lacks.
func FuzzReceive(f *testing.F) {
	client, server := newPair()
	_ = shake(client, server, func(flight int, datagram []byte) [][]byte {
		f.Add(uint8(flight), bytes.Clone(datagram))
		return [][]byte{datagram}
	})
	f.Fuzz(func(t *testing.T, before uint8, stray []byte) {
		client, server := newPair()
		_ = shake(client, server, func(flight int, datagram []byte) [][]byte {
			if flight == int(before%4) {
				return [][]byte{stray, datagram}
			}
			return [][]byte{datagram}
		})
		if client.Done() {
			requireAgreement(t, client, server)
		}
		for _, c := range []*Conn{client, server} {
			c.Settle()
			if _, err := c.Receive(bytes.Clone(stray)); errors.Is(err, ErrPeerClosed) {
				t.Error("it passed for a goodbye")
			}
		}
	})
}
