//go:build e2e

package encoders

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ops/status"
)

func TestIngestNeverAirsAV1ThatItIsGoingToConvert(t *testing.T) {
	t.Parallel()
	publish(t, startGateway(t, door()).ffmpeg("rtmp", target(t), liveInputs+liveAV1+"-g 161 -c:a aac"))
	pictures, _ := take(t, joinWithAnyCodec(t), 2*time.Second)
	if slices.ContainsFunc(pictures, func(f client.Frame) bool { return f.Codec != "H264" }) {
		t.Fatal("the stream has been on air in AV1")
	}
	decode(t, pictures)
	awaitFeed(t, streamOf(t), status.FeedConverting, "has keyframes over 3s apart")
}

func TestIngestAddsH264ToAV1WithTenBits(t *testing.T) {
	t.Parallel()
	publish(t, startGateway(t, door()).ffmpeg("rtmp", target(t), liveInputs+liveAV1+"-pix_fmt yuv420p10le -c:a aac"))
	wantHeights(t, 180, 180)
	decode(t, secondIn(t, join(t), "H264"))
	decode(t, secondIn(t, joinWithAnyCodec(t), "AV1"))
}

func TestAnOriginWarnsOfAV1WithTenBitsAlone(t *testing.T) {
	t.Parallel()
	publish(t, startGateway(t, "--convert-cores", "0", door()).ffmpeg("rtmp", target(t), liveInputs+liveAV1+"-pix_fmt yuv420p10le -c:a aac"))
	decode(t, secondIn(t, joinWithAnyCodec(t), "AV1"))
	if !eventually(patience, func() bool { return strings.Contains(fmt.Sprint(senderOf(t).Warnings), "AV1 with 10 bits") }) {
		t.Errorf("the operator sees %+v", senderOf(t))
	}
}

func TestIngestWeavesTheFieldsOfHEVC(t *testing.T) {
	t.Parallel()
	publish(t, startGateway(t, door()).ffmpeg("rtmp", target(t), liveInputs+"-vf interlace=scan=bff,separatefields,setsar=1 "+liveH265+
		"-x265-params pools=1:log-level=error:interlace=bff -c:a aac"))
	pictures, _ := take(t, join(t), time.Second)
	decode(t, pictures)
	if shape := feed.ShapeOf(feed.H264, pictures[0].Data); shape.Width != 320 || shape.Height != 180 {
		t.Errorf("the picture is %+v", shape)
	}
}
