package outbox

import (
	"encoding/binary"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/bundle"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// A link's datagram is an SRTP packet whose SSRC is the link's number. Its payload type says what it holds. The timestamp has
// the next 16 bits of the packet's index above the sequence number, and then the lead of a bundle's piece.
const (
	// HeaderSize is that of the RTP header.
	HeaderSize = 12
	// NumberOffset is where the link's number lies in it.
	NumberOffset = 8

	rtpVersion             = 0x80
	messageType, pieceType = 96, 97
)

// piecesPerBundle is as many as leave in one segmented send.
var piecesPerBundle = udp.TrainLength(HeaderSize + bundle.PieceSize + gcm.TagSize)

// Link is the sending half of a link. Its messages must all go through one Outbox, or all through one Writer.
type Link struct {
	keys   *transport.Keys
	path   udp.Path
	number uint32
	index  uint64 // of its latest packet; it belongs to whoever is writing to the link
	queue  queue  // Outbox.mu guards it
}

// NewLink returns a link whose handshake has given the keys.
func NewLink(keys *transport.Keys, path udp.Path, number uint32) *Link {
	return &Link{keys: keys, path: path, number: number}
}

// Writer seals messages into a socket's queue, which its owner then flushes. It belongs to one goroutine at a time.
type Writer struct {
	socket  *udp.Socket
	packer  bundle.Packer
	packets []gcm.Packet
	turn    []task // if it works for an Outbox
}

// task is all that a worker has to write to one link.
type task struct {
	link     *Link
	batches  []batch
	messages int
	lossy    bool
}

// NewWriter returns a writer to the socket.
func NewWriter(socket *udp.Socket) *Writer { return &Writer{socket: socket} }

// Write queues one message as a datagram of its own.
func (w *Writer) Write(l *Link, message []byte) {
	w.addPacket(l, messageType, 0, message)
	w.seal(l)
}

// writeTurn sends the turn's messages, but for those that were added before a time, and returns how many it has sent.
func (w *Writer) writeTurn(oldest mono.Time) (sent int) {
	for _, t := range w.turn {
		for len(t.batches) > 0 && t.batches[0].at < oldest {
			t.batches, t.messages = t.batches[1:], t.messages-len(t.batches[0].messages)
		}
		sent += t.messages
		if t.lossy {
			w.writeApart(t.link, t.batches)
		} else {
			w.writeBundled(t.link, t.batches)
		}
	}
	w.socket.Flush()
	return sent
}

// writeApart gives each message a datagram.
func (w *Writer) writeApart(l *Link, batches []batch) {
	for _, b := range batches {
		for _, message := range b.messages {
			w.addPacket(l, messageType, 0, message)
		}
	}
	w.seal(l)
}

// writeBundled puts the messages into as few segmented sends as their bytes allow.
func (w *Writer) writeBundled(l *Link, batches []batch) {
	for _, b := range batches {
		for _, message := range b.messages {
			if !w.packer.Fits(message, piecesPerBundle) {
				w.endBundle(l)
			}
			w.packer.Add(message)
		}
	}
	w.endBundle(l)
}

func (w *Writer) endBundle(l *Link) {
	for piece, lead := range w.packer.Pieces() {
		w.addPacket(l, pieceType, lead, piece)
	}
	w.seal(l)
	w.packer.Reset()
}

func (w *Writer) addPacket(l *Link, payloadType byte, lead int, payload []byte) {
	l.index++
	w.packets = append(w.packets, gcm.Packet{Header: [32]byte{rtpVersion, payloadType}, HeaderSize: HeaderSize, Payload: payload})
	p := &w.packets[len(w.packets)-1]
	binary.BigEndian.PutUint16(p.Header[2:], uint16(l.index))
	binary.BigEndian.PutUint32(p.Header[4:], uint32(l.index)&^0xffff|uint32(lead))
	binary.BigEndian.PutUint32(p.Header[NumberOffset:], l.number)
	p.Nonce.Set(l.number, l.index)
}

func (w *Writer) seal(l *Link) {
	l.keys.QueueRTP(w.socket, l.path, w.packets)
	clear(w.packets)
	w.packets = w.packets[:0]
}

// Reader is the receiving half of a link. Its zero value is ready.
type Reader struct{ unpacker bundle.Unpacker }

// Read delivers the messages that an opened packet completes. It skips a payload type that a later release has added.
func (r *Reader) Read(header *rtp.Header, payload []byte, deliver func(message []byte)) {
	switch header.PayloadType {
	case messageType:
		deliver(payload)
	case pieceType:
		r.unpacker.Take(header.Timestamp&^0xffff|uint32(header.SequenceNumber), int(uint16(header.Timestamp)), payload, deliver)
	}
}
