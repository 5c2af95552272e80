package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/recording"
)

type exportCommand struct {
	Stream string    `arg:"" help:"BROADCAST/STREAM."`
	File   string    `arg:"" help:"The MP4 file to make. It must not exist."`
	Record string    `required:"" placeholder:"DIR" help:"The directory that the packager records to."`
	Audio  string    `default:"opus" enum:"opus,aac" help:"The sender's own opus, or the packager's aac."`
	From   time.Time `placeholder:"TIME" help:"Start at the keyframe before this time, such as 2030-06-01T18:00:00Z."`
	To     time.Time `placeholder:"TIME" help:"End with the segment that holds this time."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	broadcast, stream, _ := strings.Cut(c.Stream, "/")
	if cmp.Or(signal.CheckName("broadcast", broadcast), signal.CheckName("stream", stream)) != nil {
		return fmt.Errorf("%q is not BROADCAST/STREAM", c.Stream)
	}
	whole, err := recording.Read(c.Record, media.StreamID{Broadcast: broadcast, Stream: stream})
	if err != nil {
		return err
	}
	if err := whole.CheckPlaylists(); err != nil {
		return err
	}
	whole, missing := whole.OnDisk()
	if len(missing) > 0 {
		fmt.Fprintf(os.Stderr, "The folder lacks files that its playlists name, as a copy of a live recording may. Segments left out: %d, such as %s\n", len(missing), missing[0])
	}
	clip, audio := whole.Between(c.From, c.To), map[string]hls.Rendition{"opus": hls.Opus, "aac": hls.AAC}[c.Audio]
	switch {
	case whole.Empty():
		return fmt.Errorf("%s has no recording of %s", c.Record, c.Stream)
	case clip.Empty():
		return fmt.Errorf("nothing was recorded between --from and --to; the recording ends at %s", whole.End().Format(time.RFC3339))
	case clip.Has(hls.Opus) && !clip.Has(audio):
		return errors.New("the recording has no AAC, because its packager had no ffmpeg that made any: leave out --audio")
	}
	clip = whole.Between(whole.KeyframeBefore(c.From), c.To)
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if err := cmp.Or(clip.Export(ctx, file, audio), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(c.File))
	}
	result := fmt.Sprintf("Wrote %v of %s to %s\n", clip.Length().Round(time.Second), c.Stream, c.File)
	// This is no error: some AAC goes with each sender's end, and each restart of the packager.
	if lacks := clip.MissingAAC(); audio == hls.AAC && lacks >= time.Second {
		result += fmt.Sprintf("The AAC lacks %v of the audio, which silence replaces. Leave out --audio for all of it\n", lacks.Round(time.Second))
	}
	_, err = fmt.Print(result)
	return err
}
