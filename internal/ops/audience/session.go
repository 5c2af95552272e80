package audience

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"spillway.example/spillway/internal/media"
)

// SessionVersion is the version of a Session's JSON. Adding a field does not change it.
const SessionVersion = 1

// Session describes one viewer's session. It is a line of the session log, or a result of a look-up.
type Session struct {
	Version   int      `json:"version"`
	ID        string   `json:"session"` // as PublicID gives it
	Client    string   `json:"client"`  // the same for all sessions with one DTLS certificate
	Holder    string   `json:"holder,omitempty"`
	Token     string   `json:"token,omitempty"` // its fingerprint
	Broadcast string   `json:"broadcast"`
	Device    string   `json:"device,omitempty"` // as DeviceOf gives it
	Streams   []Stream `json:"streams"`
	Edge      string   `json:"edge"` // the last
	Link

	Started time.Time `json:"started"`
	Ended   time.Time `json:"ended,omitzero"`
	End     End       `json:"end,omitempty"`

	FirstFrameMS   int64                    `json:"first_frame_ms,omitempty"`
	WatchSeconds   float64                  `json:"watch_seconds"`
	LayerSeconds   [media.MaxLayers]float64 `json:"layer_seconds"`             // of the main picture, lowest first
	LimitedSeconds map[Why]float64          `json:"limited_seconds,omitempty"` // for which each of the Limits kept the main picture from a higher layer
	Freezes        int                      `json:"freezes"`
	FrozenSeconds  float64                  `json:"frozen_seconds"`
	Frozen         bool                     `json:"frozen,omitempty"` // now
	Migrations     int                      `json:"migrations"`
}

// Link is what an edge has measured of the path to a viewer. What it has not measured is zero.
type Link struct {
	Address   string  `json:"address,omitempty"`
	Transport string  `json:"transport,omitempty"` // udp or tcp
	RTT       float64 `json:"rtt_ms"`
	Loss      float64 `json:"loss"`     // the share of packets
	Capacity  int     `json:"capacity"` // bit/s
}

// Stream is one of the streams in a session.
type Stream struct {
	Name   string `json:"name"`
	Layer  int    `json:"layer"`  // 0 is the lowest, and -1 is none
	Layers int    `json:"layers"` // that its sender has
	Why    Why    `json:"why,omitempty"`
}

// Why says why a viewer has its layer and no higher one.
type Why string

// The reasons for a layer.
const (
	Best          Why = "best"
	Chosen        Why = "chosen"
	ThinLink      Why = "link"
	EdgeLoad      Why = "edge-load"
	SenderStalled Why = "sender"
	Starting      Why = "starting"
	Switching     Why = "switching"
	AudioOnly     Why = "audio-only"
	NotLive       Why = "not-live"
)

// Limits are the reasons that a viewer has cause to complain of.
var Limits = [...]Why{ThinLink, EdgeLoad, SenderStalled}

// Explain returns the reason in words.
func (w Why) Explain() string {
	if words, ok := explanations[w]; ok {
		return words
	}
	return string(w)
}

var explanations = map[Why]string{
	Best: "the sender's best", Chosen: "the viewer asks for no more", ThinLink: "the viewer's link carries no more",
	EdgeLoad: "the edge is short of capacity", SenderStalled: "the sender's higher layers have stopped or are late",
	Starting: "it is just starting", Switching: "it changes layer at the next keyframe", AudioOnly: "audio only", NotLive: "nobody is sending it",
	PacketLoss: "packets were lost on the way to the viewer",
}

// End says why a session has ended. One that its token's terms have ended has their signal.Reason.
type End string

// The ends of a session.
const (
	Left        End = "left"        // the viewer ended it
	TimedOut    End = "timed-out"   // the viewer fell silent
	Replaced    End = "replaced"    // by a session with other streams
	Moved       End = "moved"       // the viewer ended it, having been told to open a session at another edge
	Shed        End = "shed"        // the edge could not carry even its lowest layers
	Revoked     End = "revoked"     // its holder or its token
	ByOperator  End = "by-operator" // through the API
	EdgeFailed  End = "edge-failed" // and no backup edge could go on with it
	Closed      End = "closed"      // by the edge, for any other reason
	Unconnected End = "unconnected" // it never connected, and has no line
	Migrated    End = "migrated"    // it goes on at another edge, which will write its line
)

// PublicID names a session or a certificate in logs. A session's own ID would let the reader end it.
func PublicID(id string) string {
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:10])
}

// History is what a session takes along when it migrates. Its times are in milliseconds, which keeps a lease small.
// A lease has its fields by position, so it can grow only at its end.
type History struct {
	Started, AsOf       int64 // since 1970
	FirstFrame          int64
	Watched, Frozen     int64
	Layers              [media.MaxLayers]int64
	Layer               int // of the main picture at AsOf, or -1
	Freezes, Migrations int
	Ordinal             *Ordinal // nil once it has been watched for ordinalLife
	Limited             [len(Limits)]int64
	Packets, Lost       int64
	Idle                bool // it had nothing to watch at AsOf
}

// longestUnreported is a little more than the age of the oldest state that a backup edge can have.
const longestUnreported = 35 * time.Second

// AfterMigration returns the history with which a session goes on, if its last edge stopped serving it at the given time.
// A failed edge cannot tell of its last seconds. The viewer is taken to have watched them on the same layer.
func (h History) AfterMigration(stopped time.Time) History {
	if h.AsOf != 0 && !h.Idle {
		h.watch(min(max(stopped.UnixMilli()-h.AsOf, 0), longestUnreported.Milliseconds()))
	}
	h.Migrations++
	return h
}

func (h *History) watch(milliseconds int64) {
	if h.Watched += milliseconds; h.Layer >= 0 && h.Layer < len(h.Layers) {
		h.Layers[h.Layer] += milliseconds
	}
}

func seconds(milliseconds int64) float64 { return float64(milliseconds) / 1000 }
