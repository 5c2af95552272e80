package ffmpeg

import (
	"encoding/binary"
	"io"

	"spillway.example/spillway/internal/ingest/feed"
)

// IVF gives each picture its length, so nobody need wait for the next. Its clock here is always MPEG's.
const ivfFileHeader, ivfFrameHeader, ivfClockRate = 32, 12, 90_000

// newIVFWriter returns a function that writes pictures.
func newIVFWriter(w io.Writer, fourCC string) func(feed.Packet) error {
	order := binary.LittleEndian
	buffer := []byte("DKIF\x00\x00\x20\x00" + fourCC)
	for _, field := range []uint32{0 /* width and height */, ivfClockRate, 1, 0 /* frames */, 0} {
		buffer = order.AppendUint32(buffer, field)
	}
	return func(p feed.Packet) error {
		buffer = append(order.AppendUint64(order.AppendUint32(buffer, uint32(len(p.Data))), uint64(feed.Ticks(p.PTS))), p.Data...)
		_, err := w.Write(buffer)
		buffer = buffer[:0]
		return err
	}
}

// newIVFReader returns a function that reads pictures.
func newIVFReader(r io.Reader) func() (feed.Packet, error) {
	header := make([]byte, ivfFileHeader+ivfFrameHeader)
	return func() (feed.Packet, error) {
		if _, err := io.ReadFull(r, header); err != nil {
			return feed.Packet{}, err
		}
		header = header[len(header)-ivfFrameHeader:]
		size, at := binary.LittleEndian.Uint32(header), feed.FromTicks(int64(binary.LittleEndian.Uint64(header[4:])))
		if size > feed.MaxFrameBytes {
			return feed.Packet{}, feed.ErrFrameTooLarge
		}
		packet := feed.Packet{PTS: at, DTS: at, Data: make([]byte, size)}
		_, err := io.ReadFull(r, packet.Data)
		return packet, err
	}
}
