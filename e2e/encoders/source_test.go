//go:build e2e

package encoders

import (
	"os/exec"
	"testing"
	"time"
)

func TestGStreamersEncoderOpensWithAKeyframeFromACameraOrARecording(t *testing.T) {
	t.Parallel()
	const program = `import sys; sys.path.insert(0, "../../examples/gstreamer")
from whip import Gst, publish
sys.exit(publish(Gst.parse_launch(sys.argv[1]), sys.argv[2]))`
	for name, source := range map[string]string{"a recording": "videotestsrc num-buffers=900", "a camera": "videotestsrc is-live=true"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipeline := "webrtcbin name=whip0 bundle-policy=max-bundle " + source + " ! video/x-raw,format=I420,width=64,height=48,framerate=30/1" +
				" ! vp8enc deadline=1 keyframe-max-dist=3000 ! rtpvp8pay ! application/x-rtp,media=video,encoding-name=VP8,clock-rate=90000,payload=96 ! whip0."
			waiting, _ := refusing(t, 2)
			run(t, withToken(exec.Command("/usr/bin/python3", "-B", "-c", program, pipeline, endpoint(t, waiting.URL, "whip")+"?priority=1")))
			if !eventually(patience+2*time.Second, func() bool { layers := senderOf(t).Layers; return len(layers) > 0 && layers[0].Width > 0 }) {
				t.Fatal("no keyframe reached the origin")
			}
			if asked := senderOf(t).RequestsPassed; asked > 0 {
				t.Errorf("it had to be asked for its first keyframe %d times", asked)
			}
		})
	}
}
