package status

import (
	"cmp"
	"maps"
	"slices"

	"spillway.example/spillway/internal/control/signal"
)

// Traffic is what a track sends.
type Traffic struct {
	Bitrate, Packets int // a second
	KeyframeBytes    int
}

// Offering is what a viewer of one stream gets, on its lowest layer and on its best.
type Offering struct{ Lowest, Best, Audio Traffic }

// Programme is the streams that one session watches.
type Programme []Offering

// Admission is an edge's answer to how many viewers it would admit, if it were empty and all watched the costliest of some programmes.
type Admission struct {
	Now        int // while it keeps its reserve
	AfterDeath int // once that has been given up
	Limit      signal.Limit
}

// Programmes returns those that take the most bits and the most packets, on the lowest layers and on the best. Each is of one broadcast.
// Any of a stream's senders may come to be on air, so each figure is the greatest among them.
func (f Fleet) Programmes() (costliest []Programme) {
	var all []Programme
	byBroadcast := map[string]Programme{}
	for _, stream := range f.Streams("") {
		var offering Offering
		for _, s := range stream.Senders {
			if offering.Audio.raise(Layer{Bitrate: s.AudioBitrate, Packets: s.AudioPackets}); len(s.Layers) > 0 {
				offering.Lowest.raise(s.Layers[0])
				offering.Best.raise(slices.MaxFunc(s.Layers, func(a, b Layer) int { return cmp.Compare(a.Bitrate, b.Bitrate) }))
			}
		}
		byBroadcast[stream.Broadcast] = append(byBroadcast[stream.Broadcast], offering)
	}
	for _, broadcast := range slices.Sorted(maps.Keys(byBroadcast)) {
		programme := byBroadcast[broadcast]
		slices.SortStableFunc(programme, func(a, b Offering) int {
			return cmp.Compare(b.Best.Bitrate+b.Audio.Bitrate, a.Best.Bitrate+a.Audio.Bitrate)
		})
		all = append(all, programme[:min(len(programme), signal.MaxStreams)])
	}
	for _, cost := range []func(Offering) int{
		func(o Offering) int { return o.Lowest.Bitrate + o.Audio.Bitrate }, func(o Offering) int { return o.Lowest.Packets + o.Audio.Packets },
		func(o Offering) int { return o.Best.Bitrate + o.Audio.Bitrate }, func(o Offering) int { return o.Best.Packets + o.Audio.Packets },
	} {
		if len(all) > 0 {
			costliest = append(costliest, slices.MaxFunc(all, func(a, b Programme) int { return cmp.Compare(a.sum(cost), b.sum(cost)) }))
		}
	}
	return costliest
}

func (p Programme) sum(cost func(Offering) int) (sum int) {
	for _, offering := range p {
		sum += cost(offering)
	}
	return sum
}

func (t *Traffic) raise(to Layer) {
	*t = Traffic{max(t.Bitrate, to.Bitrate), max(t.Packets, to.Packets), max(t.KeyframeBytes, to.KeyframeBytes)}
}
