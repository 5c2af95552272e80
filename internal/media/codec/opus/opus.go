// Package opus is the Opus payload format (RFC 7587): one packet, one payload.
package opus

import (
	"bytes"
	"fmt"

	"spillway.example/spillway/internal/media"
)

// Format implements codec.Format and codec.Recutter.
type Format struct{}

// BeginsKey is true of any data: a decoder can start anywhere.
func (Format) BeginsKey(payload []byte) bool { return len(payload) > 0 }

// Begins is true of any data.
func (Format) Begins(payload []byte) bool { return len(payload) > 0 }

// BeginsLaterSlice is always false.
func (Format) BeginsLaterSlice([]byte) bool { return false }

// HasPicture is true of any data.
func (Format) HasPicture(payload []byte) bool { return len(payload) > 0 }

// Plausible is always true: nearly any bytes are a valid packet.
func (Format) Plausible([]byte) bool { return true }

// IsKey is always true.
func (Format) IsKey([][]byte) bool { return true }

// Unpack appends the Opus packet to dst.
func (Format) Unpack(dst []byte, payloads [][]byte) ([]byte, error) {
	if len(payloads) != 1 {
		return dst, fmt.Errorf("opus: a packet in %d payloads", len(payloads))
	}
	return append(dst, payloads[0]...), nil
}

// Pack returns the packet whole, whatever the limit: the format has no fragments.
func (Format) Pack(packet []byte, _ int) [][]byte { return [][]byte{bytes.Clone(packet)} }

// Begin does nothing: no packet needs another.
func (Format) Begin(uint32, int) {}

// Salvage does nothing.
func (Format) Salvage([][]byte) {}

// Recut copies the packet into a frame.
func (f Format) Recut(payloads [][]byte) (*media.Frame, error) {
	packet, err := f.Unpack(nil, payloads)
	if err != nil || len(packet) == 0 {
		return nil, err
	}
	if len(packet) > media.MaxPayload {
		return nil, fmt.Errorf("opus: a packet of %d bytes, over the limit of %d", len(packet), media.MaxPayload)
	}
	return &media.Frame{Codec: media.Opus, Key: true, Payloads: [][]byte{packet}}, nil
}
