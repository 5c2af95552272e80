package message

import (
	"bytes"
	"sync"

	"github.com/hashicorp/go-msgpack/v2/codec"
)

// Packed is a part of a message that its receiver keeps as it came. A backup needs most of what it is told only if it takes over.
//
// Inside it, fields go by their position, since their names would be nine tenths of its size. So a struct there can grow only at its end.
type Packed[T any] struct {
	encode func() ([]byte, error) // at the sender, if it has put that off
	data   []byte
}

var format = func() *codec.MsgpackHandle {
	h := new(codec.MsgpackHandle)
	h.StructToArray = true
	return h
}()

// encoder is kept between uses, because a new one must look up how to encode each type.
type encoder struct {
	*codec.Encoder
	scratch []byte
}

var encoders = sync.Pool{New: func() any { return &encoder{Encoder: codec.NewEncoderBytes(new([]byte), format)} }}

// Pack encodes a value now, so that it can be dropped.
func Pack[T any](value *T) (Packed[T], error) {
	data, err := encode(value)
	return Packed[T]{data: data}, err
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (p Packed[T]) MarshalBinary() ([]byte, error) {
	if p.encode == nil {
		return p.data, nil
	}
	return p.encode()
}

func encode(value any) ([]byte, error) {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.ResetBytes(&e.scratch)
	err := e.Encode(value)
	return bytes.Clone(e.scratch), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *Packed[T]) UnmarshalBinary(data []byte) error {
	*p = Packed[T]{data: bytes.Clone(data)}
	return nil
}

// Unpack decodes what has been received.
func (p Packed[T]) Unpack(into *T) error { return codec.NewDecoderBytes(p.data, format).Decode(into) }

// PackLater returns a Packed that is encoded only when it, or a copy of it, is first sent. The value must not change any more.
func PackLater[T any](value *T) Packed[T] {
	return Packed[T]{encode: sync.OnceValues(func() ([]byte, error) { return encode(value) })}
}

// Bytes returns the encoded value, or nothing if there is none.
func (p Packed[T]) Bytes() []byte { return p.data }
