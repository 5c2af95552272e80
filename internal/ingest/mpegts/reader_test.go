package mpegts

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/asticode/go-astits"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
)

const (
	videoPID, frameTicks = 0x200, 3000
	// The muxer states no length for a video stream id.
	unbounded, bounded = 0xe0, 0xbd
)

type stream struct {
	bytes.Buffer
	muxer *astits.Muxer
}

func newStream(t testing.TB, more ...astits.PMTElementaryStream) *stream {
	s := new(stream)
	s.muxer = astits.NewMuxer(t.Context(), s)
	for _, elementary := range append([]astits.PMTElementaryStream{{ElementaryPID: videoPID, StreamType: astits.StreamTypeH264Video}}, more...) {
		testkit.Must(0, s.muxer.AddElementaryStream(elementary))
	}
	s.muxer.SetPCRPID(videoPID)
	return s
}

// add writes a PES packet of video, without a PTS if that is negative.
func (s *stream) add(streamID uint8, pts int64, data []byte) {
	header := &astits.PESOptionalHeader{MarkerBits: 2}
	if pts >= 0 {
		header.PTSDTSIndicator, header.PTS = astits.PTSDTSIndicatorOnlyPTS, &astits.ClockReference{Base: pts % (1 << timestampBits)}
	}
	testkit.Must(s.muxer.WriteData(&astits.MuxerData{PID: videoPID, PES: &astits.PESData{Data: data, Header: &astits.PESHeader{StreamID: streamID, OptionalHeader: header}}}))
}

func pictures(random *rand.Rand, count int) (all [][]byte) {
	for range count {
		picture := make([]byte, 20+random.IntN(1<<random.IntN(15)))
		for i := range picture {
			picture[i] = byte(random.Uint32())
		}
		all = append(all, picture)
	}
	return all
}

func readAll(r *Reader) (packets []feed.Packet, err error) {
	for {
		packet, err := r.Read()
		if err != nil {
			return packets, err
		}
		packets = append(packets, packet)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// Losses that the carrier reports have any length, and so fool the stream's counters. Those that it does not are under 16 packets.
func TestEveryPictureIsWholeAndEveryGapIsMarked(t *testing.T) {
	for seed := range testkit.Seeds[uint64](100) {
		random, s, reported := rand.New(rand.NewPCG(seed, 0)), newStream(t), seed%2 == 0
		sent, streamID := pictures(random, 1000), []uint8{unbounded, bounded}[seed/2%2]
		for i, picture := range sent {
			s.add(streamID, int64(i*frameTicks), picture)
		}
		var r *Reader
		sinceLoss := 0
		r = NewReader(readerFunc(func(p []byte) (int, error) {
			if sinceLoss++; sinceLoss > 3 && random.IntN(100) == 0 {
				if sinceLoss = 0; reported {
					s.Next(16 * packetBytes)
					r.Lost()
				} else {
					s.Next((1 + random.IntN(15)) * packetBytes)
				}
			}
			return s.Read(p[:packetBytes])
		}))
		if seed/4%2 == 0 {
			r.TrustStuffing()
		}
		got, err := readAll(r)
		if !errors.Is(err, io.EOF) || len(got) < len(sent)/2 {
			t.Fatalf("seed %d: %d pictures, and then %v", seed, len(got), err)
		}
		next := 0
		for _, packet := range got {
			i := int(feed.Ticks(packet.PTS) / frameTicks)
			if !bytes.Equal(packet.Data, sent[i]) || i != next && !packet.AfterLoss {
				t.Fatalf("seed %d: picture %d has %d of %d bytes, and follows %d with AfterLoss %v", seed, i, len(packet.Data), len(sent[i]), next-1, packet.AfterLoss)
			}
			next = i + 1
		}
	}
}

// H.222.0 allows a packet to be sent twice, and the counter to begin again where a flag says so.
func TestDuplicatesAndFlaggedDiscontinuitiesAreNoLosses(t *testing.T) {
	for seed := range testkit.Seeds[uint64](48) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newStream(t)
		sent, streamID := pictures(random, 200), []uint8{unbounded, bounded}[seed%2]
		for i, picture := range sent {
			s.add(streamID, int64(i*frameTicks), picture)
		}
		var edited []byte
		var shift byte
		for packet := range slices.Chunk(s.Bytes(), packetBytes) {
			if pidOf(packet) == videoPID {
				if packet[1]&unitStartFlag != 0 && random.IntN(5) == 0 {
					shift += byte(random.IntN(counterModulus))
					if packet[3]&fieldFlag != 0 && packet[4] > 0 {
						packet[5] |= discontinuityFlag
					} else {
						edited = append(edited, []byte{syncByte, videoPID >> 8, 0, fieldFlag, payloadBytes - 1, discontinuityFlag, packetBytes - 1: 0}...)
					}
				}
				packet[3] = packet[3]&^counterMask | (packet[3]+shift)&counterMask
			}
			edited = append(edited, bytes.Repeat(packet, 1+random.IntN(10)/9)...)
		}
		for _, r := range []*Reader{NewReader(bytes.NewReader(edited)), trusting(bytes.NewReader(edited))} {
			got, _ := readAll(r)
			if !slices.EqualFunc(got, sent[:max(len(got), len(sent)-1)], func(p feed.Packet, picture []byte) bool { return bytes.Equal(p.Data, picture) && !p.AfterLoss }) {
				t.Fatalf("seed %d: %d pictures came out as %d, or with losses", seed, len(sent), len(got))
			}
		}
	}
}

func trusting(in io.Reader) *Reader {
	r := NewReader(in)
	r.TrustStuffing()
	return r
}

func TestAPictureWithoutALengthEndsAtItsStuffing(t *testing.T) {
	s, sent := newStream(t), pictures(rand.New(rand.NewPCG(2, 0)), 1000)
	var ends []int
	for i, picture := range sent {
		s.add(unbounded, int64(i*frameTicks), picture)
		ends = append(ends, s.Len())
	}
	r, total, waited := trusting(readerFunc(func(p []byte) (int, error) { return s.Read(p[:packetBytes]) })), s.Len(), 0
	for i, picture := range sent[:len(sent)-1] {
		if got := testkit.Must(r.Read()); !bytes.Equal(got.Data, picture) || got.AfterLoss {
			t.Fatalf("picture %d has %d of %d bytes, with AfterLoss %v", i, len(got.Data), len(picture), got.AfterLoss)
		}
		if total-s.Len() > ends[i] {
			waited++
		}
	}
	if waited < trialUnits || waited > 2*trialUnits {
		t.Errorf("%d of %d pictures waited for the next", waited, len(sent))
	}
}

// A muxer that does so from the start loses nothing. One that begins later has one picture cut, which the origin finds, and the next marked.
func TestAMuxerThatStuffsWithinPicturesIsNotTrusted(t *testing.T) {
	for from, wantCut := range map[int]int{5: 0, 100: 1} {
		s, sent := newStream(t), pictures(rand.New(rand.NewPCG(3, 0)), 300)
		for i, picture := range sent {
			if i < from || i%5 != 0 {
				s.add(unbounded, int64(i*frameTicks), picture)
				continue
			}
			// A second PES packet whose start is hidden: its header counts as part of the picture.
			s.add(unbounded, int64(i*frameTicks), picture[:10])
			s.add(unbounded, -1, picture[10:20])
			last := s.Bytes()[s.Len()-packetBytes:]
			last[1] &^= 0x40
			sent[i] = slices.Concat(picture[:10], last[packetBytes-19:])
		}
		got, _ := readAll(trusting(s))
		cut := 0
		for i, packet := range got {
			if !bytes.Equal(packet.Data, sent[i]) {
				if cut++; !got[i+1].AfterLoss {
					t.Errorf("picture %d was cut, and the next is not marked", i)
				}
			}
		}
		if cut != wantCut || len(got) != len(sent)-1 {
			t.Errorf("with stuffing from picture %d, %d of %d pictures were cut", from, cut, len(got))
		}
	}
}

func TestAPictureThatStatesItsLengthDoesNotWaitAndTimeRunsOnAcrossTheWrap(t *testing.T) {
	const first, count = 1<<timestampBits - 5*frameTicks, 10
	s := newStream(t)
	for i := range int64(count) {
		s.add(bounded, first+i*frameTicks, make([]byte, 1000-i))
	}
	got, _ := readAll(NewReader(s))
	if len(got) != count || (got[count-1].PTS-got[0].PTS).Round(time.Microsecond) != 300*time.Millisecond {
		t.Errorf("%d pictures came, from %v to %v", len(got), got[0].PTS, got[len(got)-1].PTS)
	}
}

func TestTracksHaveTheirCodecsAndLanguages(t *testing.T) {
	s := newStream(t,
		astits.PMTElementaryStream{ElementaryPID: 0x203, StreamType: astits.StreamTypeSCTE35},
		astits.PMTElementaryStream{ElementaryPID: 0x202, StreamType: astits.StreamTypeAACAudio, ElementaryStreamDescriptors: []*astits.Descriptor{{
			Tag: astits.DescriptorTagISO639LanguageAndAudioType, Length: 4, ISO639LanguageAndAudioType: &astits.DescriptorISO639LanguageAndAudioType{Language: []byte("spa")},
		}}},
		astits.PMTElementaryStream{ElementaryPID: 0x201, StreamType: astits.StreamTypePrivateData, ElementaryStreamDescriptors: []*astits.Descriptor{{
			Tag: astits.DescriptorTagAC3, Length: 1, AC3: &astits.DescriptorAC3{},
		}}})
	s.add(bounded, 0, []byte{1})
	r := NewReader(s)
	_, _ = r.Read()
	if want := []feed.Track{{ID: videoPID, Video: true, Codec: feed.H264}, {ID: 0x202, Codec: feed.AAC, Language: "spa"}, {ID: 0x201, Codec: feed.AC3}}; !slices.Equal(r.Tracks(), want) {
		t.Errorf("the tracks are %+v", r.Tracks())
	}
}

func TestWhatIsTooLargeOrNoTransportStreamIsRefused(t *testing.T) {
	endless := newStream(t)
	endless.add(unbounded, 0, make([]byte, feed.MaxFrameBytes+1000))
	for in, want := range map[io.Reader]error{
		endless: feed.ErrFrameTooLarge,
		bytes.NewReader(slices.Concat(pictures(rand.New(rand.NewPCG(1, 0)), 100)...)): errNotTransportStream,
	} {
		if got, err := readAll(NewReader(in)); !errors.Is(err, want) || got != nil {
			t.Errorf("%d packets came, and then %v in place of %v", len(got), err, want)
		}
	}
}

func FuzzReader(f *testing.F) {
	const opusPID = 0x201
	s := newStream(f, astits.PMTElementaryStream{ElementaryPID: opusPID, StreamType: astits.StreamTypePrivateData, ElementaryStreamDescriptors: []*astits.Descriptor{{
		Tag: astits.DescriptorTagRegistration, Length: 4, Registration: &astits.DescriptorRegistration{FormatIdentifier: 0x4f707573},
	}}})
	for i := range int64(trialUnits + 5) {
		s.add([]uint8{bounded, unbounded}[i%2], i*frameTicks, make([]byte, 900/(i+1)))
	}
	testkit.Must(s.muxer.WriteData(&astits.MuxerData{PID: opusPID, PES: &astits.PESData{Data: []byte{0x7f, 0xe0, 2, 0xfc, 0}, Header: &astits.PESHeader{
		StreamID: bounded, OptionalHeader: &astits.PESOptionalHeader{MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: new(astits.ClockReference)},
	}}}))
	f.Add(s.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		r := trusting(bytes.NewReader(input))
		for packet, err := r.Read(); err == nil; packet, err = r.Read() {
			if len(packet.Data) == 0 || !slices.ContainsFunc(r.Tracks(), hasID(uint16(packet.Track))) {
				t.Fatalf("%+v is empty, or of no track", packet)
			}
		}
	})
}

func TestAnAdaptationFieldOfFlagsAloneEndsNoPicture(t *testing.T) {
	s, sent := newStream(t), pictures(rand.New(rand.NewPCG(4, 0)), 100)
	for i, picture := range sent {
		s.add(unbounded, int64(i*frameTicks), picture)
	}
	s.add(unbounded, 100*frameTicks, make([]byte, 500))
	copy(s.Bytes()[s.Len()-2*packetBytes+4:], []byte{1, 0})
	s.Bytes()[s.Len()-2*packetBytes+3] |= 0x20
	if got, _ := readAll(trusting(s)); len(got[100].Data) != 498 {
		t.Errorf("the picture has %d bytes of 498", len(got[100].Data))
	}
}
