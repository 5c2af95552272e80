package ffmpeg

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
)

// Rung is one layer of a ladder.
type Rung struct {
	Height, Kbit int
	Codec        feed.Codec
}

// Ladder lists the layers to encode, lowest first. A source that is smaller than the top one scales all the heights down alike.
type Ladder []Rung

// DefaultLadder suits sport at 1080p.
var DefaultLadder = Ladder{{360, 600, feed.H264}, {720, 2000, feed.H264}, {1080, 6000, feed.H264}}

// decoders has the IVF code of each codec that a ladder can be made from, and the options that ffmpeg needs besides.
var decoders = map[feed.Codec]struct{ fourCC, options string }{
	feed.H264: {"H264", ""}, feed.HEVC: {"HEVC", "-c:v hevc"}, feed.MPEG2Video: {"mpg2", ""}, feed.AV1: {"AV01", ""}, feed.VP9: {"VP90", ""},
}

// ParseLadder reads a list such as 360:600,720:2000.
func ParseLadder(text string) (ladder Ladder, err error) {
	const minHeight, maxHeight, minKbit, maxKbit = 90, 2160, 50, 30_000
	for item := range strings.SplitSeq(text, ",") {
		height, kbit, _ := strings.Cut(strings.TrimSpace(item), ":")
		rung := Rung{Codec: feed.H264}
		rung.Height, _ = strconv.Atoi(height) // what is no number is out of range
		rung.Kbit, _ = strconv.Atoi(kbit)
		if rung.Height < minHeight || rung.Height > maxHeight || rung.Kbit < minKbit || rung.Kbit > maxKbit {
			return nil, fmt.Errorf("%q is not HEIGHT:KBIT, with a height of %d to %d and %d to %d kbit/s", item, minHeight, maxHeight, minKbit, maxKbit)
		}
		ladder = append(ladder, rung)
	}
	if len(ladder) > media.MaxLayers {
		return nil, fmt.Errorf("a ladder has at most %d layers", media.MaxLayers)
	}
	slices.SortStableFunc(ladder, func(a, b Rung) int { return cmp.Compare(a.Height, b.Height) })
	return ladder, nil
}

// From returns the job that makes the ladder from video of a codec, or false if it cannot take that codec.
// Every layer gets the same pictures with the same timestamps, so their keyframes fall together.
func (l Ladder) From(codec feed.Codec) (Job, bool) {
	_, known := decoders[codec]
	// The rate control needs the frame rate, which ffmpeg learns from the first pictures.
	job := l.job(codec, "-analyzeduration 300000 -fpsprobesize 6 -threads 3", "yadif=deint=interlaced,", "")
	// That takes about a dozen. Each decoder thread after the first then holds a picture back, and so does the deinterlacer.
	job.forSlides = func(interval time.Duration) Job {
		return l.job(codec, "-probesize 32 -fpsprobesize 0 -threads 1", "", fmt.Sprintf(" -x264-params fps=1000/%d", interval.Milliseconds()))
	}
	return job, known
}

func (l Ladder) job(codec feed.Codec, input, firstFilter, encoder string) Job {
	decoder := decoders[codec]
	job := Job{
		input:     input + " -flags -output_corrupt -f ivf " + decoder.options,
		newWriter: func(w io.Writer) func(feed.Packet) error { return newIVFWriter(w, decoder.fourCC) },
		video:     codec,
	}
	var split, scales string
	for i, rung := range l {
		height := fmt.Sprintf("%d*min(1,ih/%d)", rung.Height, l[len(l)-1].Height)
		split += fmt.Sprintf("[in%d]", i)
		scales += fmt.Sprintf(";[in%d]scale=w='2*round(%[2]s*dar/2)':h='2*round(%[2]s/2)',setsar=1,format=yuv420p[out%[1]d]", i, height)
		job.outputs = append(job.outputs, fmt.Sprintf("-map [out%d] -fps_mode passthrough -enc_time_base 1/90000"+
			" -c:v libx264 -preset veryfast -tune zerolatency -threads 4 -profile:v high -bf 0 -crf 21 -maxrate %dk -bufsize %dk"+
			" -g 9999 -sc_threshold 0 -forced-idr 1 -force_key_frames expr:isnan(prev_forced_t)+gte(t,prev_forced_t+1.995)", i, rung.Kbit, rung.Kbit/2)+encoder)
		if carriesCaptions(codec) {
			job.outputs[i] += " -a53cc 0"
		}
	}
	job.filters = fmt.Sprintf("-filter_complex_threads 2 -filter_complex %ssplit=%d%s%s", firstFilter, len(l), split, scales)
	return job
}

// newIVFWriter returns a function that writes pictures in IVF. That gives each its length, so ffmpeg need not wait for the next.
func newIVFWriter(w io.Writer, fourCC string) func(feed.Packet) error {
	const clockRate = 90_000
	order := binary.LittleEndian
	buffer := []byte("DKIF\x00\x00\x20\x00" + fourCC)
	for _, field := range []uint32{0 /* width and height */, clockRate, 1, 0 /* frames */, 0} {
		buffer = order.AppendUint32(buffer, field)
	}
	return func(p feed.Packet) error {
		buffer = append(order.AppendUint64(order.AppendUint32(buffer, uint32(len(p.Data))), uint64(feed.Ticks(p.PTS))), p.Data...)
		_, err := w.Write(buffer)
		buffer = buffer[:0]
		return err
	}
}
