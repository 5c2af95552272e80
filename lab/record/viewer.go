package record

// MaxLayers is the most video layers that a stream has.
const MaxLayers = 3

// Viewer is one viewer's own account, reduced to what the promises need.
type Viewer struct {
	Span                 // from its first request until it left
	ID         int       `json:"id"`
	Group      string    `json:"group"`
	Witness    bool      `json:"witness,omitempty"`
	LinkRate   int       `json:"link_rate,omitempty"`   // bit/s; zero is unlimited
	LinkVaries bool      `json:"link_varies,omitempty"` // LinkRate is then its slowest
	TCP        bool      `json:"tcp,omitempty"`         // its sessions are on TCP
	NeverAsks  bool      `json:"never_asks,omitempty"`  // once it has had a session, it makes no more requests
	Sessions   []Session `json:"sessions"`
	Lines      []Line    `json:"lines"`
	Reasons    []Reason  `json:"reasons,omitempty"`
	// Waited is how long it looked at the list of streams before its first request, and Looks how often.
	Waited Millis `json:"waited,omitempty"`
	Looks  int    `json:"looks,omitempty"`
	// Flaws holds the first few flaws of each kind and place, and FlawCount counts them all.
	Flaws     []Flaw `json:"flaws,omitempty"`
	FlawCount int    `json:"flaw_count,omitempty"`
	// NACKed counts the packets that a witness asked for again, and FirstNACK says when it began.
	NACKed    int    `json:"nacked,omitempty"`
	FirstNACK Millis `json:"first_nack,omitempty"`
}

// Session is one search for an edge, and the stay there if it was admitted.
type Session struct {
	Asked     Millis    `json:"asked"`               // the first request
	Retried   Millis    `json:"retried,omitempty"`   // the first request after the last refusal
	Admitted  Millis    `json:"admitted"`            // Never if no edge took it
	Connected Millis    `json:"connected,omitempty"` // when the handshake was done
	Edge      string    `json:"edge,omitempty"`
	NotLive   []string  `json:"not_live,omitempty"` // streams that the answer said were not live
	Refusals  []Refusal `json:"refusals,omitempty"`
	Error     string    `json:"error,omitempty"` // the last failure that came without a reason
	// Backups are the other edges that the answer listed. Each may take the session over.
	Backups []string `json:"backups,omitempty"`
	// Migrated says that the session before went on at this edge, with no request.
	Migrated bool `json:"migrated,omitempty"`
	// Gap is the longest that any picture stood still at the move to this session.
	Gap Millis `json:"gap,omitempty"`
}

// Refusal is one refusal or, once a session has had many, a run of them for one reason, from the first to the last.
type Refusal struct {
	Span
	Took   Millis `json:"took,omitempty"` // from the request to its refusal; in a run, the longest
	Door   string `json:"door,omitempty"` // the URL of the front door that said it; in a run, the first
	Reason string `json:"reason"`
	Limit  string `json:"limit,omitempty"` // what a full edge said that it had run out of
	Count  int    `json:"count"`
}

// Reason is what a viewer's own client said about having no picture.
type Reason struct {
	At     Millis `json:"at"`
	Reason string `json:"reason"`
	Door   string `json:"door,omitempty"` // the URL of the front door that it had last called
}

// Line is what one viewer saw of one stream.
type Line struct {
	Stream string `json:"stream"`
	Layer  int    `json:"layer"` // the highest wanted
	// Spared is how many layers above that it would have wanted, but for its size. Paused says that it wanted only the audio, which Start and Gaps then describe.
	Spared int  `json:"spared,omitempty"`
	Paused bool `json:"paused,omitempty"`
	// Lowered is how many layers below that its last frame was.
	Lowered int `json:"lowered,omitempty"`
	// Start lasts from the viewer's first request to its first frame, or until it left.
	Start Stall `json:"start"`
	// Gaps are the later times that the picture stood still.
	Gaps []Stall `json:"gaps,omitempty"`
	// Late are the times that the picture ran more than a second behind live.
	Late []Stall `json:"late,omitempty"`
	// FirstAudio is when audio first came, or zero if none did. Silences are the times that it then stopped.
	FirstAudio Millis  `json:"first_audio,omitempty"`
	Silences   []Stall `json:"silences,omitempty"`
	// Settled counts verified frames by layer, apart from those soon after a join or a move.
	Settled [MaxLayers]int32 `json:"settled"`
	// Moved is how long a witness's picture moved, and Heard for how much of that sound came too.
	Moved Millis `json:"moved,omitempty"`
	Heard Millis `json:"heard,omitempty"`
}

// Stall is a time without a picture, or with a stale one.
type Stall struct {
	Span
	Frame   int64  `json:"frame,omitempty"`   // the frame last shown when it began
	Skipped int    `json:"skipped,omitempty"` // frames that were never shown
	Behind  Millis `json:"behind,omitempty"`  // of a late picture: the worst delay
	Open    bool   `json:"open,omitempty"`    // it had not ended when the viewer left
	Lost    Losses `json:"lost,omitzero"`
	// OwnLoss is only in older records. It excuses nothing, as it does not say what was lost or when.
	OwnLoss bool `json:"own_loss,omitempty"`
}

// Losses are the times in which a picture waited for packets that the viewer's own link had lost.
type Losses struct {
	SetUp  []Span `json:"set_up,omitempty"`
	Repair []Span `json:"repair,omitempty"`
}

// FlawKind names a way in which a frame was wrong.
type FlawKind string

// The flaws that a viewer can find in a frame.
const (
	Damaged     FlawKind = "damaged"
	BrokenChain FlawKind = "broken-chain"
	Hole        FlawKind = "hole"
	Foreign     FlawKind = "foreign"
	Repeat      FlawKind = "repeat"
	Reorder     FlawKind = "reorder"
	ReusedIndex FlawKind = "reused-index" // two different packets had one key and index
)

// Flaw is a frame that should not have been delivered.
type Flaw struct {
	At     Millis   `json:"at"`
	Kind   FlawKind `json:"kind"`
	Stream string   `json:"stream"`
	Frame  int64    `json:"frame"`
	Wire   bool     `json:"wire,omitempty"` // seen on the wire, not at the decoder
	Detail string   `json:"detail"`
	More   int      `json:"more,omitempty"` // later ones of its kind and place, which are only counted. Older records have none
}

// Class names the flaw's kind and place.
func (f Flaw) Class() string {
	if f.Wire {
		return string(f.Kind) + " on the wire"
	}
	return string(f.Kind) + " at the decoder"
}
