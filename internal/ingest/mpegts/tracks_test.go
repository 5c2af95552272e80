package mpegts

import (
	"strings"
	"testing"

	"github.com/asticode/go-astits"

	"spillway.example/spillway/internal/ingest/feed"
)

func TestAV1IsKnownForVideoThatTheGatewayCannotRead(t *testing.T) {
	track := describe(&astits.PMTElementaryStream{StreamType: astits.StreamTypePrivateData, ElementaryStreamDescriptors: []*astits.Descriptor{
		{Registration: &astits.DescriptorRegistration{FormatIdentifier: 0x41563031}},
	}})
	if !track.Video || track.Codec == feed.AV1 || !strings.Contains(string(track.Codec), "AV1") {
		t.Errorf("it is taken for %+v", track)
	}
}
