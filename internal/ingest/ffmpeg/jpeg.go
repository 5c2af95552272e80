package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
)

// JPEG returns the first picture of an MP4 file with square pixels, and no wider than the given width.
func (p Program) JPEG(ctx context.Context, mp4 []byte, width int) ([]byte, error) {
	const options = "-nostdin -v error -threads 1 -max_pixels 36000000 -f mp4 -i pipe:0 -filter_threads 1 -vf scale='min(%d,iw*sar)':'max(ow/dar,1)',setsar=1 -frames:v 1 -pix_fmt yuvj420p -q:v 4 -f mjpeg pipe:1"
	var complaints bytes.Buffer
	child := exec.CommandContext(ctx, string(p), strings.Fields(fmt.Sprintf(options, width))...)
	child.Stdin, child.Stderr = bytes.NewReader(mp4), &complaints
	jpeg, err := child.Output()
	if err != nil || len(jpeg) == 0 {
		return nil, errors.Join(err, errors.New(strings.TrimSpace(complaints.String())))
	}
	return jpeg, nil
}
