// Package feed is the vocabulary of the ingest gateway: what an encoder sends, whichever protocol carries it.
package feed

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/signal"
)

const (
	// MaxFrameBytes bounds one coded frame while it is being received.
	MaxFrameBytes = 4 << 20
	// MaxTracks bounds a feed's audio and video tracks together.
	MaxTracks = 16
	// MaxMbit bounds a feed's bitrate, averaged over meterWindow.
	MaxMbit = 100

	meterWindow = 5 * time.Second
)

// The errors of a feed that passes a limit.
var (
	ErrFrameTooLarge = signal.Refuse(signal.TooLarge, "a frame is over %d MB: lower the encoder's bitrate or buffer size", MaxFrameBytes>>20)
	ErrTooManyTracks = signal.Refuse(signal.TooLarge, "the feed has over %d audio and video tracks", MaxTracks)
	ErrBitrate       = signal.Refuse(signal.TooLarge, "the feed is over %d Mbit/s: lower the encoder's bitrate, or give ffmpeg -re if it reads a file", MaxMbit)
)

// ErrWantsToPlay refuses a caller that is not an encoder.
var ErrWantsToPlay = signal.Refuse(signal.BadMethod, "the gateway takes feeds, and plays none")

// Only the gateway gives these reasons.
const (
	// InUse refuses an encoder while another sends to the same address.
	InUse signal.Reason = "in-use"
	// PacketLoss ends a feed that loses too much for its video to play.
	PacketLoss signal.Reason = "packet-loss"
)

// Codec is a coding format, by the name that error messages use.
type Codec string

// The codecs that the gateway can pass on or convert. A Track may name others, which are refused.
const (
	H264       Codec = "H.264" // in Annex B form
	HEVC       Codec = "HEVC"  // in Annex B form
	MPEG2Video Codec = "MPEG-2 video"
	AV1        Codec = "AV1"
	VP9        Codec = "VP9"

	Opus      Codec = "Opus" // mono or stereo
	AAC       Codec = "AAC"  // with ADTS headers
	AACLATM   Codec = "AAC (LATM)"
	MPEGAudio Codec = "MPEG audio"
	AC3       Codec = "AC-3"
	EAC3      Codec = "E-AC-3"
)

// SurroundOpus is Opus of more than two channels, which WebRTC does not carry.
const SurroundOpus Codec = "multichannel Opus"

// Track describes one of a feed's audio or video tracks.
type Track struct {
	ID       int // unique within the feed
	Video    bool
	Codec    Codec
	Language string // as the feed states it, if it does
	Kbit     int    // likewise
}

// Packet is some video, one Opus packet, or one or more frames of other audio. Its receiver owns the data.
// A protocol cuts video wherever the sender has, and package picture makes one packet of each picture.
type Packet struct {
	Track    int // a Track's ID
	PTS, DTS time.Duration
	Data     []byte
	// AfterLoss says that some of the track may be missing before this packet.
	AfterLoss bool
	// Untimed says that a piece of video has no timestamps, as a transport stream allows.
	Untimed bool
}

// Source yields a feed's packets. One goroutine uses it.
type Source interface {
	// Read returns the next packet, or io.EOF once the encoder has hung up.
	Read() (Packet, error)
	// Tracks lists the tracks as of the latest Read, in the encoder's order. A list never changes once it is returned.
	Tracks() []Track
}

// Buffered is a Source that holds what arrives back for a time. Its packets do not show whether the encoder is sending now.
type Buffered interface {
	// Silence returns how long nothing has arrived. Any goroutine may call it.
	Silence() time.Duration
}

// Call is a connection whose encoder has said where it wants to publish, and waits for an answer.
type Call interface {
	// Address returns BROADCAST/STREAM and whatever followed it. That includes the token, so it must never be logged.
	Address() string
	// Accept tells the encoder to send.
	Accept() (Source, error)
	// Interrupt makes the source's Read fail from now on. Any goroutine may call it, after Accept.
	Interrupt()
	// End hangs up, before or after Accept. It passes on as much of the cause, if there is one, as the protocol can carry.
	End(ctx context.Context, cause *signal.Refusal)
}

// Meter holds a connection to MaxMbit.
type Meter struct{ bytes *rate.Limiter }

// NewMeter returns the meter of a new connection.
func NewMeter() Meter {
	const bytesPerSecond = MaxMbit * 1_000_000 / 8
	return Meter{rate.NewLimiter(bytesPerSecond, bytesPerSecond*int(meterWindow/time.Second))}
}

// Add counts bytes that have been received, and returns ErrBitrate if they are too many.
func (m Meter) Add(bytes int) error {
	if !m.bytes.AllowN(time.Now(), bytes) {
		return ErrBitrate
	}
	return nil
}

// Ticks converts a time to the nearest tick of MPEG's and RTP's 90 kHz clock.
func Ticks(t time.Duration) int64 {
	return int64((t * 9).Round(100*time.Microsecond) / (100 * time.Microsecond))
}

// FromTicks is the inverse of Ticks.
func FromTicks(ticks int64) time.Duration { return time.Duration(ticks) * 100 * time.Microsecond / 9 }

// ErrNoGoodbye is the io.EOF of a connection that has closed while its feed was running, as when the encoder crashes.
var ErrNoGoodbye = fmt.Errorf("the encoder did not say goodbye: %w", io.EOF)
