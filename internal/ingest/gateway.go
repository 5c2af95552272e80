// Package ingest is the gateway that takes encoders' feeds by RTMP and SRT, and publishes them by WHIP.
//
//	rtmp, srt -> picture -> clock -> video or ffmpeg -> outlet -> output -> a primary and a standby origin
//
// It holds no cluster secret. Each encoder's stream key is a publish token, which the gateway shows to the fleet.
// Each feed has a goroutine that reads it, and that goroutine never waits for ffmpeg or for an origin.
package ingest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/rtmp"
	"spillway.example/spillway/internal/ingest/srt"
	"spillway.example/spillway/internal/ops/status"
)

const (
	// acceptPause is the rest after a listener's error, such as a lack of file descriptors.
	acceptPause = 100 * time.Millisecond
	// Strangers cannot flood the log: it takes this many refusals a second, after a burst of refusalBurst.
	refusalsPerSecond, refusalBurst = 5, 50
)

var errStopping = signal.Refuse(signal.Draining, "the gateway is stopping")

// Gateway is a running gateway.
type Gateway struct {
	name      string // for the fleet
	urls      []string
	log       *slog.Logger
	refusals  *rate.Limiter // of the log's lines
	defaults  address
	shortcuts shortcuts
	doors     doors
	tools     tools
	callers   callers
	feeds     feeds

	refused, failed *prometheus.CounterVec

	life    context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
}

// Start opens the gateway's ports, and serves them until Close. The context bounds only the start.
func Start(ctx context.Context, config Config, log *slog.Logger) (*Gateway, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	shortcuts, err := parseShortcuts(config.Feeds, config.SRTPassphrase != "")
	if err != nil {
		return nil, err
	}
	tools, err := config.findTools(ctx)
	if err != nil {
		return nil, err
	}
	g := newGateway(config, tools, log)
	g.shortcuts = shortcuts
	err = errors.Join(g.listenRTMP("rtmp", config.RTMP, nil), g.listenRTMP("rtmps", config.RTMPS, config.TLS), g.listenSRT(config, portFeed{listen: config.SRT}))
	for _, port := range shortcuts.ports {
		err = errors.Join(err, g.listenSRT(config, port))
	}
	if err := errors.Join(err, g.listenMonitor(config.Monitor)); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

func newGateway(config Config, tools tools, log *slog.Logger) *Gateway {
	g := &Gateway{
		log: log, refusals: rate.NewLimiter(refusalsPerSecond, refusalBurst), defaults: address{priority: config.Priority, trail: config.Trail},
		doors: doors{config.Doors, dial.DefaultClient()}, tools: tools, feeds: feeds{limit: config.MaxFeeds, bySlot: map[slot]*encoder{}},
		refused: newReasonCounter("refusals_total", "Callers that were refused."), failed: newReasonCounter("failed_feeds_total", "Feeds that ended otherwise than by their encoder's hanging up."),
	}
	g.life, g.stop = context.WithCancelCause(context.Background())
	return g
}

// Close ends every feed, so that another gateway's take over at once, and returns when all have gone.
func (g *Gateway) Close() {
	g.stop(errStopping)
	g.running.Wait()
}

// URLs returns where the gateway listens, such as rtmp://127.0.0.1:1935: for RTMP, RTMPS, SRT and monitoring, as far as it takes them.
func (g *Gateway) URLs() []string { return g.urls }

// NoAAC returns why the gateway takes no audio but Opus, or nil if it can convert other audio.
func (g *Gateway) NoAAC() error { return g.tools.noOpus }

// NoConversion returns why the gateway refuses video that browsers could not play, or nil if it can convert that.
func (g *Gateway) NoConversion() error { return g.tools.noH264 }

// handshake reads a new connection as far as its address. It gives up when the context ends.
type handshake func(context.Context) (feed.Call, error)

func (g *Gateway) listenRTMP(scheme, address string, secure *tls.Config) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--%s: %w", scheme, err)
	}
	g.listensAt(scheme, listener.Addr())
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	g.acceptAll(func() { listener.Close() }, func() (net.Addr, handshake, error) {
		conn, err := listener.Accept()
		if err != nil {
			return nil, nil, err
		}
		return conn.RemoteAddr(), func(ctx context.Context) (feed.Call, error) { return rtmp.Answer(ctx, conn) }, nil
	})
	return nil
}

func (g *Gateway) listenSRT(config Config, port portFeed) error {
	if port.listen == "" {
		return nil
	}
	listener, err := srt.Listen(port.listen, config.SRTPassphrase, config.SRTLatency)
	if err != nil {
		return fmt.Errorf("--srt: %w", err)
	}
	listener.PicturesProved, listener.Address = config.Ladder == nil, port.address
	listener.Refused = func(err error) { g.logRefusal(g.log, err) }
	g.listensAt("srt", listener.Addr())
	g.acceptAll(listener.Close, func() (net.Addr, handshake, error) {
		from, answer, err := listener.Next()
		return from, func(context.Context) (feed.Call, error) { return answer() }, err
	})
	return nil
}

// listensAt notes a port. The first one names the gateway, since a machine may have several.
func (g *Gateway) listensAt(scheme string, address net.Addr) {
	if g.urls = append(g.urls, scheme+"://"+address.String()); g.name == "" {
		host, _ := os.Hostname() // the address is of use without it
		g.name = host + "/" + strings.TrimPrefix(address.String(), "[::]:")
	}
}

// acceptAll serves a listener's callers until the gateway stops.
func (g *Gateway) acceptAll(closeListener func(), accept func() (net.Addr, handshake, error)) {
	g.running.Go(func() {
		<-g.life.Done()
		closeListener()
	})
	g.running.Go(func() {
		for g.life.Err() == nil {
			from, shake, err := accept()
			if err == nil {
				g.running.Go(func() { g.serve(from.String(), shake) })
			} else if g.life.Err() == nil {
				g.logRefusal(g.log, err)
				time.Sleep(acceptPause)
			}
		}
	})
}

// serve sees one caller through, from its handshake to the end of its feed.
func (g *Gateway) serve(from string, shake handshake) {
	log := g.log.With("from", from)
	var call feed.Call
	var admitted *encoder
	err := survive(log, func() (err error) {
		ctx, leave := g.callers.enter(g.life)
		defer leave()
		if call, err = shake(ctx); err == nil {
			admitted, err = g.admit(ctx, from, call.Address())
		}
		return err
	})
	if err != nil {
		g.logRefusal(log, err)
	} else {
		err = survive(log, func() error { return admitted.run(call, g.doors, g.tools, log) })
		g.feeds.release(admitted)
		admitted.ended <- err
		if log = log.With("stream", admitted.stream.String()); errors.Is(err, io.EOF) {
			log.Info("the encoder has hung up")
			err = nil
		} else {
			g.failed.WithLabelValues(string(refusalOf(err).Reason)).Inc()
			log.Warn("a feed has ended", "error", err)
		}
	}
	if call != nil {
		ctx, leave := g.callers.enter(g.life) // so that refused connections are bounded too
		defer leave()
		call.End(ctx, refusalOf(err))
	}
}

// admit checks a caller's address and token, and gives it its stream's slot.
func (g *Gateway) admit(ctx context.Context, from, text string) (*encoder, error) {
	address, err := parseAddress(g.shortcuts.expand(text), g.defaults)
	if err != nil {
		return nil, err
	}
	if _, err := g.doors.check(ctx, address.stream, address.token); err != nil {
		return nil, fmt.Errorf("%v: %w", address.stream, err)
	}
	e := newEncoder(g.life, address)
	err = g.feeds.claim(ctx, e)
	r := &reporter{doors: g.doors, of: e, report: status.FeedReport{Gateway: g.name, Encoder: from, Priority: e.priority}}
	if g.running.Go(func() { r.run(g.life) }); err != nil {
		e.end(err)
		e.ended <- err
		return nil, fmt.Errorf("%v: %w", address.stream, err)
	}
	return e, nil
}

func (g *Gateway) logRefusal(log *slog.Logger, err error) {
	if errors.Is(err, io.EOF) { // a balancer's health check only connects
		return
	}
	if g.refused.WithLabelValues(string(refusalOf(err).Reason)).Inc(); g.refusals.Allow() {
		log.Warn("a caller was refused", "error", err)
	}
}

// survive turns a panic into an error, as net/http does. A library that fails on one caller's input must not end the other feeds.
func survive(log *slog.Logger, run func() error) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			log.Error("reading a feed caused a panic", "panic", failure, "stack", string(debug.Stack()))
			err = signal.Refuse(signal.BadRequest, "the gateway cannot read this feed")
		}
	}()
	return run()
}
