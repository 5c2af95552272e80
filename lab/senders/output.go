package senders

import (
	"errors"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/synth"
)

// camera is the encoders of one picture, and the connections that carry it. The sender's lock guards it.
type camera struct {
	encoders    []*encoder // in the order of config.tracks
	outputs     []*output
	publication uint16
	asked       atomic.Int64 // the mono.Time of the first request that the encoders have not heard of; zero if none
}

// output is one connection to an origin, and its publisher's observer.
type output struct {
	*ledger
	camera     *camera
	publishing publish.Config
	uplink     uplink
	origin     atomic.Pointer[string] // nil while its session is lost, or seems so

	// The sender's lock guards these.
	publisher *publish.Publisher // nil during a restart
	session   *publish.Session   // the one last written to
	paused    bool
	unchained [media.VideoTracks]bool // the camera has coded a frame that did not go this way
}

// addCamera adds encoders whose periodic keyframes come phase later than the configured ones.
func (s *Sender) addCamera(options Options, phase time.Duration) (*camera, error) {
	config, c := s.config, new(camera)
	config.Keyframes.Phase += phase
	c.publication = uint16(len(s.cameras)) << 12 // a reference to another camera's frame is then no chain
	for i := range config.tracks() {
		e, err := newEncoder(&config, i, s.ledger.ranks[i%len(config.Layers)], options)
		if err != nil {
			return nil, err
		}
		c.encoders = append(c.encoders, e)
	}
	s.cameras = append(s.cameras, c)
	return c, nil
}

func (s *Sender) addOutput(options Options, c *camera, origin string, priority *int, settings *link.Settings) error {
	config := &s.config
	endpoint, err := options.endpoint(config, origin, priority)
	if err != nil {
		return err
	}
	o := &output{ledger: s.ledger, camera: c}
	o.publishing = publish.Config{
		Endpoint: endpoint, Doors: options.Doors, Signaller: dial.Signaller{Client: dial.DefaultClient(), Token: options.Token},
		Options: dial.Options{CounterMode: config.CounterMode},
		Codec:   media.H264, Audio: config.Audio > 0, Observer: o, UnstatedMarkers: config.Marker == "unstated",
	}
	for i, layer := range config.tracks() {
		o.publishing.Layers = append(o.publishing.Layers, publish.Layer{
			RID: layer.Name, FirstSequence: layer.FirstSequence, FirstTimestamp: layer.FirstTimestamp,
			NoRepair:    config.Repair == "none" || config.Repair == "top" && s.ledger.ranks[i%len(config.Layers)] < len(config.Layers)-1,
			NoisyRepair: config.Repair == "noise", NoReports: config.NoReports, ReportError: layer.ReportError,
		})
		if layer.av1 {
			o.publishing.Layers[i].Codec = media.AV1
		}
		if config.Marker == "unit" {
			o.publishing.Layers[i].Marks = endsUnit
		}
	}
	if config.ParameterSets == "sdp" {
		sps, pps := c.encoders[0].video.ParameterSets()
		o.publishing.ParameterSets = [][]byte{sps, pps}
	}
	if settings != nil {
		seed := options.Seed ^ uint64(synth.TagOf(config.Stream))<<16 + uint64(len(s.outputs))
		o.uplink = uplink{seed: seed, settings: *settings, proxies: map[netip.AddrPort]*link.Proxy{}}
		o.publishing.Via = o.uplink.via
	}
	s.outputs, c.outputs = append(s.outputs, o), append(c.outputs, o)
	return nil
}

func (o Options) endpoint(config *Config, origin string, priority *int) (string, error) {
	if o.Endpoint == "" {
		if len(o.Doors) == 0 {
			return "", errors.New("a sender needs a front door or an endpoint")
		}
		o.Endpoint = strings.TrimSuffix(o.Doors[0], "/") + "/whip/{broadcast}/{stream}"
	}
	query := url.Values{}
	if origin != "" {
		query.Set("origin", origin)
	}
	if priority != nil {
		query.Set("priority", strconv.Itoa(*priority))
	}
	// A synthetic picture is made as it is sent, so no other sender has it sooner.
	if !config.DefaultTrail && !strings.Contains(o.Endpoint, "?trail=") && !strings.Contains(o.Endpoint, "&trail=") {
		query.Set("trail", "0")
		if config.Trail != 0 {
			query.Set("trail", config.Trail.String())
		}
	}
	switch {
	case len(query) == 0:
	case strings.Contains(o.Endpoint, "?"):
		o.Endpoint += "&" + query.Encode()
	default:
		o.Endpoint += "?" + query.Encode()
	}
	return strings.NewReplacer("{broadcast}", url.PathEscape(o.Broadcast), "{stream}", url.PathEscape(config.Stream)).Replace(o.Endpoint), nil
}

func (o *output) Published(node string) {
	o.log.Info("published", "origin", node)
	o.origin.Store(&node)
}

func (o *output) Lost(err error) {
	o.log.Warn("not published", "err", err)
	o.origin.Store(nil)
}

func (o *output) KeyframeRequested(arrived mono.Time, layer int) {
	if o.requested(arrived, layer) {
		o.camera.asked.CompareAndSwap(0, int64(arrived))
	}
}

// sending reports whether the output's frames should be reaching an origin. They go out while that is in doubt too.
func (o *output) sending() bool { return o.session != nil && !o.paused && o.origin.Load() != nil }
