package egress

import (
	"bytes"
	"testing"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/opus"
	"spillway.example/spillway/internal/rtc/offer"
)

var (
	redOpus  = offer.Line{Formats: []offer.Format{{Codec: media.Opus, PayloadType: 111, REDPayloadType: 63}}, TransportCC: 4}
	nackOpus = offer.Line{Formats: []offer.Format{{Codec: media.Opus, PayloadType: 111, Feedback: offer.NACK}}, TransportCC: 4}
)

// speech returns audio frames of 20 ms, each filled with its number.
func speech(count int) (frames []*media.Frame) {
	for i := range count {
		f := frame(media.Audio)
		f.Position, f.Payloads = media.Position(i)*media.Second/50, [][]byte{bytes.Repeat([]byte{byte(i)}, 100+i%7)}
		frames = append(frames, f)
	}
	return frames
}

func (b *Batch) speak(l *DownTrack, frames []*media.Frame) (w wire) {
	for _, f := range frames {
		b.TakeAudio(l, f, f.Position)
	}
	b.Send(&w, &Account{padding: mostSaved})
	return w
}

func TestREDCarriesOnlyFramesThatTheViewerWasSent(t *testing.T) {
	var b Batch
	frames := speech(12)
	for _, from := range []int{0, 5} { // the second viewer joins later, and shares the shard's payloads
		l := NewAudioTrack(redOpus, true)
		l.SetRedundancy(2)
		w, times := b.speak(&l, frames[from:]), map[int]int{}
		for _, p := range w.parse(t) {
			blocks := []opus.Block{{Packet: p.Payload}}
			if p.PayloadType == 63 {
				blocks = opus.UnpackRED(nil, p.Payload)
			}
			for _, block := range blocks {
				number := int(p.Timestamp-block.Offset) / 960
				if times[number]++; number < from || !bytes.Equal(block.Packet, frames[number].Payloads[0]) {
					t.Errorf("a viewer who joined at %d got frame %d as frame %d", from, block.Packet[0], number)
				}
			}
		}
		if len(w) != 12-from || times[from] != 3 || times[7] != 3 {
			t.Errorf("%d packets brought the frames so often: %v", len(w), times)
		}
	}
}

func TestAShardBuildsEachREDPayloadOnce(t *testing.T) {
	var b Batch
	var payloads []*byte
	frames := speech(8)
	for range 2 {
		l := NewAudioTrack(redOpus, true)
		l.SetRedundancy(2)
		b.speak(&l, frames)
		payloads = append(payloads, &l.audio.at(l.seq - 1).packet.Payload[0])
	}
	if payloads[0] != payloads[1] || payloads[0] == &frames[7].Payloads[0][0] {
		t.Error("two viewers do not share one RED payload")
	}
}

func TestOnlyABrowserWithoutREDIsSentDuplicates(t *testing.T) {
	for browser, want := range map[bool]int{true: 3, false: 1} {
		var b Batch
		l := NewAudioTrack(plainOpus, browser)
		l.SetRedundancy(2)
		w, times := b.speak(&l, speech(8)), map[string]int{}
		for i, p := range w.parse(t) {
			if times[string(w[i])]++; browser && p.GetExtension(4) != nil {
				t.Error("a duplicate has a transport-wide number, so its late arrival would pass for a queue")
			}
		}
		if got := times[string(w[0])]; got != want || len(times) != 8 {
			t.Errorf("browser %v: the first of %d packets was sent %d times, want %d", browser, len(times), got, want)
		}
	}
}

func TestAnAudioRepairIsTheSameBytes(t *testing.T) {
	var b Batch
	var again wire
	l := NewAudioTrack(nackOpus, true)
	seq := uint16(l.seq)
	first := append(b.speak(&l, speech(20)), b.speak(&l, speech(20))...)
	if b.RepairAudio(&l, seq+7) || b.RepairAudio(&l, seq+40) || !b.RepairAudio(&l, seq+8) {
		t.Fatal("it does not keep just the last 32 packets")
	}
	if sent := b.Send(&again, &Account{}); len(again) != 1 || !bytes.Equal(again[0], first[8]) || sent.Fresh+sent.Numbered != 0 || sent.Bytes != len(first[8]) {
		t.Errorf("sent %+v: %x, want %x", sent, again, first[8])
	}
}
