package message

import (
	"reflect"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAPackedStructCanGrowAtItsEnd(t *testing.T) {
	type older struct {
		Items []struct{ A int }
		Last  string
	}
	type item struct {
		A int
		B []string
	}
	type newer struct {
		Items []item
		Last  string
		Added *item
	}
	var old older
	sent := testkit.Must(Pack(&newer{[]item{{1, []string{"x"}}, {2, nil}}, "last", &item{A: 3}}))
	if err := (Packed[older]{data: sent.data}).Unpack(&old); err != nil {
		t.Fatal(err)
	}
	var back newer
	err := Packed[newer]{data: testkit.Must(Pack(&old)).data}.Unpack(&back)
	if want := (newer{[]item{{A: 1}, {A: 2}}, "last", nil}); err != nil || !reflect.DeepEqual(back, want) {
		t.Errorf("got %+v, %v", back, err)
	}
}
