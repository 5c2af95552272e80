// Package publish is the sending side of WHIP: one session's RTP and RTCP, and
// finding another origin when that session is lost. It takes ready-made payloads.
package publish

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
)

// Overhead is the most that a packet adds to its payload: 12 bytes of RTP header, 16 of
// extensions and 16 of SRTP tag. A repair adds 2 more.
const Overhead = 44

// Config describes a stream and where to publish it.
type Config struct {
	Endpoint  string   // a WHIP URL
	Doors     []string // base URLs of other front doors that serve the same path
	Signaller dial.Signaller
	Options   dial.Options
	Via       func(netip.AddrPort) netip.AddrPort // as in dial.Call

	Codec         media.Codec
	ParameterSets [][]byte // H.264's, to be signalled in the offer
	Layers        []Layer  // none for a stream of audio alone
	Audio         bool
	// UnstatedMarkers leaves markers=exact out of the URL, as a stock encoder does. The origin then reads the slices.
	UnstatedMarkers bool
	Deaf            bool // the encoder cannot be asked for keyframes

	Observer Observer
	// Began, if set, is called as the Observer is, for each new session. Its layers wait for a keyframe.
	Began func()
}

// Layer describes one video layer.
type Layer struct {
	RID      string      // its name, if there are several
	Codec    media.Codec // if not the stream's. Each codec may have media.MaxLayers
	NoRepair bool        // ignore NACKs
	// These four give the lab's senders the faults of real ones.
	NoisyRepair bool                      // answer NACKs with random bytes
	NoReports   bool                      // send no sender reports
	ReportError time.Duration             // added to the time that its reports give its timestamps
	Marks       func(payload []byte) bool // unless nil, picks more payloads to set the marker on
	// FirstSequence and FirstTimestamp are drawn at random for each session unless they are set.
	FirstSequence  *uint16
	FirstTimestamp *uint32
}

// Observer hears what happens, on any goroutine. Its methods must be quick, and must not
// call the Publisher or a Session.
type Observer interface {
	// Published announces a session, or that one which seemed lost is heard again.
	Published(node string)
	// Lost says that a session has ended by itself or seems to have, or that an attempt to replace it has failed.
	Lost(err error)
	// KeyframeRequested reports a PLI or a FIR for one of Config.Layers.
	KeyframeRequested(arrived mono.Time, layer int)
	NACKed(packets int)
	// Sent counts bytes of UDP payload, repairs and reports included.
	Sent(bytes int)
}

// validRID is what RFC 8851 allows, kept short enough for Overhead to hold.
var validRID = regexp.MustCompile(`^[A-Za-z0-9_-]{1,9}$`)

func (c *Config) validate() error {
	switch {
	case len(c.Layers) == 0 && c.Audio:
	case len(c.Layers) < 1 || len(c.Layers) > media.VideoTracks:
		return fmt.Errorf("a stream has 1 to %d layers, not %d", media.VideoTracks, len(c.Layers))
	}
	layers := map[media.Codec]int{}
	for _, layer := range c.Layers {
		codec := c.codecOf(layer)
		if !codec.IsVideo() {
			return errors.New("the video codec must be H264, VP8, AV1 or H265")
		}
		if layers[codec]++; layers[codec] > media.MaxLayers {
			return fmt.Errorf("a stream has 1 to %d layers in each codec, and %v has more", media.MaxLayers, codec)
		}
	}
	rids := c.rids()
	for i, rid := range rids {
		if !validRID.MatchString(rid) || slices.Contains(rids[:i], rid) {
			return fmt.Errorf("layer name %q must be unique, and 1 to 9 letters, digits, - or _", rid)
		}
	}
	return nil
}

func (c *Config) codecOf(layer Layer) media.Codec { return cmp.Or(layer.Codec, c.Codec) }

// vouchesForMarkers reports whether the URL is to say markers=exact.
func (c *Config) vouchesForMarkers() bool {
	sliced := func(l Layer) bool { return codec.FramingOf(c.codecOf(l)) == codec.BySlices }
	return (sliced(Layer{}) || slices.ContainsFunc(c.Layers, sliced)) && !c.UnstatedMarkers && !slices.ContainsFunc(c.Layers, func(l Layer) bool { return l.Marks != nil })
}

// rids returns the layers' names, or nothing for a lone layer, which is signalled by its SSRC.
func (c *Config) rids() (rids []string) {
	if len(c.Layers) > 1 {
		for _, layer := range c.Layers {
			rids = append(rids, layer.RID)
		}
	}
	return rids
}

// offer returns the lines of a new offer: video and then audio, as far as the stream has them.
func (c *Config) offer() (lines []dial.Line) {
	const firstVideoType, audioType = 96, 111
	video := dial.Line{Send: true, Deaf: c.Deaf, RIDs: c.rids()}
	for _, layer := range c.Layers {
		codec := c.codecOf(layer)
		i := slices.IndexFunc(video.Formats, func(f dial.Format) bool { return f.Codec() == codec })
		if i < 0 {
			i = len(video.Formats)
			video.Formats = append(video.Formats, dial.Format{Name: codec.String(), Parameters: c.parameters(codec), PayloadType: firstVideoType + uint8(2*i), RTX: firstVideoType + uint8(2*i+1)})
		}
		video.RIDTypes = append(video.RIDTypes, video.Formats[i].PayloadType)
	}
	if len(video.Formats) == 1 {
		video.RIDTypes = nil
	}
	if video.RIDs == nil {
		video.Source = newSource()
	} else {
		video.Extensions = []string{dial.MidURI, dial.RIDURI, dial.RepairedRIDURI}
	}
	if len(c.Layers) > 0 {
		lines = append(lines, video)
	}
	if !c.Audio {
		return lines
	}
	return append(lines, dial.Line{
		Audio: true, Send: true, Source: dial.Source{SSRC: newSource().SSRC},
		Formats: []dial.Format{{Name: media.Opus.String(), Parameters: "minptime=10;useinbandfec=1", PayloadType: audioType}},
	})
}

// parameters returns the video format's a=fmtp. Servers do not decode, so the
// profile that every one of them accepts stands for whichever is sent.
func (c *Config) parameters(codec media.Codec) string {
	if codec != media.H264 {
		return ""
	}
	parameters, separator := "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f", ";sprop-parameter-sets="
	for _, set := range c.ParameterSets {
		parameters, separator = parameters+separator+base64.StdEncoding.EncodeToString(set), ","
	}
	return parameters
}

func newSource() dial.Source {
	return dial.Source{SSRC: cmp.Or(rand.Uint32(), 1), RTX: cmp.Or(rand.Uint32(), 2)}
}
