// Package ffmpeg converts a track in an ffmpeg child process: audio to Opus or AAC, or video to a ladder of H.264 and AV1 layers.
// Timestamps pass through the child, so its output stays in sync with the feed's other tracks.
package ffmpeg

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/mpegts"
)

const (
	// probeTimeout is far longer than ffmpeg takes to list its encoders.
	probeTimeout = 20 * time.Second

	// outputOptions have each packet written at once, with the timestamp that it has and, up to 64 kB, with its length.
	outputOptions = "-f mpegts -mpegts_copyts 1 -omit_video_pes_length 0 -pes_payload_size 0 -muxdelay 0 -flush_packets 1"
)

// Program is the path of an ffmpeg.
type Program string

// Find looks for ffmpeg by its name or path, and checks that it has an encoder.
func Find(ctx context.Context, name, encoder string) (Program, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf("ffmpeg is not installed, or not at --ffmpeg (%w)", err)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	encoders, err := exec.CommandContext(ctx, path, "-hide_banner", "-encoders").Output()
	if err != nil {
		return "", fmt.Errorf("%s does not run as ffmpeg does: %w", path, err)
	}
	if !bytes.Contains(encoders, []byte(" "+encoder+" ")) {
		return "", fmt.Errorf("the ffmpeg at %s was built without %s", path, encoder)
	}
	return Program(path), nil
}

// Job describes a conversion of one track into one or more.
type Job struct {
	input   string // ffmpeg's options for the input
	filters string // and those between the input and the outputs
	outputs []output
	// newWriter returns a function that writes packets to ffmpeg in the input's format.
	newWriter func(io.Writer) func(feed.Packet) error
	// video is the input's codec, or empty for audio. ffmpeg can begin with any packet of audio, and makes nothing faulty of those after a loss.
	video feed.Codec
	// fitted returns a video job as one child needs it.
	fitted func(fit) Job
}

// fit is what a child's job depends on.
type fit struct {
	slidesApart time.Duration // zero unless the pictures are rare
	from        time.Duration // on the child's clock. Earlier pictures are only decoded
	firstField  string        // "top" or "bottom" if each picture is a field
}

// output is one track that a job makes.
type output struct {
	options string
	video   feed.Codec // empty for audio
}

// container returns ffmpeg's options for that. AV1 cannot be read from a transport stream.
func (o output) container() string {
	if o.video == feed.AV1 {
		return "-f ivf -flush_packets 1"
	}
	return outputOptions
}

// newReader returns a function that reads the output's packets.
func (o output) newReader(r io.Reader) func() (feed.Packet, error) {
	if o.video == feed.AV1 {
		return newIVFReader(r)
	}
	return mpegts.NewReader(r).Read
}

func (j Job) arguments() []string {
	const firstOutputFD = 3
	arguments := strings.Fields("-nostdin -v error -copyts " + j.input + " -i pipe:0 " + j.filters)
	for i, output := range j.outputs {
		arguments = append(arguments, strings.Fields(fmt.Sprintf("%s %s pipe:%d", output.options, output.container(), firstOutputFD+i))...)
	}
	return arguments
}

// ToOpus returns the job that converts audio to stereo Opus, or false if it cannot take that codec.
func ToOpus(codec feed.Codec) (Job, bool) {
	// At a constant bitrate no packet is so small that the muxer would hold it back for the next.
	job := audioJob(codec, "-c:a libopus -b:a 96k -vbr off -frame_duration 20")
	if codec == feed.AACLATM { // the shortest probe takes it for MP3, or for no audio
		job.input += " -probesize 1000 -c:a aac_latm"
	}
	return job, slices.Contains([]feed.Codec{feed.AAC, feed.AACLATM, feed.MPEGAudio, feed.AC3, feed.EAC3}, codec)
}

// OpusToAAC returns the job that converts Opus to stereo AAC-LC at 48 kHz.
func OpusToAAC() Job { return audioJob(feed.Opus, "-c:a aac -aac_coder fast -b:a 128k") }

func audioJob(from feed.Codec, encoder string) Job {
	return Job{
		input: "-probesize 32 -analyzeduration 1 -correct_ts_overflow 0 -threads 1 -f mpegts",
		// The resampler makes the count of samples follow the timestamps. It ignores 10 ms, which covers their rounding,
		// stretches by up to 100 samples a second for a sample clock that drifts, and fills gaps of over 100 ms with silence.
		// Without flags=res it would start afresh, with a step in its timestamps, when it first stretches.
		filters:   "-filter_threads 1 -af aresample=48000:flags=res:async=100:min_comp=0.01:min_hard_comp=0.1",
		outputs:   []output{{options: "-ac 2 " + encoder}},
		newWriter: func(w io.Writer) func(feed.Packet) error { return mpegts.NewAudioWriter(w, from).Write },
	}
}
