package codec

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"spillway.example/spillway/internal/media"
)

// This file compares ways to get a frame's packets to one size.
// LAYOUT_STREAMS is a glob of Annex B files with access unit delimiters.

const packetOverhead = 12 + 8 + 16 + 28 // RTP, extensions, SRTP tag, UDP and IP

// senderSizes cuts one unit as Chromium does (evenly, larger last) or as ffmpeg does (full, then a tail).
func senderSizes(unit int, chromium bool) (sizes []int) {
	limit := 1172
	if chromium {
		limit = 1178
	}
	if unit <= limit {
		return []int{unit}
	}
	left := unit - 1
	for count := (left + limit - 3) / (limit - 2); count > 0; count-- {
		size := min(left, limit-2)
		if chromium {
			size = left / count
		}
		sizes, left = append(sizes, size+2), left-size
	}
	return sizes
}

// padded raises each packet but the last to the frame's largest size, where 255 bytes are enough.
func padded(sizes []int) []int {
	sizes, largest := slices.Clone(sizes), slices.Max(sizes)
	for i, size := range sizes[:len(sizes)-1] {
		if largest-size <= 255 {
			sizes[i] = largest
		}
	}
	return sizes
}

// sends counts runs of one size, each of which may end in one shorter packet.
func sends(sizes []int) (count int) {
	for ; len(sizes) > 0; count++ {
		run := 1
		for run < len(sizes) && run < 54 && sizes[run-1] == sizes[0] && sizes[run] <= sizes[0] {
			run++
		}
		sizes = sizes[run:]
	}
	return count
}

func BenchmarkLayouts(b *testing.B) {
	files, _ := filepath.Glob(os.Getenv("LAYOUT_STREAMS"))
	for _, file := range files {
		stream, err := os.ReadFile(file)
		if err != nil {
			b.Fatal(err)
		}
		frames := bytes.Split(stream, []byte{0, 0, 0, 1, 9})[1:]
		layouts, recutter := map[string][][]int{}, NewRecutter(media.H264, nil)
		var payloads [][][]byte
		for _, frame := range frames {
			var chromium, ffmpeg, recut []int
			for _, unit := range bytes.Split(frame, []byte{0, 0, 1})[1:] {
				size := len(bytes.TrimRight(unit, "\x00"))
				chromium, ffmpeg = append(chromium, senderSizes(size, true)...), append(ffmpeg, senderSizes(size, false)...)
			}
			payloads = append(payloads, FormatOf(media.H264).Pack(frame[1:], 1172))
			out, err := recutter.Recut(payloads[len(payloads)-1])
			if err != nil {
				b.Fatal(err)
			}
			for _, p := range out.Payloads {
				recut = append(recut, len(p))
			}
			for name, sizes := range map[string][]int{"chromium": chromium, "ffmpeg": ffmpeg, "recut": recut} {
				layouts[name], layouts[name+"+pad"] = append(layouts[name], sizes), append(layouts[name+"+pad"], padded(sizes))
			}
		}
		b.Run(filepath.Base(file), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				_, _ = recutter.Recut(payloads[i%len(payloads)])
			}
			for name, layout := range layouts {
				count, wire := 0, 0
				for _, sizes := range layout {
					count += sends(sizes)
					for _, size := range sizes {
						wire += size + packetOverhead
					}
				}
				b.ReportMetric(float64(count)/float64(len(layout)), fmt.Sprint(name, "-sends"))
				b.ReportMetric(float64(wire)/float64(len(stream)), fmt.Sprint(name, "-bytes"))
			}
		})
	}
}
