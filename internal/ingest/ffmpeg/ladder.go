package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
)

// The bounds of a rung.
const minHeight, maxHeight, minKbit, maxKbit = 90, 2160, 50, 30_000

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

// ParseLadder reads a list such as 360:600,720:2000,720:1400:av1.
func ParseLadder(text string) (ladder Ladder, err error) {
	codecs, counts := map[string]feed.Codec{"": feed.H264, "h264": feed.H264, "av1": feed.AV1}, map[feed.Codec]int{}
	for item := range strings.SplitSeq(text, ",") {
		height, rest, _ := strings.Cut(strings.TrimSpace(item), ":")
		kbit, codec, _ := strings.Cut(rest, ":")
		rung := Rung{Codec: codecs[strings.ToLower(codec)]}
		rung.Height, _ = strconv.Atoi(height) // what is no number is out of range
		rung.Kbit, _ = strconv.Atoi(kbit)
		if rung.Height < minHeight || rung.Height > maxHeight || rung.Kbit < minKbit || rung.Kbit > maxKbit || rung.Codec == "" {
			return nil, fmt.Errorf("%q is not HEIGHT:KBIT or HEIGHT:KBIT:av1, with a height of %d to %d and %d to %d kbit/s", item, minHeight, maxHeight, minKbit, maxKbit)
		}
		if counts[rung.Codec]++; counts[rung.Codec] > media.MaxLayers {
			return nil, fmt.Errorf("a ladder has at most %d layers in each codec", media.MaxLayers)
		}
		ladder = append(ladder, rung)
	}
	slices.SortStableFunc(ladder, func(a, b Rung) int { return cmp.Compare(a.Height, b.Height) })
	return ladder, nil
}

// Find looks for an ffmpeg that can make the ladder. An older SVT-AV1 would ignore settings that it lacks, so that is tried.
func (l Ladder) Find(ctx context.Context, name string) (program Program, err error) {
	if l.has(feed.H264) {
		if program, err = Find(ctx, name, "libx264"); err != nil {
			return "", err
		}
	}
	if !l.has(feed.AV1) {
		return program, nil
	}
	if program, err = Find(ctx, name, "libsvtav1"); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	trial := "-nostdin -v error -f lavfi -i color=s=160x90 -frames:v 1 " + Rung{Kbit: 100, Codec: feed.AV1}.encoder(0) + " -err_detect explode -f null -"
	if err := program.command(ctx, strings.Fields(trial)).Run(); err != nil {
		return "", fmt.Errorf("layers in AV1 take an ffmpeg with SVT-AV1 3.1 or later, and the one at %s has failed a trial (%w)", program, err)
	}
	return program, nil
}

func (l Ladder) has(codec feed.Codec) bool {
	return slices.ContainsFunc(l, func(r Rung) bool { return r.Codec == codec })
}

// encoder returns ffmpeg's options for a layer. The interval is zero unless the source is slides, whose rate ffmpeg has no time to learn.
// Both encoders spend less than the bitrate on an easy picture. journal/av1.md has the measurements.
func (r Rung) encoder(interval time.Duration) string {
	if r.Codec == feed.AV1 {
		options := fmt.Sprintf("-c:v libsvtav1 -preset 8 -b:v %dk -qmin 20 -svtav1-params lp=3:rc=2:pred-struct=1:rtc=1:scd=0"+
			":buf-sz=500:buf-initial-sz=300:buf-optimal-sz=300:max-intra-bitrate-pct=700", r.Kbit)
		if interval != 0 {
			options += fmt.Sprintf(":fps-num=1000:fps-denom=%d", min(interval, time.Second).Milliseconds())
		}
		return options
	}
	options := fmt.Sprintf("-c:v libx264 -preset veryfast -tune zerolatency -threads 4 -profile:v high -bf 0 -crf 21 -maxrate %dk -bufsize %dk -sc_threshold 0 -forced-idr 1", r.Kbit, r.Kbit/2)
	if interval != 0 {
		options += fmt.Sprintf(" -x264-params fps=1000/%d", interval.Milliseconds())
	}
	return options
}

// From returns the job that makes the ladder from video of a codec, or false if it cannot take that codec.
// Every layer gets the same pictures with the same timestamps, so their keyframes fall together.
func (l Ladder) From(codec feed.Codec) (Job, bool) {
	_, known := decoders[codec]
	return Job{video: codec, fitted: func(f fit) Job {
		skip := fmt.Sprintf("select='gte(t,%.4f)',", f.from.Seconds())
		if f.firstField != "" {
			skip = "weave=first_field=" + f.firstField + "," + skip
		}
		if f.slidesApart != 0 {
			return l.job(codec, "-probesize 32 -fpsprobesize 0 -threads 1", skip, f.slidesApart)
		}
		// The rate control needs the frame rate, which ffmpeg learns from the first dozen pictures or so.
		// Each decoder thread after the first then holds a picture back, and so does the deinterlacer. Slides cannot wait for any of that.
		return l.job(codec, "-analyzeduration 300000 -fpsprobesize 6 -threads 3", skip+"yadif=deint=interlaced,", 0)
	}}, known
}

// Within returns the ladder for a source of some height, scaled down if its top layer would have more than so many lines.
func (l Ladder) Within(source, lines int) Ladder {
	top := l[len(l)-1].Height
	if lines >= min(source, top) {
		return l
	}
	scaled, share := slices.Clone(l), float64(lines)/float64(min(source, top))
	for i, rung := range l {
		scaled[i].Height, scaled[i].Kbit = rung.Height*lines/top, ScaleKbit(rung.Kbit, share*share)
	}
	return scaled
}

// ScaleKbit returns the bitrate that gives about the same quality to a share of the pixels.
func ScaleKbit(kbit int, share float64) int {
	return max(minKbit, int(float64(kbit)*math.Pow(share, 0.85)))
}

func (l Ladder) job(codec feed.Codec, input, firstFilter string, interval time.Duration) Job {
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
		options := fmt.Sprintf("-map [out%d] -fps_mode passthrough -enc_time_base 1/90000 %s"+
			" -g 9999 -force_key_frames expr:isnan(prev_forced_t)+gte(t,prev_forced_t+1.995)", i, rung.encoder(interval))
		if rung.Codec == feed.H264 && carriesCaptions(codec) {
			options += " -a53cc 0"
		}
		job.outputs = append(job.outputs, output{options, rung.Codec})
	}
	job.filters = fmt.Sprintf("-filter_complex_threads 2 -filter_complex %ssplit=%d%s%s", firstFilter, len(l), split, scales)
	return job
}
