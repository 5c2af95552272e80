package mpegts

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"spillway.example/spillway/internal/ingest/feed"
)

// timestampBits is the width of a PTS or DTS, which wraps every 26.5 hours.
const timestampBits = 33

// Reader implements feed.Source on the first program of a transport stream. Each PES packet of video is one packet of the feed.
type Reader struct {
	filter  *filter
	demuxer *astits.Demuxer
	program uint16
	list    []feed.Track
	layouts map[int][]byte // for the AAC tracks that have spelled one out
	ready   []feed.Packet

	clockStarted bool
	clock        int64 // the latest timestamp, unwrapped
}

// NewReader returns a reader that takes from in only as much as it needs for the next packet.
func NewReader(in io.Reader) *Reader {
	f := newFilter(in)
	return &Reader{filter: f, layouts: map[int][]byte{}, demuxer: astits.NewDemuxer(context.Background(), f,
		astits.DemuxerOptPacketSize(packetBytes), astits.DemuxerOptPacketSkipper(f.skips), astits.DemuxerOptPacketsParser(f.skipsUnit))}
}

// Lost is for the input's Read to call if bytes are missing before those that it is about to return.
// The stream's own counters have four bits, so they miss one loss in sixteen.
func (r *Reader) Lost() { r.filter.loseAll() }

// TrustStuffing lets a picture without a stated length end at a stuffed packet, which saves a frame's time.
// The standard allows stuffing anywhere, so whoever gets the pictures must prove each whole.
func (r *Reader) TrustStuffing() { r.filter.trustsStuffing = true }

// Tracks implements feed.Source.
func (r *Reader) Tracks() []feed.Track { return r.list }

// Read implements feed.Source.
func (r *Reader) Read() (feed.Packet, error) {
	for len(r.ready) == 0 {
		switch data, err := r.demuxer.NextData(); {
		case r.filter.err != nil:
			return feed.Packet{}, r.filter.err
		case err != nil:
			r.filter.loseAll()
		case data.PAT != nil:
			r.readPAT(data.PAT)
		case data.PMT != nil && data.PMT.ProgramNumber == r.program:
			r.readPMT(data.PMT)
		case data.PES != nil:
			r.readPES(data.PID, data.PES)
		}
		if len(r.list) > feed.MaxTracks {
			return feed.Packet{}, feed.ErrTooManyTracks
		}
	}
	packet := r.ready[0]
	r.ready = slices.Delete(r.ready, 0, 1)
	return packet, nil
}

func (r *Reader) readPAT(table *astits.PATData) {
	r.filter.garbage = 0
	for _, program := range table.Programs {
		if program.ProgramNumber != 0 { // which names the network's table
			r.program = program.ProgramNumber
			r.filter.want(program.ProgramMapID, maxSmallUnitPackets)
			return
		}
	}
}

func (r *Reader) readPMT(table *astits.PMTData) {
	var list []feed.Track
	for _, stream := range table.ElementaryStreams {
		if track := describe(stream); track.Codec != "" && !slices.ContainsFunc(list, hasID(stream.ElementaryPID)) {
			list = append(list, track)
		}
	}
	if slices.Equal(list, r.list) {
		return
	}
	r.list = list
	for _, track := range list {
		limit := maxSmallUnitPackets
		if track.Video {
			limit = maxPicturePackets
		}
		r.filter.want(uint16(track.ID), limit)
	}
}

func hasID(pid uint16) func(feed.Track) bool {
	return func(track feed.Track) bool { return track.ID == int(pid) }
}

func (r *Reader) readPES(number uint16, pes *astits.PESData) {
	i, header := slices.IndexFunc(r.list, hasID(number)), pes.Header.OptionalHeader
	if i < 0 || header == nil || len(pes.Data) == 0 {
		return
	}
	track, pid, timed := r.list[i], r.filter.pids[number], header.PTS != nil
	packet := feed.Packet{Track: track.ID, Data: pes.Data, AfterLoss: pid.lost, Untimed: !timed}
	pid.lost = false
	if timed {
		packet.PTS = r.unwrap(header.PTS.Base)
		if packet.DTS = packet.PTS; header.DTS != nil {
			packet.DTS = r.unwrap(header.DTS.Base)
		}
	}
	switch {
	case track.Video:
		r.ready = append(r.ready, packet)
	case !timed:
	case track.Codec == feed.Opus:
		r.splitOpus(packet)
	case track.Codec == feed.AAC:
		packet.Data = r.withLayout(track.ID, packet.Data)
		fallthrough
	default:
		r.ready = append(r.ready, packet)
	}
}

// splitOpus yields each Opus packet of a PES packet, as far as they are well formed.
func (r *Reader) splitOpus(packet feed.Packet) {
	for rest := packet.Data; len(rest) > 0; {
		var unit substructs.OpusAccessUnit
		size, err := unit.Unmarshal(rest)
		if err != nil || len(unit.Packet) == 0 {
			return
		}
		packet.Data, rest = unit.Packet, rest[size:]
		r.ready = append(r.ready, packet)
		packet.PTS += feed.OpusDuration(unit.Packet)
		packet.DTS, packet.AfterLoss = packet.PTS, false
	}
}

// unwrap returns the time, of all that a timestamp may stand for, that is nearest to the one before.
func (r *Reader) unwrap(timestamp int64) time.Duration {
	const spareBits = 64 - timestampBits
	if !r.clockStarted {
		r.clock, r.clockStarted = timestamp, true
	}
	r.clock += (timestamp - r.clock) << spareBits >> spareBits
	return feed.FromTicks(r.clock)
}
