package egress

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/offer"
)

var (
	withRTX    = offer.Line{Formats: []offer.Format{{Codec: media.H264, PayloadType: 102, RTXPayloadType: 103}}, TransportCC: 4, PlayoutDelay: 5}
	withoutRTX = offer.Line{Formats: []offer.Format{{Codec: media.H264, PayloadType: 102}}, TransportCC: 4, PlayoutDelay: 5}
	plainOpus  = offer.Line{Formats: []offer.Format{{Codec: media.Opus, PayloadType: 111}}, TransportCC: 4}
)

// wire records packets.
type wire [][]byte

func (w *wire) WriteRTP(packets []gcm.Packet) {
	for _, p := range packets {
		*w = append(*w, p.AppendPlain(nil))
	}
}

func (w *wire) parse(t *testing.T) []rtp.Packet {
	t.Helper()
	packets := make([]rtp.Packet, len(*w))
	for i, raw := range *w {
		if err := packets[i].Unmarshal(raw); err != nil || len(raw) > 1200-16 {
			t.Fatalf("packet %d of %d bytes: %v", i, len(raw), err)
		}
	}
	return packets
}

// sends counts the segmented sends that the packets need.
func (w *wire) sends() (count int) {
	size := 0
	for _, raw := range *w {
		if len(raw) > size {
			count, size = count+1, len(raw)
		} else if len(raw) < size {
			size = 0
		}
	}
	return count
}

func frame(track media.TrackID, sizes ...int) *media.Frame {
	f := &media.Frame{Track: track, Codec: media.H264}
	if track == media.Audio {
		f.Codec = media.Opus
	}
	for i, size := range sizes {
		f.Payloads = append(f.Payloads, bytes.Repeat([]byte{byte(i + 1)}, size))
	}
	return f
}

func (b *Batch) whole(l *DownTrack, frames ...*media.Frame) {
	for _, f := range frames {
		l.Begin(f, 9000)
		b.Take(l, Unlimited)
	}
}

func TestARicherSessionPadsMoreAndSendsLessOften(t *testing.T) {
	for saved, want := range map[int]int{0: 4, mostSaved / 4: 2, mostSaved: 1} {
		var b Batch
		var w wire
		sound, small, big := NewAudioTrack(plainOpus, true), NewVideoTrack(withRTX), NewVideoTrack(withRTX)
		b.whole(&sound, frame(media.Audio, 240), frame(media.Audio, 250))
		b.whole(&small, frame(0, 1000), frame(0, 700, 699))
		b.whole(&big, frame(1, slices.Repeat([]int{1100}, 11)...), frame(1, slices.Repeat([]int{1150}, 12)...))
		if sent := b.Send(&w, &Account{padding: saved}); sent.Numbered != 28 || w.sends() != want {
			t.Errorf("with %d bytes saved, %d packets took %d sends, want 28 in %d", saved, sent.Numbered, w.sends(), want)
		}
	}
}

func TestPaddingSavesSendsWithinItsBudget(t *testing.T) {
	var b Batch
	var w wire
	var account Account
	sound, small, big := NewAudioTrack(plainOpus, true), NewVideoTrack(withRTX), NewVideoTrack(withRTX)
	const ticks = 1000
	gathered, sent := 0, 0
	for range ticks {
		b.whole(&sound, frame(media.Audio, 240), frame(media.Audio, 250))
		b.whole(&small, frame(0, 700, 699), frame(0, 1000), frame(0, 600, 600))
		b.whole(&big, frame(1, slices.Repeat([]int{1100}, 24)...))
		gathered += b.Bytes()
		sent += b.Send(&w, &account).Bytes
	}
	// Without padding in the header a tick takes four sends.
	if w.parse(t); w.sends() > 2*ticks || sent > gathered*(100+paddingPercent)/100+mostOwed {
		t.Errorf("%d ticks took %d sends, and %d bytes became %d", ticks, w.sends(), gathered, sent)
	}
}

func TestEveryLineGetsItsPayloadsInOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		tracks := []DownTrack{NewVideoTrack(withRTX), NewVideoTrack(withRTX), NewVideoTrack(withRTX)}
		want, next := map[uint32][][]byte{}, map[uint32]uint16{}
		var b Batch
		var w wire
		for i := range tracks {
			tracks[i].seq, next[tracks[i].SSRC] = 65530, 65530
			tracks[i].Hint(7)
			for range 1 + random.IntN(3) {
				f := frame(0, 1+random.IntN(media.MaxPayload), 1+random.IntN(media.MaxPayload), media.MaxPayload)
				f.Key = random.IntN(2) == 0
				b.whole(&tracks[i], f)
				want[tracks[i].SSRC] = append(want[tracks[i].SSRC], f.Payloads...)
			}
		}
		b.Send(&w, &Account{numbered: 65534, padding: int(seed%2) * mostSaved})
		for i, p := range w.parse(t) {
			number := binary.BigEndian.Uint16(p.GetExtension(4))
			if p.SequenceNumber != next[p.SSRC] || !bytes.Equal(p.Payload, want[p.SSRC][0]) || p.Marker != (p.Payload[0] == 3) ||
				number != uint16(65535+i) || !slices.Equal(p.CSRC, []uint32{7}) {
				t.Fatalf("seed %d, packet %d: %v", seed, i, p)
			}
			want[p.SSRC], next[p.SSRC] = want[p.SSRC][1:], p.SequenceNumber+1
		}
		if left := slices.Concat(want[tracks[0].SSRC], want[tracks[1].SSRC], want[tracks[2].SSRC]); len(left) > 0 {
			t.Fatalf("seed %d: %d payloads were not sent", seed, len(left))
		}
	}
}

func TestAKeyframeCarriesItsParameterSetsTwiceAndThePlayoutDelay(t *testing.T) {
	var b Batch
	var w wire
	l, key := NewVideoTrack(withRTX), frame(0, 30, 200, 200)
	key.Key, key.Preamble = true, true
	l.AskForDelay(200*time.Millisecond, 500*time.Millisecond)
	b.whole(&l, key)
	b.Send(&w, &Account{})
	var delay rtp.PlayoutDelayExtension
	err := delay.Unmarshal(w.parse(t)[2].GetExtension(5))
	if len(w) != 4 || !bytes.Equal(w[0], w[1]) || err != nil || delay.MinDelay != 20 || delay.MaxDelay != 50 || l.Opened() != 1 {
		t.Errorf("%d packets, delay %+v (%v), opened at %d", len(w), delay, err, l.Opened())
	}
}

func TestARepairWithoutRTXIsTheSameBytes(t *testing.T) {
	var b Batch
	var first, again wire
	l := NewVideoTrack(withoutRTX)
	seq := uint16(l.seq)
	b.whole(&l, frame(0, 900, 1000, 950))
	b.Send(&first, &Account{padding: 1})
	l.Hint(5)
	for i := range uint16(3) {
		b.Repair(&l, seq+i)
		if b.Send(&again, &Account{padding: int(i)}).Fresh != 0 {
			t.Error("a repair was counted as fresh media")
		}
	}
	if !slices.EqualFunc(first, again, bytes.Equal) {
		t.Error("a packet changed under its number, which reuses a nonce")
	}
}

func TestSoundIsPaddedOnlyForAClientKnownToStripPadding(t *testing.T) {
	for _, strips := range []bool{false, true} {
		var b Batch
		var w wire
		sound, picture := NewAudioTrack(plainOpus, strips), NewVideoTrack(withRTX)
		b.whole(&sound, frame(media.Audio, 200), frame(media.Audio, 240), frame(media.Audio, 220))
		b.whole(&picture, frame(0, 300, 300))
		b.Send(&w, &Account{padding: mostSaved})
		if padded := slices.ContainsFunc(w.parse(t), func(p rtp.Packet) bool { return p.SSRC == sound.SSRC && p.Padding }); padded != strips {
			t.Errorf("the client strips padding: %v; its sound is padded: %v", strips, padded)
		}
	}
}

func TestRepairsNameWhatWasSentAndNothingElse(t *testing.T) {
	var b Batch
	var w wire
	l := NewVideoTrack(withRTX)
	l.seq = 65535
	l.Begin(frame(0, media.MaxPayload, media.MaxPayload, media.MaxPayload), 0)
	b.Take(&l, 2000)
	b.Send(&wire{}, &Account{})
	if b.Repair(&l, 65534) || b.Repair(&l, 1) || !b.Repair(&l, 0) {
		t.Fatal("only packets 65535 and 0 have been sent")
	}
	b.Send(&w, &Account{})
	if p := w.parse(t)[0]; p.SSRC != l.RTXSSRC || p.PayloadType != 103 || !bytes.HasPrefix(p.Payload, []byte{0, 0, 2}) {
		t.Errorf("repair: %v", p)
	}
}

func TestProbePaddingGoesLastAndCarriesOnlyANumber(t *testing.T) {
	var b Batch
	var w wire
	l, exact := NewVideoTrack(withRTX), NewVideoTrack(withoutRTX)
	if b.Probe(&l, 5000); b.Send(&w, &Account{}).Bytes > 0 {
		t.Error("a track with no frame was filled")
	}
	b.whole(&exact, frame(0, 100))
	if b.Probe(&exact, 5000); b.Send(&wire{}, &Account{}).Bytes > 200 {
		t.Error("a track without RTX was filled")
	}
	b.whole(&l, frame(0, 100))
	b.Probe(&l, 2*probeSize+500)
	sent, packets := b.Send(&w, &Account{}), w.parse(t)
	if len(packets) != 3 || sent.Numbered != 3 || sent.Fresh != 1 {
		t.Fatalf("%d packets, counted as %+v", len(packets), sent)
	}
	for i, p := range packets[1:] {
		number := p.GetExtension(withRTX.TransportCC)
		if p.SSRC != l.RTXSSRC || len(p.Payload) > 0 || len(w[i+1]) != probeSize || !bytes.Equal(number, []byte{0, byte(i + 2)}) {
			t.Errorf("probes %d, with number %v: %v", i, number, p)
		}
	}
}

// sink is a Writer that keeps nothing.
type sink struct{}

func (*sink) WriteRTP([]gcm.Packet) {}

func TestSendingAllocatesNothing(t *testing.T) {
	var b Batch
	l, f, w, account := NewVideoTrack(withRTX), frame(0, slices.Repeat([]int{1100}, 11)...), new(sink), new(Account)
	if allocations := testing.AllocsPerRun(100, func() { b.whole(&l, f); b.Send(w, account) }); allocations != 0 {
		t.Errorf("%v allocations a frame", allocations)
	}
}

func TestLineTakenTwiceKeepsItsOrder(t *testing.T) {
	var b Batch
	var w wire
	twice, between := NewVideoTrack(withRTX), NewVideoTrack(withRTX)
	b.whole(&twice, frame(0, 300, 300))
	b.whole(&between, frame(0, 1100))
	b.whole(&twice, frame(0, 1100, 1100))
	b.Send(&w, &Account{})
	packets := slices.DeleteFunc(w.parse(t), func(p rtp.Packet) bool { return p.SSRC != twice.SSRC })
	for i, p := range packets {
		if want := packets[0].SequenceNumber + uint16(i); p.SequenceNumber != want || len(packets) != 4 {
			t.Fatalf("packet %d of %d has number %d, want %d", i, len(packets), p.SequenceNumber, want)
		}
	}
}

// BenchmarkARequestTooOldToRepair costs its viewer no budget, and a datagram holds 6,000 of them.
func BenchmarkARequestTooOldToRepair(b *testing.B) {
	var batch Batch
	l := NewVideoTrack(withRTX)
	old := uint16(l.seq)
	batch.whole(&l, slices.Repeat([]*media.Frame{frame(0, 100)}, 2*historyFrames)...)
	for b.Loop() {
		batch.Repair(&l, old)
	}
}
