package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"spillway.example/spillway/internal/base/testkit"
)

// Packets of several sources are lost, repeated, reordered and damaged, through two wraps of their numbers.
func TestAnOpenerAgreesWithPion(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 8))
	keys := &Keys{profile: AESGCM, remoteKey: [16]byte{1, 2, 3}, remoteSalt: [12]byte{4, 5, 6}}
	context := func(options ...srtp.ContextOption) *srtp.Context {
		return testkit.Must(srtp.CreateContext(keys.remoteKey[:], keys.remoteSalt[:], srtp.ProtectionProfile(AESGCM), options...))
	}
	sender, opener, into := context(), keys.Opener(), new(Opened)
	keys.in = context(srtp.SRTPReplayDetectorFactory(newReplayRing))
	numbers, opened := []uint16{0, 30_000, 65_500}, 0
	var recent [][]byte
	for range 6000 {
		source := random.IntN(len(numbers))
		numbers[source] += uint16(1 + random.IntN(130))
		packet := rtp.Packet{Header: rtp.Header{Version: 2, SSRC: uint32(source), SequenceNumber: numbers[source]}, Payload: make([]byte, random.IntN(1150))}
		if random.IntN(2) == 0 {
			packet.Padding, packet.Header.PaddingSize = true, byte(1+random.IntN(255))
			_ = packet.SetExtension(3, []byte{1, 2})
		}
		recent = append(recent[max(0, len(recent)-40):], testkit.Must(sender.EncryptRTP(nil, testkit.Must(packet.Marshal()), nil)))
		for _, sealed := range [][]byte{recent[len(recent)-1], recent[random.IntN(len(recent))]} {
			switch sealed = slices.Clone(sealed); random.IntN(8) {
			case 0:
				continue
			case 1:
				sealed[random.IntN(len(sealed))] ^= 1 << random.IntN(8)
			case 2:
				sealed = sealed[:random.IntN(len(sealed))]
			}
			got, gotErr := opener.Open(sealed, into)
			want, wantErr := keys.OpenRTP(sealed, new(rtp.Header))
			if (gotErr == nil) != (wantErr == nil) || !bytes.Equal(got, want) {
				t.Fatalf("after %d packets: %d bytes (%v), want %d (%v)", opened, len(got), gotErr, len(want), wantErr)
			}
			if gotErr == nil {
				opened++
			}
		}
	}
	if opened < 3000 {
		t.Errorf("only %d packets were opened", opened)
	}
}

func TestAnOpenerSealsRTCPAsPionDoes(t *testing.T) {
	keys := &Keys{profile: AESGCM, localKey: [16]byte{1, 2, 3}, localSalt: [12]byte{4, 5, 6}}
	keys.out = testkit.Must(srtp.CreateContext(keys.localKey[:], keys.localSalt[:], srtp.ProtectionProfile(AESGCM)))
	opener, room := keys.Opener(), new(Opened)
	for size := 8; size <= 1400; size += 4 {
		compound := append([]byte{0x80, 201, 0, 0, 0, 0, 0, 1}, bytes.Repeat([]byte{byte(size)}, size-8)...)
		want := testkit.Must(keys.SealRTCP(slices.Clone(compound)))
		if got := testkit.Must(opener.SealRTCP(compound, room)); !bytes.Equal(got, want) {
			t.Fatalf("%d bytes: got %x, want %x", size, got, want)
		}
	}
}

func FuzzAPaddedHeaderIsParsedAsPionDoes(f *testing.F) {
	f.Add([]byte{0x31, 7, 7}, []byte{0x31, 0, 0}, uint8(40))
	f.Add([]byte{0x31, 7, 7}, []byte{0x31, 8, 8, 0, 0x52, 1, 2, 3}, uint8(2))
	f.Add([]byte{0x41, 7, 7}, append(make([]byte, 30), 0x31, 7, 7), uint8(9))
	f.Fuzz(func(t *testing.T, first, second []byte, words uint8) {
		var got Opened
		for i, extensions := range [][]byte{first, first, second, second, first} {
			n := byte(i)
			packet := slices.Concat([]byte{0x90 | n&1<<5, n<<7 | n, n, 1, n, 0, 0, 2, n, 0, 0, 3, 0xbe, 0xde, 0, words}, extensions, make([]byte, 300))
			var want rtp.Header
			_, wantErr := want.Unmarshal(packet)
			if err := got.parse(packet); (err == nil) != (wantErr == nil) || err == nil && fmt.Sprint(got.Header) != fmt.Sprint(want) {
				t.Errorf("packet %d: got %+v (%v), want %+v (%v)", i, got.Header, err, want, wantErr)
			}
		}
	})
}
