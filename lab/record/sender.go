package record

import "time"

// Sender is one sender's own account.
type Sender struct {
	Stream string  `json:"stream"`
	Audio  int     `json:"audio,omitempty"` // bit/s
	Layers []Layer `json:"layers"`          // lowest first
	// AV1 is its second ladder, if it has one. In Requests, those layers count from MaxLayers.
	AV1 []Layer `json:"av1,omitempty"`
	// Sending lists when it had a publication and was sending video on it.
	Sending []Span `json:"sending"`
	// Match is when it was meant to send, if it is one of many small broadcasts.
	Match *Span `json:"match,omitempty"`
	// Deaf lists when it ignored keyframe requests.
	Deaf     []Span    `json:"deaf,omitempty"`
	Requests []Request `json:"requests,omitempty"`
	Uplink   Series    `json:"uplink"` // bytes of UDP payload, repairs included
	NACKed   Series    `json:"nacked"` // packets that it was asked to send again
	// LinkDrops counts the packets that its own link lost.
	LinkDrops int64 `json:"link_drops,omitempty"`
}

// Layer is what a sender sent on one layer.
type Layer struct {
	Rate      int      `json:"rate"` // nominal bit/s
	Frames    Series   `json:"frames"`
	Bytes     int64    `json:"bytes"`
	Keyframes []Millis `json:"keyframes"`
}

// Request is the arrival of a PLI or a FIR.
type Request struct {
	At    time.Duration `json:"at"` // since the run's start, finer than Millis because the limit is exact
	Layer int           `json:"layer"`
}
