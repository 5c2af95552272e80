//go:build e2e && linux

package hls

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/packager/hlstest"
)

var (
	seed  = flag.Uint64("seed", 1, "fixes the moments of the kills")
	kills = flag.Int("kills", 4, "how often the recording packager is killed")
)

// slicesOf returns the coded pictures of an H.264 stream. Each of the lab's is an SEI unit, which makes it unique, and one slice.
func slicesOf(stream []byte) (pictures []string) {
	var sei string
	for unit := range feed.Units(stream) {
		switch h264.NALUType(unit[0] & 0x1f) {
		case h264.NALUTypeSEI:
			sei += string(unit)
		case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
			pictures, sei = append(pictures, sei+string(unit)), ""
		}
	}
	return pictures
}

// decoded returns a checksum of each picture that ffmpeg decodes from a file.
func decoded(t *testing.T, file string) []string {
	t.Helper()
	return regexp.MustCompile(`(?m)[0-9a-f]{32}$`).FindAllString(string(ffmpeg(t, "-xerror -i %s -an -vf setpts=N/30/TB -fps_mode passthrough -f framemd5 -", file)), -1)
}

func TestFFmpegFindsEveryConfirmedFrameOfARecordingThatWasKilled(t *testing.T) {
	t.Parallel()
	dir, random := t.TempDir(), rand.New(rand.NewPCG(*seed, 0))
	fleet := startFleet(t, launch.Config{Packagers: 1, Record: dir})
	packager, folder := fleet.Node("packager-1"), filepath.Join(dir, "packager-1/cup/game")
	var mu sync.Mutex
	var sent []byte
	sender := send(t, fleet, func(_ string, _ int, units [][]byte) {
		mu.Lock()
		defer mu.Unlock()
		for _, unit := range units {
			sent = append(append(sent, 0, 0, 0, 1), unit...)
		}
	})

	confirmed := map[string][]byte{} // every file that a stored playlist has ever named
	confirm := func() (video []string) {
		for _, rendition := range []string{"aac", "opus", "video0"} {
			text, _ := os.ReadFile(filepath.Join(folder, rendition+".m3u8"))
			video = nil
			for _, segment := range hlstest.Parse(string(text[:bytes.LastIndexByte(text, '\n')+1])).Segments {
				if video = append(video, segment.URI); confirmed[segment.URI] == nil {
					confirmed[segment.URI] = testkit.Must(os.ReadFile(filepath.Join(folder, segment.URI)))
				}
			}
		}
		return video
	}
	var named []string
	for round := 0; ; round++ {
		testkit.Eventually(t, patience, "the recording grows", func() bool { return len(confirm()) > len(named) })
		if !slices.Equal(confirm()[:len(named)], named) {
			t.Fatalf("the playlist named %v, and now names %v", named, confirm())
		}
		if round == *kills {
			break
		}
		if round == 1 {
			sender.Restart(0, true)
		}
		time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
		kill(t, packager)
		named = confirm()
		if err := packager.Start(); err != nil {
			t.Fatal(err)
		}
	}
	if err := packager.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	select {
	case <-packager.Exited():
	case <-time.After(patience):
		t.Fatal("the packager does not stop")
	}
	sender.Close()

	var stored hlstest.Decoder
	for _, name := range confirm() {
		stored.Play(t, confirmed[name])
	}
	for name, data := range confirmed {
		if !bytes.Equal(data, testkit.Must(os.ReadFile(filepath.Join(folder, name)))) {
			t.Errorf("%s has changed", name)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	source := filepath.Join(dir, "sent.h264")
	if err := os.WriteFile(source, sent, 0o600); err != nil {
		t.Fatal(err)
	}
	sentSlices, sentPictures := slicesOf(sent), decoded(t, source)
	files := []string{filepath.Join(folder, "video0.m3u8")}
	for _, audio := range []string{"opus", "aac"} {
		file := filepath.Join(dir, audio+".mp4")
		run(t, binary, "export", "--record", filepath.Join(dir, "packager-1"), "--audio", audio, "cup/game", file)
		if seconds := len(ffmpeg(t, "-xerror -i %s -vn -ac 1 -ar 8000 -f u8 -", file)) / 8000; seconds < 2 {
			t.Errorf("%s has %d s of audio", file, seconds)
		}
		files = append(files, file)
	}
	for _, file := range files {
		found, pictures := slicesOf(ffmpeg(t, "-i %s -an -c copy -f h264 -", file)), decoded(t, file)
		if len(found) != len(stored.Frames) || len(pictures) != len(found) {
			t.Fatalf("%d frames are confirmed; ffmpeg finds %d in %s, and decodes %d", len(stored.Frames), len(found), file, len(pictures))
		}
		for i, slice := range found {
			if at := slices.Index(sentSlices, slice); at < 0 || sentPictures[at] != pictures[i] {
				t.Fatalf("frame %d of %s is not the sender's", i, file)
			}
		}
	}
	t.Logf("%d of %d frames were recorded through %d kills", len(stored.Frames), len(sentSlices), *kills)
}

func TestFFmpegPlaysTheLiveStreamWithBothAudioCodecs(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, launch.Config{Packagers: 1})
	send(t, fleet, nil)
	index := fleet.Node("packager-1").HTTP + "/hls/cup/game/index.m3u8?token=" + fleet.ViewToken
	testkit.Eventually(t, patience, "AAC is offered", func() bool {
		_, text := get(index)
		return bytes.Contains(text, []byte("mp4a.40.2"))
	})
	frames := ffmpeg(t, "-xerror -i %s -map 0:v:0 -map 0:a -t 6 -f framecrc -", index)
	for stream, least := range []int{100, 150, 150} { // a rendition may begin 2 s after another
		if got := bytes.Count(frames, fmt.Appendf(nil, "\n%d,", stream)); got < least {
			t.Errorf("ffmpeg decodes %d frames of stream %d in 6 s", got, stream)
		}
	}
}
