package cmaf

import (
	"bytes"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/codectest"
)

func initOfH265(picture []byte) (*Init, error) {
	sample, err := Picture(&media.Frame{Codec: media.H265, Key: true, Payloads: codec.FormatOf(media.H265).Pack(picture, media.MaxPayload)})
	return sample.Init, err
}

func TestAnyValidSPSOfH265IsStoredAndReadBack(t *testing.T) {
	for seed := range uint64(50) {
		picture := codectest.RewriteH265(codectest.Pictures("x265-10-bit")[:1], seed)[0]
		init, err := initOfH265(picture)
		if err != nil || init.Width != 160 || init.Height != 96 || init.Codec != "hvc1.2.4.L30.90" {
			t.Fatalf("seed %d gives %+v, %v", seed, init, err)
		}
		if sps := init.codec.(*codecs.H265).SPS; !bytes.Contains(picture, sps) || !bytes.Contains(init.Data, sps) {
			t.Errorf("the section of seed %d lacks the encoder's SPS", seed)
		}
		if again, err := ParseInit(init.Data); err != nil || again.Name != init.Name {
			t.Errorf("seed %d reads back with %v", seed, err)
		}
	}
}

// Packagers of two releases must serve the same bytes.
func TestACommonSPSOfH265IsStoredAsTheLibraryWould(t *testing.T) {
	for _, clip := range []string{"x265-slices", "x265-10-bit"} {
		init := testkit.Must(initOfH265(codectest.Pictures(clip)[0]))
		plain := fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: uint32(media.Second), Codec: init.codec}}}
		if !bytes.Equal(init.Data, testkit.Must(marshal(plain.Marshal))) {
			t.Errorf("the section of %s differs", clip)
		}
	}
}
