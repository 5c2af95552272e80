package ingest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/synth"
)

// film returns pictures with a keyframe at every so many. Those that setsAt picks have parameter sets.
func film(count, period int, setsAt func(i int) bool) (packets []feed.Packet) {
	video := testkit.Must(synth.NewVideo(synth.VideoConfig{Stream: "game", Height: 90, Slices: 2}))
	sps, pps := video.ParameterSets()
	for i := range count {
		at := time.Duration(i) * frameTime
		units, _ := video.Encode(synth.Shot{Frame: uint32(i), Key: i%period == 0, Bytes: 600, At: at})
		if setsAt(i) {
			units = append([][]byte{sps, pps}, units...)
		}
		packets = append(packets, feed.Packet{PTS: at, DTS: at, Data: bytes.Join(append([][]byte{nil}, units...), []byte{0, 0, 1})})
	}
	return packets
}

func TestALayerYieldsOnlyWhatAViewerCanDecode(t *testing.T) {
	packets := film(20, 4, func(i int) bool { return i%4 == 0 && i < 16 })
	packets[6].AfterLoss = true
	packets = slices.Delete(packets, 9, 10)[1:] // the feed begins within a group, and loses a picture unnoticed
	var got []uint32
	breaks := 0
	l := newLayer(media.H264, func(error) { breaks++ })
	for _, packet := range packets {
		if frame := testkit.Must(l.take(packet)); frame != nil {
			var reader synth.Reader
			for _, payload := range frame.Payloads {
				reader.Add(payload)
			}
			if frame.Key && !reader.HasParameterSets() {
				t.Error("a new session could not begin with this keyframe")
			}
			got = append(got, testkit.Must(reader.Finish()).Frame)
		}
	}
	if !slices.Equal(got, []uint32{4, 5, 8, 12, 13, 14, 15, 16, 17, 18, 19}) || breaks != 2 {
		t.Errorf("frames %v came, with %d breaks", got, breaks)
	}
}

func TestVideoWithoutKeyframesIsRefused(t *testing.T) {
	l := newLayer(media.H264, nil)
	for _, packet := range film(400, 1000, func(int) bool { return true })[1:] {
		if frame, err := l.take(packet); frame != nil || errors.Is(err, errNoKeyframe) != (packet.DTS > keyframeTimeout+frameTime) {
			t.Fatalf("at %v: %v, %v", packet.DTS, frame, err)
		}
	}
}

func TestLossesThatHitEveryKeyframeAreNamed(t *testing.T) {
	const period = 50
	l, packets := newLayer(media.H264, func(error) {}), film(500, period, func(int) bool { return true })
	var err error
	for i := 0; i < len(packets) && err == nil; i++ {
		if packets[i].AfterLoss = i%period == 1; i%period != 0 {
			_, err = l.take(packets[i])
		}
	}
	if err == nil || refusalOf(err).Reason != feed.PacketLoss {
		t.Errorf("the feed ended with %v", err)
	}
}

func FuzzLayer(f *testing.F) {
	packets := film(2, 2, func(i int) bool { return i == 0 })
	f.Add(packets[0].Data, packets[1].Data)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		l := newLayer(media.H264, func(error) {})
		for _, data := range [][]byte{first, second} {
			if frame, _ := l.take(feed.Packet{Data: data, AfterLoss: true}); frame != nil && !frame.Key {
				t.Fatal("a delta follows a loss")
			}
		}
	})
}
