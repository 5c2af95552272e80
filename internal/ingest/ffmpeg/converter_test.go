package ffmpeg

import (
	"bytes"
	"log/slog"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/mpegts"
)

func TestALaddersChildHasLongerForItsFirstPicture(t *testing.T) {
	for _, c := range []struct {
		waited        time.Duration
		yielded, kept bool
	}{{5 * time.Second, false, true}, {5 * time.Second, true, false}, {20 * time.Second, false, false}} {
		job, _ := DefaultLadder.From(feed.H264)
		converter, began := NewConverter("", job, nil, slog.New(slog.DiscardHandler)), time.Now()
		exited := make(chan struct{})
		converter.child = &child{kill: func() { close(exited) }, exited: exited}
		converter.child.yielded.Store(c.yielded)
		converter.startedAt, converter.probe = began, probe{pts: time.Second, sentAt: began, followers: 100}
		if converter.supervise(began.Add(c.waited), feed.Packet{}); (converter.child != nil) != c.kept {
			t.Errorf("this does not hold: %+v", c)
		}
	}
}

func TestANewChildBeginsWhenTheSourceTurnsOrSpeedsUp(t *testing.T) {
	const wide, tall = "\x00\x00\x01\xb3\x28\x01\x68\x13", "\x00\x00\x01\xb3\x16\x82\x80\x13" // MPEG-2's sequence headers
	for _, c := range []struct {
		header  string
		rate    int
		changes bool
	}{{wide, 25, false}, {wide, 30, false}, {wide, 5, false}, {wide, 60, true}, {tall, 25, true}} {
		var format sourceFormat
		var dts time.Duration
		group := func(header string, rate int) (changes bool) {
			for range 2 * rate {
				changes = format.changesAt(feed.MPEG2Video, feed.Packet{DTS: dts, Data: []byte(header)}) || changes
				header, dts = "", dts+time.Second/time.Duration(rate)
			}
			return changes
		}
		early, second, third := group(wide, 25), group(c.header, c.rate), group(c.header, c.rate)
		if early || (second || third) != c.changes {
			t.Errorf("this does not hold: %#v", c)
		}
	}
}

func TestAACInLATMIsConverted(t *testing.T) {
	program, err := Find(t.Context(), "ffmpeg", "libopus")
	if err != nil {
		t.Skip(err)
	}
	const encode = "-v error -f lavfi -i sine=r=48000:d=5 -c:a aac -f mpegts -mpegts_flags latm -pes_payload_size 0 -"
	source := mpegts.NewReader(bytes.NewReader(testkit.Must(exec.CommandContext(t.Context(), string(program), strings.Fields(encode)...).Output())))
	job, _ := ToOpus(feed.AACLATM)
	converted := make(chan struct{})
	note := sync.OnceFunc(func() { close(converted) })
	converter := NewConverter(program, job, func(int, feed.Packet) { note() }, slog.New(slog.DiscardHandler))
	defer converter.Close()
	for packet, err := source.Read(); err == nil; packet, err = source.Read() {
		converter.Write(packet)
	}
	select {
	case <-converted:
	case <-time.After(30 * time.Second):
		t.Error("no Opus has come")
	}
}
