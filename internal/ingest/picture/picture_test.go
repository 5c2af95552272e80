package picture

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/lab/synth"
)

const frameTime = 40 * time.Millisecond

// units are those of one picture.
type units [][]byte

func (u units) bytes() []byte { return bytes.Join(append([][]byte{nil}, u...), []byte{0, 0, 0, 1}) }

// film returns real H.264, whose pictures have a delimiter and several slices.
func film(count int) (pictures []units) {
	video := testkit.Must(synth.NewVideo(synth.VideoConfig{Stream: "game", Height: 90, Slices: 3}))
	sps, pps := video.ParameterSets()
	for i := range count {
		picture := units{{9, 0xf0}}
		if i%20 == 0 {
			picture = append(picture, sps, pps)
		}
		coded, _ := video.Encode(synth.Shot{Frame: uint32(i), Key: i%20 == 0, Bytes: 900, At: time.Duration(i) * frameTime})
		for _, unit := range coded {
			picture = append(picture, bytes.Clone(unit))
		}
		pictures = append(pictures, picture)
	}
	return pictures
}

// noise returns pictures that have the given headers, and nothing readable behind them.
func noise(count int, leader, first, later []byte) (pictures []units) {
	for i := range count {
		body := bytes.Repeat([]byte{0xff, byte(i) | 1}, 50+i)
		pictures = append(pictures, units{slices.Concat(leader, body[:4]), slices.Concat(first, body), slices.Concat(later, body)})
	}
	return pictures
}

func films(count int) map[feed.Codec][]units {
	return map[feed.Codec][]units{
		feed.H264:       film(count),
		feed.HEVC:       noise(count, []byte{35 << 1, 1}, []byte{2, 1, 0x80}, []byte{2, 1, 0x40}),
		feed.MPEG2Video: noise(count, []byte{0xb3}, []byte{0, 1}, []byte{1}),
	}
}

// script is a source of one track.
type script struct {
	codec  feed.Codec
	pieces []feed.Packet
}

func (s *script) Tracks() []feed.Track { return []feed.Track{{Video: true, Codec: s.codec}} }

func (s *script) Read() (piece feed.Packet, _ error) {
	if len(s.pieces) == 0 {
		return piece, io.EOF
	}
	piece, s.pieces = s.pieces[0], s.pieces[1:]
	return piece, nil
}

func readAll(s *Source) (pictures []feed.Packet, _ error) {
	for {
		picture, err := s.Read()
		if err != nil {
			return pictures, err
		}
		pictures = append(pictures, picture)
	}
}

func piece(i int, data []byte) feed.Packet {
	return feed.Packet{PTS: time.Duration(i) * frameTime, DTS: time.Duration(i) * frameTime, Data: data}
}

// bySlice cuts the pictures from the given one on at each unit, as some RTMP senders do.
func bySlice(pictures []units, from int) (pieces []feed.Packet) {
	for i, picture := range pictures {
		size := 1
		if i < from {
			size = len(picture)
		}
		for some := range slices.Chunk(picture, size) {
			pieces = append(pieces, piece(i, some.bytes()))
		}
	}
	return pieces
}

func bySize(pictures []units, size func() int, restamps bool) (pieces []feed.Packet) {
	for i, picture := range pictures {
		for rest, first := picture.bytes(), true; len(rest) > 0; first = false {
			next := piece(i, rest[:min(size(), len(rest))])
			next.Untimed = !first && !restamps
			pieces, rest = append(pieces, next), rest[len(next.Data):]
		}
	}
	return pieces
}

func isPicture(got feed.Packet, i int, want units) bool {
	return slices.EqualFunc(slices.Collect(feed.Units(got.Data)), want, bytes.Equal) && got.DTS == time.Duration(i)*frameTime && got.PTS == got.DTS
}

func TestPicturesComeWholeAndOnTimeHoweverTheyAreCut(t *testing.T) {
	const count = 60
	for codec, pictures := range films(count) {
		random := rand.New(rand.NewPCG(1, 0))
		cuts := map[string][]feed.Packet{
			"not at all":                     bySlice(pictures, count),
			"at each slice":                  bySlice(pictures, 0),
			"at each slice, but only later":  bySlice(pictures, 33),
			"at a size":                      bySize(pictures, func() int { return 200 }, false),
			"at a size, with its timestamps": bySize(pictures, func() int { return 200 }, true),
			"at every byte":                  bySize(pictures, func() int { return 1 }, false),
			"anywhere":                       bySize(pictures, func() int { return 1 + random.IntN(1<<random.IntN(11)) }, false),
		}
		for i, picture := range pictures {
			const several, asNext, seldom = "with several in a piece", "with later slices stamped as the next picture", "with few timestamps"
			if i < 2 || i%3 == 2 {
				cuts[several] = append(cuts[several], piece(i, nil))
			}
			last := &cuts[several][len(cuts[several])-1]
			last.Data = append(last.Data, picture.bytes()...)
			cuts[asNext] = append(cuts[asNext], piece(i, picture[:len(picture)-1].bytes()), piece(i+1, picture[len(picture)-1:].bytes()))
			cuts[seldom] = append(cuts[seldom], piece(i, picture.bytes()))
			cuts[seldom][i].Untimed = i > 1 && i%7 != 0
		}
		for name, pieces := range cuts {
			got, _ := readAll(NewSource(&script{codec, pieces}))
			if len(got) < count-1 {
				t.Errorf("%s cut %s: %d of %d pictures came", codec, name, len(got), count)
			}
			for i, picture := range got {
				if !isPicture(picture, i, pictures[i]) || picture.AfterLoss {
					t.Errorf("%s cut %s: picture %d has %d of %d bytes, at %v", codec, name, i, len(picture.Data), len(pictures[i].bytes()), picture.DTS)
					break
				}
			}
		}
	}
}

func TestH264GoesOnWithItsLastSlice(t *testing.T) {
	pictures := film(30)
	in := &script{feed.H264, bySlice(pictures, 15)}
	source := NewSource(in)
	for i := range pictures {
		if testkit.Must(source.Read()); len(in.pieces) > 0 && !bytes.Equal(in.pieces[0].Data[:6], pictures[i+1].bytes()[:6]) {
			t.Fatalf("picture %d has waited for the next", i)
		}
	}
}

func TestAPictureThatLacksASliceIsALoss(t *testing.T) {
	const damaged = 5
	for _, from := range []int{0, 10} {
		for missing := 1; missing <= 4; missing++ {
			pictures := film(10)
			if last := len(pictures[damaged]) - 1; missing <= 3 {
				pictures[damaged] = slices.Delete(pictures[damaged], last+1-missing, last+2-missing)
			} else {
				pictures[damaged][last] = pictures[damaged][last][:len(pictures[damaged][last])/2]
			}
			got, _ := readAll(NewSource(&script{feed.H264, bySlice(pictures, from)}))
			for i, picture := range got {
				if picture.AfterLoss != (i == damaged) || i == damaged && picture.Data != nil || i != damaged && !isPicture(picture, i, pictures[i]) || len(got) != len(pictures) {
					t.Errorf("in case %d, picture %d of %d has %d bytes, with AfterLoss %v", missing, i, len(got), len(picture.Data), picture.AfterLoss)
				}
			}
		}
	}
}

func TestWhatCannotBeReadWaitsForTheNextPicture(t *testing.T) {
	opaque, unread := noise(20, []byte{9}, []byte{0x41, 0x9a}, []byte{0x41, 0x4a}), film(20)
	overworked := NewSource(&script{feed.H264, bySlice(unread, 10)})
	overworked.budget = rate.NewLimiter(0, 0)
	for source, pictures := range map[*Source][]units{NewSource(&script{feed.H264, bySlice(opaque, 10)}): opaque, overworked: unread} {
		got, _ := readAll(source)
		for i := range len(pictures) - 1 {
			if len(got) != len(pictures)-1 || !isPicture(got[i], i, pictures[i]) {
				t.Fatalf("%d pictures came, and number %d is wrong", len(got), i)
			}
		}
	}
}

func TestALossEndsTheOpenPicture(t *testing.T) {
	for codec, pictures := range films(8) {
		whole := bySize(pictures, func() int { return 70 }, false)
		for lost := range len(whole) - 1 {
			pieces := slices.Delete(slices.Clone(whole), lost, lost+1)
			pieces[lost].AfterLoss = true
			got, _ := readAll(NewSource(&script{codec, pieces}))
			for _, picture := range got {
				last := slices.Collect(feed.Units(picture.Data))
				if picture.Data != nil && !slices.ContainsFunc(pictures, func(sent units) bool { return slices.EqualFunc(last[len(last)-2:], sent[len(sent)-2:], bytes.Equal) }) {
					t.Fatalf("%s without piece %d: a part of a picture came", codec, lost)
				}
			}
		}
	}
}

func TestTheFieldsOfAFrameStayTogether(t *testing.T) {
	var pieces []feed.Packet
	frame := units{{0, 1, 0xff}, {0xb5, 0x8f, 0xff, 0xf1, 1}, {1, 9, 9}, {0, 1, 0xff}, {0xb5, 0x8f, 0xff, 0xf2, 1}, {1, 9, 9}}
	for i := range 5 {
		pieces = append(pieces, piece(i, frame.bytes()))
	}
	if got, _ := readAll(NewSource(&script{feed.MPEG2Video, pieces})); len(got) != 4 || !isPicture(got[3], 3, frame) {
		t.Errorf("%d pictures came", len(got))
	}
}

func TestAnEndlessPictureIsRefused(t *testing.T) {
	pieces := slices.Repeat([]feed.Packet{piece(0, bytes.Repeat([]byte{9}, 60_000))}, feed.MaxFrameBytes/60_000+1)
	if got, err := readAll(NewSource(&script{feed.H264, pieces})); !errors.Is(err, feed.ErrFrameTooLarge) || got != nil {
		t.Errorf("%d pictures came, and then %v", len(got), err)
	}
}

func FuzzSource(f *testing.F) {
	for codec, pictures := range films(3) {
		f.Add(string(codec), uint8(40), slices.Concat(pictures...).bytes())
	}
	f.Fuzz(func(t *testing.T, codec string, size uint8, video []byte) {
		var pieces []feed.Packet
		for some := range slices.Chunk(video, int(size)+1) {
			pieces = append(pieces, feed.Packet{Data: some, AfterLoss: some[0] == 0x55})
		}
		got, _ := readAll(NewSource(&script{feed.Codec(codec), pieces}))
		for _, picture := range got {
			if !bytes.Contains(video, picture.Data) || len(picture.Data) == 0 && !picture.AfterLoss {
				t.Fatalf("% x was never sent", picture.Data)
			}
		}
	})
}
