// Package structmap has the map in which a call between nodes carries structs.
//
// The MessagePack decoder reads all the structs of a plain map into one value, so they come out sharing their maps, slices and pointers.
package structmap

import "github.com/hashicorp/go-msgpack/v2/codec"

// Map is encoded as a plain map is. Each of its values is decoded by itself.
type Map[V any] map[string]V

// CodecEncodeSelf implements codec.Selfer.
func (m *Map[V]) CodecEncodeSelf(encoder *codec.Encoder) { encoder.MustEncode(map[string]V(*m)) }

// CodecDecodeSelf implements codec.Selfer.
func (m *Map[V]) CodecDecodeSelf(decoder *codec.Decoder) {
	var pointers map[string]*V
	decoder.MustDecode(&pointers)
	*m = make(Map[V], len(pointers))
	for key, value := range pointers {
		if value != nil {
			(*m)[key] = *value
		}
	}
}
