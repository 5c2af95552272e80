package egress

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/offer"
)

// nonces fails a test if a nonce is used for two different packets, or is not the one that a receiver would work out.
type nonces struct {
	*testing.T
	used    map[gcm.Nonce][]byte
	highest map[uint32]repair.Seq
	repeats int
}

func (n *nonces) WriteRTP(packets []gcm.Packet) {
	for _, p := range packets {
		var parsed rtp.Packet
		plain := p.AppendPlain(nil)
		if err := parsed.Unmarshal(plain); err != nil || len(plain) > 1200-gcm.TagSize || !bytes.Equal(parsed.Payload, p.Payload) {
			n.Fatalf("a packet of %d bytes does not read back: %v", len(plain), err)
		}
		index := n.highest[parsed.SSRC].Nearest(parsed.SequenceNumber)
		n.highest[parsed.SSRC] = max(n.highest[parsed.SSRC], index)
		if want := binary.BigEndian.AppendUint64(nil, uint64(index))[2:]; binary.BigEndian.Uint32(p.Nonce[2:]) != parsed.SSRC || !bytes.Equal(p.Nonce[6:], want) {
			n.Fatalf("packet %d of %#x has the nonce %x", index, parsed.SSRC, p.Nonce)
		}
		if earlier, again := n.used[p.Nonce]; again {
			if n.repeats++; !bytes.Equal(earlier, plain) {
				n.Fatalf("the nonce %x sealed two different packets", p.Nonce)
			}
		}
		n.used[p.Nonce] = plain
	}
}

func TestNoNonceSealsTwoDifferentPackets(t *testing.T) {
	unnumbered := withRTX
	unnumbered.TransportCC = 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := &nonces{T: t, used: map[gcm.Nonce][]byte{}, highest: map[uint32]repair.Seq{}}
		tracks := []DownTrack{NewAudioTrack([]offer.Line{plainOpus, redOpus, nackOpus}[seed/10], seed%2 == 0)}
		for _, line := range []offer.Line{withRTX, withoutRTX, unnumbered} {
			tracks = append(tracks, NewVideoTrack(line))
		}
		for i := range tracks { // all are about to wrap
			l := &tracks[i]
			l.seq, l.rtx, w.highest[l.SSRC], w.highest[l.RTXSSRC] = 65000, 65500, 65000, 65500
			if seed%3 == 0 {
				l.NamePublications()
			}
		}
		var b Batch
		var account Account
		for range 4000 {
			l := &tracks[random.IntN(len(tracks))]
			switch step := random.IntN(100); {
			case step < 50 && !l.video():
				b.TakeAudio(l, randomFrame(random, true), media.Position(l.seq)*media.Second/50)
			case step < 65 && !l.video():
				b.RepairAudio(l, uint16(l.seq)-uint16(random.IntN(40)))
			case step < 70 && !l.video():
				l.SetRedundancy(random.IntN(MaxRedundancy + 1))
			case step < 50:
				if l.Idle() {
					l.Begin(randomFrame(random, !l.video()), media.Position(random.Uint32()))
				}
				b.Take(l, random.IntN(20_000))
			case step < 70:
				b.Repair(l, uint16(l.seq)-uint16(random.IntN(40)))
			case step < 95:
				b.Send(w, &account)
			case step < 96:
				l.Hint(random.Uint32())
			case !l.video():
			default:
				l.AskForDelay(time.Duration(random.IntN(50))*delayUnit, 50*delayUnit)
				b.Probe(l, random.IntN(5000))
			}
		}
		if w.repeats == 0 || tracks[1].seq < 1<<16 || tracks[1].rtx < 1<<16 {
			t.Fatalf("seed %d repeated no packet, or crossed no wrap", seed)
		}
	}
}

func randomFrame(random *rand.Rand, audio bool) *media.Frame {
	if audio {
		return frame(media.Audio, 1+random.IntN(400))
	}
	sizes := []int{1 + random.IntN(media.MaxPayload)}
	for range random.IntN(8) {
		sizes = append(sizes, max(1, sizes[len(sizes)-1]-random.IntN(2)*random.IntN(50)))
		if random.IntN(4) == 0 {
			sizes = append(sizes, 1+random.IntN(media.MaxPayload))
		}
	}
	f := frame(0, sizes...)
	f.Key = random.IntN(4) == 0
	f.Preamble = f.Key && random.IntN(2) == 0
	return f
}
