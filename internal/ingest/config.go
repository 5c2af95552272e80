package ingest

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"runtime"
	"strings"
	"time"

	"spillway.example/spillway/internal/ingest/ffmpeg"
)

// The addresses at which a gateway listens if it is given none.
const defaultRTMP, defaultSRT = ":1935", ":9000"

// Config is a gateway's settings, and also the flags of `spillway ingest`.
type Config struct {
	Doors []string `arg:"" name:"door-url" help:"The fleet's front doors or its balancer, such as https://live.example.com."`

	RTMP          string        `name:"rtmp" placeholder:"ADDR" help:"Take RTMP here. Without --rtmp, --rtmps and --srt, the gateway takes RTMP on :1935 and SRT on :9000."`
	RTMPS         string        `name:"rtmps" placeholder:"ADDR" help:"Take RTMP over TLS here."`
	SRT           string        `name:"srt" placeholder:"ADDR" help:"Take SRT here."`
	SRTPassphrase string        `name:"srt-passphrase" placeholder:"TEXT" help:"Take only SRT that is encrypted with this. Prefer the variable, since other users can see a flag."`
	SRTLatency    time.Duration `name:"srt-latency" default:"120ms" help:"The least time that SRT has for repairs; use four round trips or more."`
	// Monitor is off by default because it has no authentication, and names the streams. Give it an address on a private network.
	Monitor string `placeholder:"ADDR" help:"Serve /healthz, /readyz and /metrics here, to anyone. Keep it on a private network."`

	Priority int    `default:"1" help:"Of several gateways that get the same stream, the highest that is delivering is on air."`
	Trail    string `placeholder:"DURATION" help:"The most by which this gateway's feeds are later than another sender's of the same stream (default: the fleet's)."`
	MaxFeeds int    `default:"64" help:"The most encoders at once."`
	FFmpeg   string `name:"ffmpeg" default:"ffmpeg" placeholder:"PATH" help:"The program that converts audio to Opus, and video that browsers could not play."`
	// journal/converting-on-need.md has the measurements behind the estimates of what a conversion costs.
	ConvertCores *float64 `placeholder:"N" help:"The cores that converting video may take; 0 converts none (default: all that the gateway has)."`
	Feeds        []string `name:"feed" sep:" " placeholder:"KEY=ADDRESS" help:"For an encoder that cannot send a long address: a short stream id or key, or an SRT port such as :9001, and the address that it stands for. Prefer the variable, with spaces between feeds."`

	Ladder ffmpeg.Ladder `kong:"-"` // the layers to encode from each feed; none to convert only video that needs it
	TLS    *tls.Config   `kong:"-"` // for RTMPS
}

// complete checks the settings, and fills in those that follow from others.
func (c *Config) complete() error {
	if c.RTMP+c.RTMPS+c.SRT == "" {
		c.RTMP, c.SRT = defaultRTMP, defaultSRT
	}
	switch {
	case len(c.Doors) == 0:
		return errors.New("the gateway needs the URL of a front door")
	case (c.RTMPS == "") != (c.TLS == nil):
		return errors.New("--rtmps, --tls-cert and --tls-key need each other")
	case c.SRTPassphrase != "" && c.SRT == "" && len(c.Feeds) == 0:
		return errors.New("--srt-passphrase needs --srt")
	case c.SRTLatency < 0 || c.SRTLatency > maxSRTLatency:
		return fmt.Errorf("--srt-latency must be from 0 to %v", maxSRTLatency)
	case c.ConvertCores != nil && !(*c.ConvertCores >= 0):
		return errors.New("--convert-cores must be 0 or more")
	case c.MaxFeeds < 1:
		return errors.New("--max-feeds must be 1 or more")
	}
	doors := c.Doors
	c.Doors = nil
	for _, door := range doors {
		u, err := url.Parse(door)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(door, "?#") || strings.Contains(door, "/whip/") {
			return fmt.Errorf("%q is not a front door's URL, such as https://live.example.com; each encoder names its own broadcast and stream", door)
		}
		c.Doors = append(c.Doors, strings.TrimSuffix(door, "/"))
	}
	return cmp.Or(checkPriority(c.Priority), checkTrail(c.Trail))
}

// tools is what the gateway can convert.
type tools struct {
	ffmpeg ffmpeg.Program
	noOpus error // why audio cannot be converted, if it cannot
	noH264 error // likewise for video
	ladder ffmpeg.Ladder
	cores  *cores
}

// findTools fails only if a ladder is wanted and cannot be made. A gateway without ffmpeg can still take Opus.
func (c *Config) findTools(ctx context.Context) (t tools, err error) {
	t.ffmpeg, t.noOpus = ffmpeg.Find(ctx, c.FFmpeg, "libopus")
	t.cores = &cores{limit: float64(runtime.GOMAXPROCS(0))}
	if c.ConvertCores != nil {
		t.cores.limit = *c.ConvertCores
	}
	if t.ladder = c.Ladder; t.ladder != nil {
		if t.ffmpeg, err = t.ladder.Find(ctx, c.FFmpeg); err != nil {
			return t, fmt.Errorf("--ladder needs ffmpeg: %w", err)
		}
		return t, nil
	}
	var program ffmpeg.Program
	program, t.noH264 = ffmpeg.Find(ctx, c.FFmpeg, "libx264")
	t.ffmpeg = cmp.Or(t.ffmpeg, program)
	return t, nil
}
