package ffmpeg

import (
	"bytes"
	"log/slog"
	"os/exec"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/mpegts"
)

func TestAChangeOfJobLosesAndRepeatsNoPictureOrCaption(t *testing.T) {
	ladder := Ladder{{60, 100, feed.H264}, {180, 200, feed.H264}}
	program, err := ladder.Find(t.Context(), "ffmpeg")
	if err != nil {
		t.Skip(err)
	}
	const step, changeAfter, firstLarge, wanted = 40 * time.Millisecond, 30, 57, 80
	encode := "-v error -f lavfi -i testsrc2=s=320x180:r=25 -frames 100 -c:v libx264 -preset veryfast -g 250 -f mpegts -"
	source := mpegts.NewReader(bytes.NewReader(testkit.Must(exec.CommandContext(t.Context(), string(program), strings.Fields(encode)...).Output())))
	small, _ := Ladder{{60, 100, feed.H264}, {90, 100, feed.H264}}.From(feed.H264)
	large, _ := ladder.From(feed.H264)
	made := []chan feed.Packet{make(chan feed.Packet, 200), make(chan feed.Packet, 200)}
	converter := NewConverter(program, small, func(i int, p feed.Packet) { made[i] <- p }, slog.New(slog.DiscardHandler))
	defer converter.Close()
	var pictures []feed.Packet
	for range 98 {
		picture := testkit.Must(source.Read())
		picture.Data = append(appendCaption(nil, []byte("\xb5\x00\x31GA94\x03\x41\xff\xfcAB\xff")), picture.Data...)
		pictures = append(pictures, picture)
	}
	for i, picture := range pictures {
		if converter.Write(picture); i == changeAfter {
			converter.changeAt(pictures[0].PTS+firstLarge*step, large)
		}
	}
	for layer, out := range made {
		for i := range wanted {
			select {
			case p := <-out:
				if at := p.PTS - pictures[0].PTS; (at-time.Duration(i)*step).Abs() > rounding || bytes.Count(p.Data, []byte("GA94")) != 1 {
					t.Fatalf("picture %d of layer %d is that of %v, with %d captions", i, layer, at, bytes.Count(p.Data, []byte("GA94")))
				}
				if lines := feed.ShapeOf(feed.H264, p.Data).Height; i == firstLarge && lines != ladder[layer].Height {
					t.Errorf("layer %d goes on with %d lines", layer, lines)
				}
			case <-time.After(time.Minute):
				t.Fatalf("layer %d ends after %d pictures", layer, i)
			}
		}
	}
}
