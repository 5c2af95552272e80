package main

import (
	"context"
	"log/slog"
	"os/signal"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/ingest"
	"spillway.example/spillway/internal/ingest/ffmpeg"
)

// certificatePoll is how often the gateway looks for a renewed certificate.
const certificatePoll = 10 * time.Second

type ingestCommand struct {
	ingest.Config
	TLSCert string `name:"tls-cert" placeholder:"FILE" and:"tls" help:"The PEM chain for --rtmps. It is read again when it changes."`
	TLSKey  string `name:"tls-key" placeholder:"FILE" and:"tls" help:"The certificate's key."`
	// A ladder gives viewers on slow links a layer to step down to. It is off by default because it costs
	// cores, delay and a generation of quality. Turn it on if the encoder cannot send layers (journal/ingest-gateway.md).
	Rungs ladderFlag `name:"ladder" help:"Have ffmpeg encode each feed in three layers. It may be followed by HEIGHT:KBIT,... (default: 360:600,720:2000,1080:6000), with up to three more as HEIGHT:KBIT:av1."`
}

func (c *ingestCommand) Run(ctx context.Context, log *slog.Logger) error {
	relaxTimers()
	signal.Ignore(syscall.SIGPIPE) // the event must outlive whatever reads the log
	c.Ladder = c.Rungs.ladder
	if c.TLSCert != "" {
		certificate, err := frontdoor.LoadCertificate(c.TLSCert, c.TLSKey)
		if err != nil {
			return err
		}
		c.TLS = certificate.TLSConfig()
		go renew(ctx, certificate, log)
	}
	gateway, err := ingest.Start(ctx, c.Config, log)
	if err != nil {
		return err
	}
	defer gateway.Close()
	if err := gateway.NoAAC(); err != nil {
		log.Warn("feeds with AAC will be refused, since it takes ffmpeg to convert that to Opus", "error", err)
	}
	if err := gateway.NoConversion(); err != nil {
		log.Warn("feeds with B-frames, as from OBS on its defaults, will be refused, since it takes ffmpeg to convert them", "error", err)
	}
	log.Info("the gateway is ready", "at", gateway.URLs())
	<-ctx.Done()
	return nil
}

func renew(ctx context.Context, certificate *frontdoor.Certificate, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(certificatePoll):
		}
		if changed, err := certificate.Reload(); err != nil {
			log.Error("the certificate cannot be read again", "error", err)
		} else if changed {
			log.Info("the certificate has been renewed")
		}
	}
}

// ladderFlag is a switch that may also be given a list of layers.
type ladderFlag struct{ ladder ffmpeg.Ladder }

// rungsForm tells a list that follows the flag from a front door's URL.
var rungsForm = regexp.MustCompile(`^\d+([:,]|$)`)

func (*ladderFlag) IsBool() bool { return true }

func (f *ladderFlag) Decode(ctx *kong.DecodeContext) (err error) {
	text := "true"
	if next := ctx.Scan.Peek(); next.Type == kong.FlagValueToken || rungsForm.MatchString(next.String()) {
		text = ctx.Scan.Pop().String()
	}
	switch on, notBool := strconv.ParseBool(text); {
	case on:
		f.ladder = ffmpeg.DefaultLadder
	case notBool == nil || text == "":
		f.ladder = nil
	default:
		f.ladder, err = ffmpeg.ParseLadder(text)
	}
	return err
}
