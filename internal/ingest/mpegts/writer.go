package mpegts

import (
	"bufio"
	"context"
	"io"

	"github.com/asticode/go-astits"

	"spillway.example/spillway/internal/ingest/feed"
)

const audioPID, audioStreamID = 0x100, 0xc0

// AudioWriter writes one audio track, other than Opus, as a transport stream.
type AudioWriter struct {
	out   *bufio.Writer
	muxer *astits.Muxer
}

// NewAudioWriter returns a writer for a track of the given codec.
func NewAudioWriter(out io.Writer, codec feed.Codec) *AudioWriter {
	w, stream := &AudioWriter{out: bufio.NewWriter(out)}, astits.PMTElementaryStream{ElementaryPID: audioPID}
	for streamType, named := range audioCodecs {
		if named == codec {
			stream.StreamType = max(stream.StreamType, streamType)
		}
	}
	w.muxer = astits.NewMuxer(context.Background(), w.out)
	_ = w.muxer.AddElementaryStream(stream) // it fails only for a PID that is in use
	w.muxer.SetPCRPID(audioPID)
	return w
}

// Write writes a packet through to the output.
func (w *AudioWriter) Write(packet feed.Packet) error {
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
