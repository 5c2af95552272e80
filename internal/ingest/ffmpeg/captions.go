package ffmpeg

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h264"
)

// This file carries a video's captions (ATSC A/53) past ffmpeg, whose filters queue them and drop some.

const (
	startCode = "\x00\x00\x00\x01"
	seiUnit   = startCode + "\x06"
	// Captions are an SEI message of this type, whose payload begins with the codes of ATSC and then the name of A/53.
	captionType, atscCodes, captionName = 4, "\xb5\x00\x31", "GA94"
	// maxCaptionBytes is above the 31 pairs that a message can hold, and small enough for a size of one byte.
	maxCaptionBytes = 254
)

// carriesCaptions reports whether captionsOf knows the codec. ffmpeg looks after the captions of the others.
func carriesCaptions(codec feed.Codec) bool {
	return codec == feed.H264 || codec == feed.HEVC || codec == feed.MPEG2Video || codec == feed.AV1
}

// captionsOf returns a picture's captions as SEI units of H.264.
func captionsOf(codec feed.Codec, picture []byte) (units []byte) {
	add := func(kind int, payload []byte) bool {
		if kind == captionType && len(payload) <= maxCaptionBytes && bytes.HasPrefix(payload, []byte(atscCodes+captionName)) {
			units = appendCaption(units, payload)
		}
		return true
	}
	if codec == feed.AV1 {
		av1.Format{}.SEI(picture)(add)
		return units
	}
	const h264SEI, hevcSEI, mpeg2UserData = 6, 39, 0xb2
	for unit := range feed.Units(picture) {
		switch {
		case codec == feed.H264 && unit[0]&0x1f == h264SEI:
			h264.SEI(append([]byte(seiUnit), unit[1:]...))(add)
		case codec == feed.HEVC && unit[0]>>1 == hevcSEI && len(unit) > 2:
			h264.SEI(append([]byte(seiUnit), unit[2:]...))(add)
		case codec == feed.MPEG2Video && unit[0] == mpeg2UserData:
			add(captionType, append([]byte(atscCodes), unit[1:]...))
		}
	}
	return units
}

func appendCaption(units, payload []byte) []byte {
	const escape, stopBit = 3, 0x80
	units = append(append(units, seiUnit...), captionType, byte(len(payload)))
	for _, b := range payload {
		if b <= escape && bytes.HasSuffix(units, []byte{0, 0}) {
			units = append(units, escape)
		}
		units = append(units, b)
	}
	return append(units, stopBit)
}

// captionQueue holds the captions of the pictures that have yet to come out in one layer.
type captionQueue struct {
	mu      sync.Mutex
	waiting []caption // by their times
}

type caption struct {
	pts   time.Duration
	units []byte
}

func (q *captionQueue) add(next caption) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting[max(0, len(q.waiting)-queuePackets):], next)
	slices.SortStableFunc(q.waiting, func(a, b caption) int { return cmp.Compare(a.pts, b.pts) })
}

// insert returns a picture with the captions that are due, before its first slice. Those of pictures that ffmpeg has dropped go with it.
func (q *captionQueue) insert(codec feed.Codec, picture feed.Packet) (data []byte) {
	const lastSliceType = 5
	q.mu.Lock()
	defer q.mu.Unlock()
	var due []byte
	for len(q.waiting) > 0 && q.waiting[0].pts <= picture.PTS+rounding {
		due, q.waiting = append(due, q.waiting[0].units...), q.waiting[1:]
	}
	if due == nil {
		return picture.Data
	}
	if codec == feed.AV1 {
		var payloads [][]byte
		for _, payload := range h264.SEI(due) {
			payloads = append(payloads, payload)
		}
		return av1.WithRegisteredData(picture.Data, payloads)
	}
	for unit := range feed.Units(picture.Data) {
		if unit[0]&0x1f <= lastSliceType {
			data, due = append(data, due...), nil
		}
		data = append(append(data, startCode...), unit...)
	}
	return data
}
