package wire

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/framing"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/media"
)

// eachField visits the exported fields of a message, and then what they hold.
func eachField(path string, v reflect.Value, visit func(path string, v reflect.Value)) {
	switch visit(path, v); v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			eachField(v.Elem().Type().Name(), v.Elem(), visit)
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				eachField(path+"."+field.Name, value, visit)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			eachField(fmt.Sprint(path, i), v.Index(i), visit)
		}
	}
}

// fill gives every field of a message a random value, and every list one item.
func fill[T any](message T, random *rand.Rand) T {
	eachField("", reflect.ValueOf(message), func(path string, v reflect.Value) {
		switch n := 1 + random.Int64N(5000); {
		case strings.HasSuffix(path, ".Unknown"): // a later release would read it as its own fields
		case v.Kind() == reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		case v.Kind() == reflect.Bool:
			v.SetBool(n%2 == 0)
		case v.Kind() == reflect.String:
			v.SetString(fmt.Sprint("s", n))
		case v.Type() == reflect.TypeFor[time.Duration]():
			v.SetInt(n * int64(time.Millisecond))
		case v.CanInt():
			v.SetInt(n)
		case v.CanUint():
			v.SetUint(uint64(n % media.MaxLayers))
		}
	})
	return message
}

func describe(t *testing.T, data []byte) (values []string) {
	const recordedIn = 5 // whose fields every later version has kept
	message, err := Decoder{Protocol: protocol.NewAgreement(protocol.Range{Oldest: recordedIn, Newest: protocol.ThisRelease().Newest})}.Parse(data)
	if err != nil {
		t.Fatalf("%x: %v. %s", data, err, testkit.GoldenAdvice)
	}
	eachField("", reflect.ValueOf(message), func(path string, v reflect.Value) {
		if v.CanInt() || v.CanUint() {
			values = append(values, fmt.Sprintf("%s=%d", path, v.Interface()))
		} else if v.Kind() == reflect.Bool || v.Kind() == reflect.String {
			values = append(values, fmt.Sprintf("%s=%v", path, v))
		}
	})
	return values
}

func TestRecordedMessagesStillReadTheSame(t *testing.T) {
	var present []string
	random := rand.New(rand.NewPCG(1, 2))
	for range 6 { // so that two flags are unlikely to be equal in all
		datagrams := [][]byte{Cut(77, 99, fill(new(media.Frame), random))[0].Encoded(), (&Symbol{Block: 0x01020304, Index: 5, Chunks: 6, Data: []byte{7}}).Append(nil)}
		for _, message := range []Message{new(Hello), new(Goodbye), new(Beat), new(Report), new(Request)} {
			datagrams = append(datagrams, encode(fill(message, random))...)
		}
		for _, data := range datagrams {
			present = append(present, fmt.Sprintf("%x %s", data, strings.Join(describe(t, data), " ")))
		}
	}
	for _, line := range testkit.Golden(t, "testdata/messages.txt", present) {
		words := strings.Fields(line)
		got := describe(t, testkit.Must(hex.DecodeString(words[0])))
		if lost := slices.DeleteFunc(words[1:], func(value string) bool { return slices.Contains(got, value) }); len(lost) > 0 {
			t.Fatalf("a message no longer reads as %v. %s", lost, testkit.GoldenAdvice)
		}
	}
}

// laterBeat is a beat with a field behind its header, an item of a new kind, and a field behind a load's.
func laterBeat(stamp protocol.Stamp, beat *Beat) (data []byte) {
	var w framing.Writer
	added := "added"
	w.Begin(tagBeat, stamp, func(c *framing.Coder) { beat.code(c); c.Text(&added) }, MaxMessage, func(sent []byte) { data = sent })
	framing.WriteItems(&w, 200, []Heard{heard}, (*Heard).code)
	framing.WriteItems(&w, tagLoad, []Load{load}, func(l *Load, c *framing.Coder) { l.code(c); c.Text(&added) })
	beat.write(&w)
	w.End()
	return data
}

func TestWhatALaterReleaseAddsIsSkippedOrPassedOn(t *testing.T) {
	own := protocol.ThisRelease()
	stamp := protocol.Stamp{Version: own.Newest, Sender: protocol.Range{Oldest: own.Newest, Newest: own.Newest + 1}}
	offer := Offer{Heard: heard, Source: Source{Priority: 3, unknown: "of the sender"}, Follows: 9}
	beat := testkit.Must(Parse(laterBeat(stamp, &Beat{Sent: 5, Offers: []Offer{offer}}))).(*Beat)
	if beat.Sent != 5 || len(beat.Offers) != 1 || beat.Offers[0] != offer || len(beat.Loads) != 1 || beat.Loads[0].Age != load.Age {
		t.Fatalf("it reads as %+v", beat)
	}
	passedOn := string(encode(&Report{OnAir: []OnAir{{Source: beat.Offers[0].Source}}, Loads: []Load{{Load: beat.Loads[0].Load}}})[0])
	if !strings.Contains(passedOn, "added") || !strings.Contains(passedOn, "of the sender") {
		t.Errorf("only %q is passed on", passedOn)
	}

	stamp.Version++
	for _, data := range [][]byte{laterBeat(stamp, &Beat{}), {200, 1, 2}} {
		if message, err := Parse(data); err == nil || errors.Is(err, ErrMalformed) {
			t.Errorf("%x reads as %+v, %v; want it ignored", data, message, err)
		}
	}
}
