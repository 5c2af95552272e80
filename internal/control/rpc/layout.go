package rpc

import (
	"crypto/sha256"
	"fmt"
	"io"
	"reflect"

	"github.com/hashicorp/go-msgpack/v2/codec"
)

// The names of fields make a stream's usual messages a packet longer. So they go by position between two nodes whose types are the same,
// and by name between any others. A decoder reads both.

// layoutHeader has the caller's layout in the upgrade's request. It is in the response too if the called node has the same. Release 0.8.0 has none.
const layoutHeader = "Spillway-Layout"

var byPosition = func() *codec.MsgpackHandle {
	h := new(codec.MsgpackHandle)
	h.StructToArray = true
	return h
}()

// layoutOf returns a digest of the fields of some types, with their order and their own types.
func layoutOf(types ...reflect.Type) string {
	digest, seen := sha256.New(), map[reflect.Type]bool{}
	for _, t := range types {
		describe(digest, t, seen)
	}
	return fmt.Sprintf("%x", digest.Sum(nil)[:16])
}

func describe(to io.Writer, t reflect.Type, seen map[reflect.Type]bool) {
	if fmt.Fprintln(to, t, t.Kind()); seen[t] {
		return
	}
	switch seen[t] = true; t.Kind() {
	case reflect.Struct:
		fmt.Fprintln(to, t.NumField())
		for field := range t.Fields() {
			fmt.Fprintln(to, field.Name, field.Tag)
			describe(to, field.Type, seen)
		}
	case reflect.Map:
		describe(to, t.Key(), seen)
		describe(to, t.Elem(), seen)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		describe(to, t.Elem(), seen)
	default:
	}
}
