package framing

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"spillway.example/spillway/internal/control/protocol"
)

// record has fields of two releases. The earlier release codes only Name, Old and Last, and keeps the rest of their group.
type record struct {
	Name, Added, unknown string
	Old, New             bool
	Last, AddedLast      int
}

func (r *record) earlier(c *Coder) {
	c.Group(func(c *Coder) { c.Text(&r.Name); c.Unknown(&r.unknown) })
	c.Flags(&r.Old)
	Number(c, &r.Last)
}

func (r *record) later(c *Coder) {
	c.Group(func(c *Coder) { c.Text(&r.Name); c.Text(&r.Added) })
	c.Flags(&r.Old, &r.New)
	Number(c, &r.Last)
	c.Group(func(c *Coder) { Number(c, &r.AddedLast) })
}

const tagMessage, tagRecord, tagAdded = 1, 2, 3

func write(list []record, code func(*record, *Coder)) (datagrams [][]byte) {
	var w Writer
	w.Begin(tagMessage, protocol.Stamp{}, func(c *Coder) { code(&record{Name: "header"}, c) }, 400, func(data []byte) { datagrams = append(datagrams, bytes.Clone(data)) })
	WriteItems(&w, tagAdded, list, code)
	WriteItems(&w, tagRecord, list, code)
	w.End()
	return datagrams
}

func read(datagrams [][]byte, code func(*record, *Coder)) (list []record, ok bool) {
	for _, data := range datagrams {
		var header record
		c := Consuming(data)
		c.Tag()
		c.ReadStamp()
		for c.Group(func(c *Coder) { code(&header, c) }); c.More(); {
			if c.Tag() == tagRecord {
				ReadItem(&c, &list, code)
			} else {
				c.SkipItem()
			}
		}
		if c.Failed() || header.Name != "header" || len(data) > 400 {
			return nil, false
		}
	}
	return list, true
}

func TestAnEarlierReleaseSkipsOrPassesOnWhatALaterOneAdds(t *testing.T) {
	var sent, want []record
	for size := range 200 { // lengths of one byte and of two
		r := record{Name: strings.Repeat("n", size), Added: "added", Old: true, Last: -size}
		want = append(want, r)
		r.New, r.AddedLast = true, 7
		sent = append(sent, r)
	}
	relayed, _ := read(write(sent, (*record).later), (*record).earlier)
	if got, _ := read(write(relayed, (*record).earlier), (*record).later); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestAnItemThatIsCutShortIsMalformed(t *testing.T) {
	data := write([]record{{Name: "name", Last: 1 << 20}}, (*record).earlier)[0]
	for cut := 1; cut <= 11; cut++ {
		if list, ok := read([][]byte{data[:len(data)-cut]}, (*record).earlier); ok {
			t.Errorf("without %d bytes it reads as %+v", cut, list)
		}
	}
}

func TestFieldsTooLongToPassOnAreMalformed(t *testing.T) {
	if _, ok := read(write([]record{{Added: strings.Repeat("a", MaxUnknown)}}, (*record).later), (*record).earlier); ok {
		t.Error("they were kept")
	}
}
