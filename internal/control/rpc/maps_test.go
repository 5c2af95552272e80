package rpc

import (
	"bytes"
	"reflect"
	"testing"

	"spillway.example/spillway/internal/base/structmap"
	"spillway.example/spillway/internal/base/testkit"
)

func TestTheStructsOfADecodedMapShareNothing(t *testing.T) {
	type share struct {
		Refusals map[string]int
		Holders  []string
	}
	type plain struct{ Shares, Empty, None map[string]share }
	type message struct{ Shares, Empty, None structmap.Map[share] }
	want := message{
		Shares: structmap.Map[share]{"a": {map[string]int{"full": 100}, []string{"x"}}, "b": {map[string]int{"busy": 1}, []string{"y"}}},
		Empty:  structmap.Map[share]{},
	}
	for _, sent := range []any{want, plain{Shares: want.Shares, Empty: want.Empty}} {
		body := testkit.Must(encode(sent))
		var got message
		if err := decode(bytes.NewReader(body), int64(len(body)), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%v arrived as %v: %v", sent, got, err)
		}
	}
}
