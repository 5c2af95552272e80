package ingest

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/media"
)

var errLayersChanged = errors.New("the stream's layers have changed")

// destination is what all the sessions of one stream share.
type destination struct {
	address
	doors doors
	epoch time.Time // when the feed's clock read zero
	twins string    // names the encoder's connection. The origins skip no trail between its sessions
	log   *slog.Logger
	fail  func(error)   // hears that the fleet has refused the stream for good, and that no session is left
	open  *atomic.Int64 // counts its sessions that are open
}

// outlet is where one stream's media goes. A session's layers are fixed, so the outlet replaces its output when they change.
// It does that at a keyframe, with which the new sessions go on air. Any goroutine may use it.
type outlet struct {
	destination

	mu      sync.Mutex
	layers  []media.Codec
	current *output // nil until setLayers
	beside  bool    // its only layer is converted into a second
	closed  bool
}

func (o *outlet) setLayers(layers []media.Codec) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.layers = layers; o.current == nil || len(layers) == 0 {
		o.fit()
	}
}

// setBeside gives a stream of one layer a second in H.264, or takes that away. It reports whether the stream now has it.
func (o *outlet) setBeside(wanted bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.beside = wanted && len(o.layers) == 1
	return o.beside
}

// wanted returns the layers that the sessions should have. It is called with mu held.
func (o *outlet) wanted() []media.Codec {
	if o.beside && len(o.layers) == 1 {
		return []media.Codec{o.layers[0], media.H264}
	}
	return o.layers
}

// setCodec changes one layer's codec, unless the stream would then have too many layers in it.
func (o *outlet) setCodec(layer int, codec media.Codec) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	layers := slices.Clone(o.layers)
	if layers[layer] = codec; !media.FitsStream(layers) {
		return false
	}
	o.layers = layers
	return true
}

// refit has the sessions take the present layers at once, and not at a keyframe.
func (o *outlet) refit() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.fit()
}

// fit is called with mu held.
func (o *outlet) fit() {
	if replaced := o.current; !o.closed && (replaced == nil || !slices.Equal(replaced.layers, o.wanted())) {
		o.current = &output{destination: o.destination, layers: o.wanted()}
		o.current.start(replaced)
	}
}

func (o *outlet) writeVideo(layer int, pts time.Duration, frame *media.Frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if frame.Key && layer == 0 {
		o.fit()
	}
	if layer < len(o.current.layers) && o.current.layers[layer] == frame.Codec {
		o.current.writeVideo(layer, pts, frame)
	}
}

func (o *outlet) writeAudio(pts time.Duration, packet []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.current.writeAudio(pts, packet)
}

// close ends the sessions. The cause is io.EOF if the encoder has ended its feed on purpose.
func (o *outlet) close(cause error) {
	o.mu.Lock()
	last := o.current
	o.closed = true
	o.mu.Unlock()
	if last != nil {
		last.close(cause)
	}
}
