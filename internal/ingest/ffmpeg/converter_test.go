package ffmpeg

import (
	"bytes"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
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

func inEachCodec(t *testing.T, test func(*testing.T, feed.Codec)) {
	for _, codec := range []feed.Codec{feed.H264, feed.AV1} {
		t.Run(string(codec), func(t *testing.T) { test(t, codec) })
	}
}

// makeLayer passes some small pictures through a ladder, each after an edit, and returns those that come out.
func makeLayer(t *testing.T, codec feed.Codec, rate string, pictures, wanted int, edit func(*feed.Packet)) (layer []feed.Packet) {
	t.Helper()
	ladder := Ladder{{90, 100, codec}}
	program, err := ladder.Find(t.Context(), "ffmpeg")
	if err != nil {
		t.Skip(err)
	}
	encode := "-v error -f lavfi -i testsrc2=s=160x90:r=" + rate + " -frames 200 -c:v libx264 -tune zerolatency -f mpegts -"
	source := mpegts.NewReader(bytes.NewReader(testkit.Must(exec.CommandContext(t.Context(), string(program), strings.Fields(encode)...).Output())))
	job, _ := ladder.From(feed.H264)
	made := make(chan feed.Packet, pictures)
	converter := NewConverter(program, job, func(_ int, p feed.Packet) { made <- p }, slog.New(slog.DiscardHandler))
	defer converter.Close()
	for range pictures {
		packet := testkit.Must(source.Read())
		edit(&packet)
		converter.Write(packet)
	}
	for patience := 30 * time.Second; len(layer) < wanted; patience = 5 * time.Second {
		select {
		case packet := <-made:
			layer = append(layer, packet)
		case <-time.After(patience):
			return layer
		}
	}
	return layer
}

func TestEachPictureOfALadderKeepsItsCaptions(t *testing.T) {
	inEachCodec(t, func(t *testing.T, codec feed.Codec) {
		pairs := func(pts time.Duration) string { // one for each field
			return fmt.Sprintf("\xb5\x00\x31GA94\x03\x42\xff\xfcAB\xfd%02d\xff", pts.Round(time.Millisecond).Milliseconds()%100)
		}
		layer := makeLayer(t, codec, "60", 60, 50, func(p *feed.Packet) { p.Data = append(appendCaption(nil, []byte(pairs(p.PTS))), p.Data...) })
		kept := slices.DeleteFunc(layer, func(p feed.Packet) bool {
			return !bytes.Contains(p.Data, []byte(pairs(p.PTS))) || bytes.Count(p.Data, []byte("GA94")) != 1
		})
		if len(kept) != 50 {
			t.Errorf("%d of 50 pictures have their captions", len(kept))
		}
	})
}

func TestCaptionsOfEachCodecBecomeTheSameUnit(t *testing.T) {
	const want = "\x00\x00\x00\x01\x06\x04\x0d\xb5\x00\x31GA94\x03\x41\xff\xfcAB\x80"
	for codec, picture := range map[feed.Codec]string{
		feed.H264: "\x00\x00\x01\x06\x01\x01\x32" + want[5:], feed.HEVC: "\x00\x00\x01\x4e\x01" + want[5:], feed.MPEG2Video: "\x00\x00\x01\xb2GA94\x03\x41\xff\xfcAB",
	} {
		if got := captionsOf(codec, []byte(picture)); string(got) != want {
			t.Errorf("%s gives %q", codec, got)
		}
	}
}

func TestALadderHoldsNoSlideBack(t *testing.T) {
	inEachCodec(t, func(t *testing.T, codec feed.Codec) {
		for _, rate := range []string{"1", "4", "1/5"} {
			if layer := makeLayer(t, codec, rate, 6, 6, func(*feed.Packet) {}); len(layer) < 6 {
				t.Errorf("at %s a second, it holds %d slides back", rate, 6-len(layer))
			}
		}
	})
}

func TestSlidesThatStateAFullFrameRateComeOutAtOnce(t *testing.T) {
	inEachCodec(t, func(t *testing.T, codec feed.Codec) {
		if layer := makeLayer(t, codec, "30", 5, 5, func(p *feed.Packet) { p.PTS, p.DTS = 30*p.PTS, 30*p.DTS }); len(layer) < 5 {
			t.Errorf("%d of 5 slides have come out", len(layer))
		}
	})
}

func TestASourceThatTurnsToSlidesAndBackGetsANewChildEachTime(t *testing.T) {
	var format sourceFormat
	var slides []bool // of each new child
	for group, rate := range []int{30, 30, 1, 1, 1, 30, 30} {
		key := feed.Packet{DTS: time.Duration(group) * 2 * time.Second, Data: []byte("\x00\x00\x01\xb3\x28\x01\x68\x13")}
		if format.changesAt(feed.MPEG2Video, key) {
			format.beginAt(feed.MPEG2Video, key)
			slides = append(slides, format.slides)
		}
		for i := 1; i < 2*rate; i++ {
			format.changesAt(feed.MPEG2Video, feed.Packet{DTS: key.DTS + time.Duration(i)*time.Second/time.Duration(rate)})
		}
	}
	if !slices.Equal(slides, []bool{true, false}) {
		t.Errorf("the new children are for slides: %v", slides)
	}
}

func TestPicturesSkippedAfterEachKeyframeCostAtMostOneChild(t *testing.T) {
	for _, c := range []struct {
		rates            []int // of each group
		skipped, changes int
	}{{[]int{30, 30, 30, 30, 30, 30}, 3, 1}, {[]int{30, 30, 30, 60, 60, 60}, 3, 2}, {[]int{5, 30, 5, 30, 30, 30}, 0, 2}} {
		var format sourceFormat
		changes := 0
		for group, rate := range c.rates {
			key := feed.Packet{DTS: time.Duration(group) * 2 * time.Second, Data: []byte("\x00\x00\x01\xb3\x28\x01\x68\x13")}
			if format.changesAt(feed.MPEG2Video, key) {
				format.beginAt(feed.MPEG2Video, key)
				changes++
			}
			for i := 1 + c.skipped; i < 2*rate; i++ {
				format.changesAt(feed.MPEG2Video, feed.Packet{DTS: key.DTS + time.Duration(i)*time.Second/time.Duration(rate)})
			}
		}
		if changes != c.changes {
			t.Errorf("the child is replaced %d times for %+v", changes, c)
		}
	}
}

func TestAChildHasTimeForTheBacklogOfAStalledFeed(t *testing.T) {
	for _, stall := range []time.Duration{2200 * time.Millisecond, 4900 * time.Millisecond} {
		converter, began := NewConverter("", Job{}, nil, slog.New(slog.DiscardHandler)), time.Now()
		exited := make(chan struct{})
		converter.child = &child{kill: func() { close(exited) }, exited: exited}
		converter.probe = probe{pts: time.Second, sentAt: began}
		for packet := range 200 {
			if converter.supervise(began.Add(stall), feed.Packet{}); converter.child == nil {
				t.Fatalf("packet %d after a stall of %v ends the child", packet, stall)
			}
		}
		if converter.supervise(began.Add(stall+maxDelay), feed.Packet{}); converter.child != nil {
			t.Error("a child that hangs is kept")
		}
	}
}

// RTMP rounds timestamps to milliseconds, and a camera's wander.
func TestALadderOfUnevenPicturesHasKeyframesEveryTwoSeconds(t *testing.T) {
	inEachCodec(t, func(t *testing.T, codec feed.Codec) {
		count := 0
		layer := makeLayer(t, codec, "30", 150, 140, func(p *feed.Packet) {
			count++
			p.PTS = p.PTS.Round(time.Millisecond) + time.Duration(count*count%7)*time.Millisecond
			p.DTS = p.PTS
		})
		keys := slices.DeleteFunc(slices.Clone(layer), func(p feed.Packet) bool { return !feed.IsEntryPoint(codec, p.Data) })
		if len(layer) != 140 || len(keys) != 3 || (keys[2].PTS-keys[0].PTS-4*time.Second).Abs() > 80*time.Millisecond {
			t.Errorf("%d pictures have come, with %d keyframes", len(layer), len(keys))
		}
	})
}

// The source has one keyframe, so each child but the first depends on the pictures that the one before began with.
func TestOnlyPicturesThatHaveFailedAChildAreKeptFromTheNext(t *testing.T) {
	ladder := Ladder{{90, 100, feed.H264}}
	program, err := ladder.Find(t.Context(), "ffmpeg")
	if err != nil {
		t.Skip(err)
	}
	const encode = "-v error -f lavfi -i testsrc2=s=160x90:r=30 -frames 200 -c:v libx264 -tune zerolatency -f mpegts -"
	source := mpegts.NewReader(bytes.NewReader(testkit.Must(exec.CommandContext(t.Context(), string(program), strings.Fields(encode)...).Output())))
	var backlog Backlog
	for range 30 {
		backlog.Add(feed.H264, testkit.Must(source.Read()))
	}
	job, _ := ladder.From(feed.H264)
	made := make(chan struct{}, 200)
	converter := NewConverter(program, job, func(int, feed.Packet) { made <- struct{}{} }, slog.New(slog.DiscardHandler))
	defer converter.Close()
	converter.TakeOver(backlog, 0)
	for range 20 {
		converter.Write(testkit.Must(source.Read()))
	}
	select {
	case <-made:
	case <-time.After(30 * time.Second):
		t.Fatal("no picture has come")
	}
	converter.child.stop()
	converter.program = "false" // the next child yields nothing
	if converter.Write(testkit.Must(source.Read())); converter.child == nil {
		t.Fatal("after a child that worked, the next waits for a keyframe")
	}
	<-converter.child.exited
	if converter.Write(testkit.Must(source.Read())); converter.backlog.pictures != nil {
		t.Error("pictures that have failed a child are kept for the next")
	}
}
