package mpegts

import (
	"bufio"
	"context"
	"io"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"spillway.example/spillway/internal/ingest/feed"
)

const audioPID, audioStreamID = 0x100, 0xc0

// stereoOpus is the descriptors of such a track, from ETSI's draft for Opus in transport streams.
var stereoOpus = []*astits.Descriptor{
	{Tag: astits.DescriptorTagRegistration, Length: 4, Registration: &astits.DescriptorRegistration{FormatIdentifier: 'O'<<24 | 'p'<<16 | 'u'<<8 | 's'}},
	{Tag: astits.DescriptorTagExtension, Length: 2, Extension: &astits.DescriptorExtension{Tag: 0x80, Unknown: &[]byte{2}}},
}

// AudioWriter writes one audio track as a transport stream.
type AudioWriter struct {
	out   *bufio.Writer
	muxer *astits.Muxer
	codec feed.Codec
}

// NewAudioWriter returns a writer for a track of the given codec.
func NewAudioWriter(out io.Writer, codec feed.Codec) *AudioWriter {
	w, stream := &AudioWriter{out: bufio.NewWriter(out), codec: codec}, astits.PMTElementaryStream{ElementaryPID: audioPID}
	for streamType, named := range audioCodecs {
		if named == codec {
			stream.StreamType = max(stream.StreamType, streamType)
		}
	}
	if codec == feed.Opus {
		stream.StreamType, stream.ElementaryStreamDescriptors = astits.StreamTypePrivateData, stereoOpus
	}
	w.muxer = astits.NewMuxer(context.Background(), w.out)
	_ = w.muxer.AddElementaryStream(stream) // it fails only for a PID that is in use
	w.muxer.SetPCRPID(audioPID)
	return w
}

// Write writes a packet through to the output.
func (w *AudioWriter) Write(packet feed.Packet) error {
	if w.codec == feed.Opus {
		unit := substructs.OpusAccessUnit{ControlHeader: substructs.OpusControlHeader{PayloadSize: len(packet.Data)}, Packet: packet.Data}
		packet.Data = make([]byte, unit.MarshalSize())
		if _, err := unit.MarshalTo(packet.Data); err != nil {
			return err
		}
	}
	_, err := w.muxer.WriteData(&astits.MuxerData{PID: audioPID, PES: &astits.PESData{Data: packet.Data, Header: &astits.PESHeader{
		StreamID: audioStreamID,
		OptionalHeader: &astits.PESOptionalHeader{
			MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS,
			PTS: &astits.ClockReference{Base: feed.Ticks(packet.PTS) & (1<<timestampBits - 1)},
		},
	}}})
	if err != nil {
		return err
	}
	return w.out.Flush()
}
