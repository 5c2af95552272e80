//go:build e2e

package encoders

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4/pkg/media/oggwriter"

	"spillway.example/spillway/internal/base/testkit"
	feeds "spillway.example/spillway/internal/ingest/feed"
	converter "spillway.example/spillway/internal/ingest/ffmpeg"
	"spillway.example/spillway/internal/ingest/mpegts"
)

var syncLength = flag.Duration("sync-length", 3*time.Minute, "how much audio TestIngestKeepsConvertedAudioInSync converts, faster than real time")

// encode returns the tracks and packets that ffmpeg makes with some options.
func encode(options string) (tracks []feeds.Track, packets []feeds.Packet) {
	stream := testkit.Must(exec.Command("ffmpeg", strings.Fields(options+" -f mpegts -pes_payload_size 0 -muxdelay 0 -")...).Output())
	reader := mpegts.NewReader(bytes.NewReader(stream))
	for packet, err := reader.Read(); err == nil; packet, err = reader.Read() {
		packets = append(packets, packet)
	}
	return reader.Tracks(), packets
}

// The audio is silence and then a tone. Its sample clock is out by one part in 1,000, which a count of samples would make 180 ms in three minutes.
// Its timestamps are in milliseconds, and half a second of it is lost. The tone must begin when its timestamp says.
func TestIngestKeepsConvertedAudioInSync(t *testing.T) {
	t.Parallel()
	const aacFrame, opusFrame, lookAhead = 1024 * time.Second / 48_000, 20 * time.Millisecond, 2 * time.Second
	_, silence := encode("-f lavfi -i anullsrc=r=48000 -t 1 -c:a aac")
	_, tone := encode("-f lavfi -i sine=r=48000 -ac 2 -t 2 -c:a aac")
	job, _ := converter.ToOpus(feeds.AAC)
	for _, drift := range []time.Duration{-aacFrame / 1000, aacFrame / 1000} {
		t.Run(fmt.Sprint(drift), func(t *testing.T) {
			t.Parallel()
			step, silentFrames := aacFrame+drift, int(*syncLength/aacFrame)
			toneAt := time.Duration(silentFrames+1) * step // an AAC encoder's first frame only primes the decoder
			var reached atomic.Int64
			var last []feeds.Packet
			var log transcript
			c := converter.NewConverter("ffmpeg", job, func(_ int, p feeds.Packet) {
				if before := time.Duration(reached.Swap(int64(p.PTS))); before != 0 && (p.PTS-before-opusFrame).Abs() > time.Microsecond {
					t.Errorf("a packet at %v follows one at %v", p.PTS, before)
				}
				if p.PTS > toneAt-time.Second {
					last = append(last, p)
				}
			}, slog.New(slog.NewTextHandler(&log, nil)))
			defer c.Close()
			await := func(pts time.Duration) {
				testkit.Eventually(t, patience, "ffmpeg has caught up", func() bool { return time.Duration(reached.Load()) >= pts })
			}
			for i := range silentFrames + len(tone) {
				pts, data := (time.Duration(i) * step).Round(time.Millisecond), silence[10].Data
				if i >= silentFrames {
					data = tone[i-silentFrames].Data
				}
				if await(pts - lookAhead); pts < time.Minute || pts > time.Minute+500*time.Millisecond {
					c.Write(feeds.Packet{PTS: pts, DTS: pts, Data: data})
				}
			}
			await(toneAt + time.Second)
			c.Close()
			heardAt := last[0].PTS + onset(last)
			t.Logf("after %v the audio is out by %v", *syncLength, heardAt-toneAt)
			if (heardAt-toneAt).Abs() > 20*time.Millisecond || log.String() != "" {
				t.Errorf("a tone that is due at %v begins at %v; the log: %s", toneAt, heardAt, log.String())
			}
		})
	}
}

// The source has B-frames, a keyframe period of its own, and 29.97 frames a second.
func TestIngestsLadderKeepsEveryTimestampAndAlignsItsKeyframes(t *testing.T) {
	t.Parallel()
	const period, count, frameTicks = 60, 200, 3003
	_, source := encode("-f lavfi -i testsrc2=s=320x180:r=30000/1001 -t 8 -c:v libx264 -preset veryfast -g 45")
	job, _ := converter.DefaultLadder.From(feeds.H264)
	var made [3]atomic.Int64
	c := converter.NewConverter("ffmpeg", job, func(layer int, p feeds.Packet) {
		i := made[layer].Add(1) - 1
		if key := feeds.IsEntryPoint(feeds.H264, p.Data); key != (i%period == 0) || feeds.Ticks(p.PTS-source[0].PTS) != i*frameTicks {
			t.Errorf("picture %d of layer %d is at %v; a keyframe: %v", i, layer, p.PTS-source[0].PTS, key)
		}
	}, slog.Default())
	defer c.Close()
	for _, packet := range source {
		c.Write(packet)
	}
	testkit.Eventually(t, patience, "each layer has its pictures", func() bool { return min(made[0].Load(), made[1].Load(), made[2].Load()) >= count })
}

// onset decodes Opus packets of 20 ms, and returns how long they are silent at first.
func onset(packets []feeds.Packet) time.Duration {
	const sampleRate, packetSamples, audible = 48_000, 960, 1000
	var file bytes.Buffer
	ogg := testkit.Must(oggwriter.NewWith(&file, sampleRate, 2))
	for i, packet := range packets {
		testkit.Must(0, ogg.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: uint32(i * packetSamples)}, Payload: packet.Data}))
	}
	cmd := exec.Command("ffmpeg", strings.Fields("-flags2 skip_manual -i - -ac 1 -f s16le -")...) // so that it trims nothing
	cmd.Stdin = &file
	raw := testkit.Must(cmd.Output())
	samples := make([]int16, len(raw)/2)
	testkit.Must(binary.Decode(raw, binary.LittleEndian, samples))
	return time.Duration(slices.IndexFunc(samples, func(sample int16) bool { return sample > audible })) * time.Second / sampleRate
}
