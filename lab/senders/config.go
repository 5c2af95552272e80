package senders

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/synth"
)

// Config describes one sender. Only Stream and Layers are needed.
type Config struct {
	Stream    string    `yaml:"stream"`
	Origin    string    `yaml:"origin,omitempty"` // a first choice
	Priority  *int      `yaml:"priority,omitempty"`
	FrameRate float64   `yaml:"frame_rate,omitempty"` // default 30
	Layers    []Layer   `yaml:"layers"`               // in the order in which they are offered and sent
	Audio     link.Rate `yaml:"audio,omitempty"`
	Slices    int       `yaml:"slices,omitempty"` // per frame; default 1
	// Disposable is the share of a layer's bytes in frames that no other refers to, which every second frame then is. A browser's temporal layers have 0.3.
	Disposable float64 `yaml:"disposable,omitempty"`
	// Middle is the share in frames of a middle level, which every fourth frame then is. It needs Disposable. A browser's three levels have 0.25.
	Middle float64 `yaml:"middle,omitempty"`
	// Codec is that of the layers: "h264" (the default) or "av1".
	Codec string `yaml:"codec,omitempty"`
	// AV1 adds a second ladder in that codec, at this share of each layer's rate. It is a given, and so says nothing of what AV1 saves.
	AV1 float64 `yaml:"av1,omitempty"`

	// Trail is what its URLs state as trail=. DefaultTrail leaves that out, as a stock encoder does.
	Trail        time.Duration `yaml:"trail,omitempty"`
	DefaultTrail bool          `yaml:"default_trail,omitempty"`

	Keyframes Keyframes `yaml:"keyframes,omitempty"`

	// Cut is "chromium" (the default: even fragments) or "ffmpeg" (full fragments and a short tail).
	Cut string `yaml:"cut,omitempty"`
	// PacketSize is the largest UDP payload but for repairs, which are 2 bytes longer; default 1200.
	PacketSize int `yaml:"packet_size,omitempty"`
	// ParameterSets is "every" keyframe (the default), "once" in each session, or only in the "sdp".
	ParameterSets string `yaml:"parameter_sets,omitempty"`
	// Repair answers NACKs on "all" layers (the default), the "top" one, or "none"; or with "noise", as OBS 30.1 does.
	Repair string `yaml:"repair,omitempty"`
	// Marker is set at the end of each "frame" (the default), or of each NAL "unit". "unstated" is "frame" without markers=exact in the URL.
	Marker string `yaml:"marker,omitempty"`
	// NoReports leaves out the layers' sender reports.
	NoReports bool `yaml:"no_reports,omitempty"`
	// CounterMode offers only AES-CM, as ffmpeg does.
	CounterMode bool `yaml:"counter_mode,omitempty"`
	// Link, if set, carries the sender's media. Only then can it be changed during the run.
	Link *link.Settings `yaml:"link,omitempty"`
	// Standbys are further connections for the same stream. The sender's faults leave them alone.
	Standbys []Standby `yaml:"standbys,omitempty"`
}

// Standby is a further connection of a sender. Its frames are numbered by the same clock, so order can be judged across them.
type Standby struct {
	Origin   string         `yaml:"origin,omitempty"`
	Priority int            `yaml:"priority"`
	Link     *link.Settings `yaml:"link,omitempty"`
	// Phase, if set, gives it an encoder of its own, whose periodic keyframes come that much later.
	Phase *time.Duration `yaml:"phase,omitempty"`
}

// Keyframes says when a sender makes them. Every session begins with one.
type Keyframes struct {
	Every time.Duration `yaml:"every,omitempty"` // default 2 s
	Phase time.Duration `yaml:"phase,omitempty"`
	// OnlyAsked leaves out the periodic ones, as a browser all but does.
	OnlyAsked bool `yaml:"only_asked,omitempty"`
	// Deaf ignores requests, as ffmpeg does.
	Deaf bool `yaml:"deaf,omitempty"`
	// AnswerAfter is how long a request takes to bring keyframes on all layers; default 50 ms.
	AnswerAfter time.Duration `yaml:"answer_after,omitempty"`
	// Ratio is a keyframe's size in deltas; default 8.
	Ratio float64 `yaml:"ratio,omitempty"`
}

// Layer describes one video layer.
type Layer struct {
	Rate   link.Rate `yaml:"rate"`
	Name   string    `yaml:"name,omitempty"`   // its rid; default q, h and f, from the lowest
	Height int       `yaml:"height,omitempty"` // default: what suits the rate
	// Phase moves this layer's periodic keyframes from the others'.
	Phase time.Duration `yaml:"phase,omitempty"`
	// Late holds each frame back after its capture, as a slower encoder would.
	Late time.Duration `yaml:"late,omitempty"`
	// ReportError makes the layer's sender reports date its frames that much later than they were captured.
	ReportError time.Duration `yaml:"report_error,omitempty"`
	// FirstSequence and FirstTimestamp are random unless they are set.
	FirstSequence  *uint16 `yaml:"first_sequence,omitempty"`
	FirstTimestamp *uint32 `yaml:"first_timestamp,omitempty"`

	av1   bool
	ratio float64 // of its frames' sizes to what its rate makes them
}

// tracks returns the layers, and then those of any second ladder.
func (c Config) tracks() (tracks []Layer) {
	for _, layer := range c.Layers {
		layer.av1, layer.ratio = c.Codec == "av1", 1
		tracks = append(tracks, layer)
	}
	if c.AV1 > 0 {
		for _, layer := range c.Layers {
			layer.av1, layer.ratio, layer.Name = true, c.AV1, layer.Name+"-a"
			tracks = append(tracks, layer)
		}
	}
	return tracks
}

// Tidewater returns the Tidewater Cup's senders: a game feed and three casters, 32 Mbit/s in all.
func Tidewater() []Config {
	const period = 2 * time.Second
	all := []Config{{
		Stream: "game", FrameRate: 60, Audio: 96 * link.Kbit, Keyframes: Keyframes{Every: period},
		Layers: []Layer{{Rate: 600 * link.Kbit}, {Rate: 2 * link.Mbit}, {Rate: 6 * link.Mbit}},
	}}
	for caster := 1; caster <= 3; caster++ {
		all = append(all, Config{
			Stream: fmt.Sprint("cam", caster), FrameRate: 30,
			Keyframes: Keyframes{Every: period, Phase: period * time.Duration(caster) / 4},
			Layers:    []Layer{{Rate: 300 * link.Kbit}, {Rate: 1500 * link.Kbit}, {Rate: 6 * link.Mbit}},
		})
	}
	return all
}

// Validate reports the first setting that cannot be met.
func (c Config) Validate() error {
	c = c.withDefaults()
	err := cmp.Or(
		within("frame_rate", c.FrameRate, 0.1, 240),
		within("the number of layers", len(c.Layers), 1, media.MaxLayers),
		within("disposable", c.Disposable, 0, 0.5),
		within("middle", c.Middle, 0, min(c.Disposable, 0.25)),
		within("av1", c.AV1, 0, 1),
		oneOf("codec", cmp.Or(c.Codec, "h264"), "h264", "av1"),
		within("audio", c.Audio, 0, 400*link.Kbit),
		within("packet_size", c.PacketSize, 200, 1500),
		within("keyframes.every", c.Keyframes.Every, time.Millisecond, 24*time.Hour),
		within("keyframes.phase", c.Keyframes.Phase, 0, 24*time.Hour),
		within("keyframes.answer_after", c.Keyframes.AnswerAfter, 0, time.Minute),
		within("keyframes.ratio", c.Keyframes.Ratio, 1, 1000),
		oneOf("cut", c.Cut, "chromium", "ffmpeg"),
		oneOf("parameter_sets", c.ParameterSets, "every", "once", "sdp"),
		oneOf("repair", c.Repair, "all", "top", "none", "noise"),
		oneOf("marker", cmp.Or(c.Marker, "frame"), "frame", "unstated", "unit"),
	)
	switch {
	case c.Stream == "":
		return errors.New("a sender needs a stream name")
	case c.Codec == "av1" && c.AV1 > 0:
		err = errors.New("av1 adds a ladder to one of H.264, so leave it or codec out")
	case (c.Codec == "av1" || c.AV1 > 0) && (c.ParameterSets != "every" || c.Marker == "unit"):
		err = errors.New("AV1 has its sequence header in every keyframe, and one marker in each frame")
	case c.ParameterSets == "sdp" && len(c.Layers) > 1:
		err = errors.New("the SDP can hold the parameter sets of one layer only")
	case err == nil && c.Link != nil:
		err = c.Link.Validate()
	}
	for _, standby := range c.Standbys {
		if standby.Link != nil {
			err = cmp.Or(err, standby.Link.Validate())
		}
		if standby.Phase != nil {
			err = cmp.Or(err, within("a standby's phase", *standby.Phase, 0, 24*time.Hour))
		}
	}
	for _, layer := range c.Layers {
		err = cmp.Or(err, c.validateLayer(layer))
	}
	if err != nil {
		return fmt.Errorf("sender %q: %w", c.Stream, err)
	}
	return nil
}

func (c Config) validateLayer(layer Layer) error {
	_, pictureErr := synth.NewVideo(synth.VideoConfig{Height: layer.Height, Slices: c.Slices})
	err := cmp.Or(
		pictureErr,
		within("a layer's rate", layer.Rate, link.Rate(c.FrameRate*8*leastFrameBytes), 100*link.Mbit),
		within("a layer's phase", layer.Phase, 0, 24*time.Hour),
		within("report_error", layer.ReportError, -time.Minute, time.Minute),
		within("late", layer.Late, 0, time.Minute),
	)
	if _, key := c.frameBytes(layer); err == nil && key > synth.Capacity(layer.Height) {
		return fmt.Errorf("a keyframe of %d bytes does not fit a picture %d high", key, layer.Height)
	}
	return err
}

func within[T cmp.Ordered](name string, value, least, most T) error {
	if value >= least && value <= most {
		return nil
	}
	return fmt.Errorf("%s must lie between %v and %v, not %v", name, least, most, value)
}

func oneOf(name, value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s must be one of %q, not %q", name, choices, value)
}

func (c Config) withDefaults() Config {
	c.FrameRate, c.PacketSize = cmp.Or(c.FrameRate, 30), cmp.Or(c.PacketSize, 1200)
	c.Cut, c.ParameterSets, c.Repair = cmp.Or(c.Cut, "chromium"), cmp.Or(c.ParameterSets, "every"), cmp.Or(c.Repair, "all")
	k := &c.Keyframes
	k.Every, k.AnswerAfter, k.Ratio = cmp.Or(k.Every, 2*time.Second), cmp.Or(k.AnswerAfter, 50*time.Millisecond), cmp.Or(k.Ratio, 8)

	c.Layers = slices.Clone(c.Layers)
	below := 0
	for rank, i := range c.byRate() {
		layer := &c.Layers[i]
		layer.Name = cmp.Or(layer.Name, []string{"q", "h", "f"}[min(rank, 2)])
		layer.Height = cmp.Or(layer.Height, c.heightFor(*layer, below))
		below = layer.Height
	}
	return c
}

// Heights returns those of the layers' pictures, from the lowest layer.
func (c Config) Heights() (heights []int) {
	c = c.withDefaults()
	for _, i := range c.byRate() {
		heights = append(heights, c.Layers[i].Height)
	}
	return heights
}

// byRate returns the layers' indexes, from the lowest rate to the highest.
func (c Config) byRate() []int {
	order := make([]int, len(c.Layers))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(c.Layers[a].Rate, c.Layers[b].Rate) })
	return order
}
