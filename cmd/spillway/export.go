package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/bucket"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/recording"
)

type exportCommand struct {
	Stream string    `arg:"" help:"BROADCAST/STREAM."`
	File   string    `arg:"" help:"The MP4 file to make. It must not exist."`
	Record string    `required:"" placeholder:"DIR|URL" help:"The directory or s3://BUCKET/PREFIX that the packager records to."`
	Audio  string    `default:"opus" enum:"opus,aac" help:"The sender's own opus, or the packager's aac."`
	From   time.Time `placeholder:"TIME" help:"Start at the keyframe before this time, such as 2030-06-01T18:00:00Z."`
	To     time.Time `placeholder:"TIME" help:"End with the segment that holds this time."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	broadcast, stream, _ := strings.Cut(c.Stream, "/")
	if cmp.Or(signal.CheckName("broadcast", broadcast), signal.CheckName("stream", stream)) != nil {
		return fmt.Errorf("%q is not BROADCAST/STREAM", c.Stream)
	}
	debug.SetGCPercent(300) // it keeps few segments and leaves all as garbage, so collections would take a third of its time
	whole, err := c.read(ctx, media.StreamID{Broadcast: broadcast, Stream: stream})
	if err != nil {
		return err
	}
	clip, audio := whole.Between(c.From, c.To), map[string]hls.Rendition{"opus": hls.Opus, "aac": hls.AAC}[c.Audio]
	holes := describeHoles(clip.ExportedHoles(audio))
	switch {
	case whole.Empty():
		return fmt.Errorf("%s has no recording of %s%s", c.Record, c.Stream, holes)
	case clip.Empty():
		return fmt.Errorf("nothing was recorded between --from and --to; the recording ends at %s%s", whole.End().Format(time.RFC3339), holes)
	case clip.Has(hls.Opus) && !clip.Has(audio):
		return errors.New("the recording has no AAC, because its packager had no ffmpeg that made any: leave out --audio")
	}
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if err := cmp.Or(clip.Export(ctx, file, audio), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(c.File))
	}
	result := fmt.Sprintf("Wrote %v of %s to %s%s\n", clip.Length().Round(time.Second), c.Stream, c.File, holes)
	// This is no error: some AAC goes with each sender's end, and each restart of the packager.
	if lacks := clip.MissingAAC(); audio == hls.AAC && lacks >= time.Second {
		result += fmt.Sprintf("The AAC lacks %v of the audio, which silence replaces. Leave out --audio for all of it\n", lacks.Round(time.Second))
	}
	_, err = fmt.Print(result)
	return err
}

func (c *exportCommand) read(ctx context.Context, id media.StreamID) (*recording.Recording, error) {
	if bucket.Named(c.Record) {
		store, err := bucket.Open(c.Record)
		if err != nil {
			return nil, fmt.Errorf("--record: %w", err)
		}
		return recording.ReadStore(ctx, store, id)
	}
	if err := recording.CheckDirectory(c.Record); err != nil {
		return nil, err
	}
	return recording.Read(c.Record, id)
}

// describeHoles returns a line for each, with the line's break in front of it.
func describeHoles(holes []recording.Hole) (text string) {
	for _, h := range holes {
		if from := h.From.Format(time.RFC3339); h.To.IsZero() {
			text += fmt.Sprintf("\nFrames may be missing after %s: %s", from, h.Cause)
		} else if h.To.Equal(h.From) {
			text += fmt.Sprintf("\nA frame is missing at %s: %s", from, h.Cause)
		} else {
			text += fmt.Sprintf("\nFrames are missing for %v from %s: %s", h.To.Sub(h.From).Round(10*time.Millisecond), from, h.Cause)
		}
	}
	return text
}
