// Package scenario reads the YAML files that describe a rehearsal: the fleet,
// the senders, the audience, what goes wrong and when, and what must hold.
package scenario

import (
	"math"
	"slices"
	"time"

	"spillway.example/spillway/lab/audience"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/senders"
)

// Scenario is one rehearsal. Its times count from the start of the run.
type Scenario struct {
	Name     string        `yaml:"name"`
	About    string        `yaml:"about"`
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	// Viewers is the one number that scales the run: groups, waves and seats are shares of it.
	Viewers int `yaml:"viewers"`
	// AudienceProcesses is how many share the viewers of a run on one machine. Each viewer needs two or three open files.
	AudienceProcesses int `yaml:"audience_processes"`
	// Offload lets viewers' sockets take a segmented send whole (UDP_GRO).
	Offload bool `yaml:"offload"`
	// Kickoff is when the senders start, if not before the run. Viewers who come earlier wait for that as the player does.
	Kickoff time.Duration `yaml:"kickoff"`
	// Stock is the share of each group that never asks again, unless the group has a conduct of its own.
	Stock link.Share `yaml:"stock"`

	Fleet    Fleet            `yaml:"fleet"`
	Senders  []senders.Config `yaml:"senders"`  // the Tidewater Cup's if empty
	Groups   []Group          `yaml:"groups"`   // the Tidewater mix if empty
	Arrivals []Wave           `yaml:"arrivals"` // the first quarter of the run if empty
	Matches  *Matches         `yaml:"matches"`
	Churn    Churn            `yaml:"churn"`
	Faults   []Fault          `yaml:"faults"` // in order of time once loaded, the random ones included
	Random   *Random          `yaml:"random"`

	Layout   Layout    `yaml:"layout"`
	Machines []Machine `yaml:"-"` // if it is spread over a list of them

	Limits     map[string]string `yaml:"thresholds"` // as written
	Thresholds check.Thresholds  `yaml:"-"`
}

// Group is a part of the audience that watches the same streams over the same kind of link.
type Group struct {
	Name string `yaml:"name"`
	// Share is the group's part of the scenario's viewers. Count, instead, adds a number that does not scale.
	Share link.Share `yaml:"share"`
	Count int        `yaml:"count"`
	// Witness marks viewers who are also judged on the wire. Their link must be fast and lose nothing.
	Witness bool          `yaml:"witness"`
	Watch   []Watch       `yaml:"watch"`
	Link    link.Settings `yaml:"link"`
	// Matches, in place of Watch, has each of them watch the top layer of one of the matches.
	Matches bool `yaml:"matches"`
	// Edge is the edge that they ask for first. The word "each" spreads them over all.
	Edge string `yaml:"edge"`
	// Local keeps them, in a list of machines, to those that always have an edge of their own.
	Local bool `yaml:"local"`

	// AV1 is the part of them that decodes it.
	AV1 link.Share `yaml:"av1,omitempty"`

	Conduct  Conduct       `yaml:"conduct"`
	TCP      bool          `yaml:"tcp"`      // they have no UDP
	AESCM    bool          `yaml:"aes_cm"`   // they have no AES-GCM
	Feedback time.Duration `yaml:"feedback"` // the time between their transport-cc reports; zero is a browser's
}

// Conduct is how viewers treat the server.
type Conduct struct{ audience.Conduct }

// Watch is a stream, and the highest layer wanted of it; 0 is the lowest.
type Watch struct {
	Stream string `yaml:"stream"`
	Layer  int    `yaml:"layer"`
	// Height is how many pixels high the video is shown, if the viewer says so. Paused wants the audio alone, as a hidden player does.
	Height int  `yaml:"height"`
	Paused bool `yaml:"paused"`
}

// Want returns what the judge is to expect of a viewer who watches so.
func (s *Scenario) Want(w Watch) check.Want {
	want := check.Want{Stream: w.Stream, Layer: w.Layer, Height: w.Height, Paused: w.Paused}
	if w.Height > 0 {
		if enough := slices.IndexFunc(s.Sender(w.Stream).Heights(), func(height int) bool { return height >= w.Height }); enough >= 0 {
			want.Spared = max(w.Layer-enough, 0)
		}
	}
	return want
}

// Wave is a share of the viewers who arrive at random between two moments.
type Wave struct {
	From  time.Duration `yaml:"from"`
	To    time.Duration `yaml:"to"`
	Share link.Share    `yaml:"share"`
	// Leave is when they all leave; zero is the end of the run. With Vanish they say nothing, as when tabs are closed.
	Leave  time.Duration `yaml:"leave"`
	Vanish bool          `yaml:"vanish"`
}

// Churn makes a share of the audience leave after a random stay, each replaced by a newcomer who does the same.
type Churn struct {
	Share link.Share    `yaml:"share"`
	Stay  time.Duration `yaml:"stay"` // the mean
}

// Seats is an edge's limit for newcomers: a number, or a share of the scenario's viewers. Zero is the edge's default.
type Seats struct {
	Count int
	Share link.Share
}

// SeatsPerEdge returns the seats at the scenario's present scale.
func (s *Scenario) SeatsPerEdge() int {
	const slack = 1e-9 // so that an exact product is not rounded up
	return s.Fleet.Seats.Count + int(math.Ceil(float64(s.Fleet.Seats.Share)*float64(s.Viewers)-slack))
}

// Sender returns the sender of the named stream, or nil.
func (s *Scenario) Sender(stream string) *senders.Config {
	if i := slices.IndexFunc(s.Senders, func(c senders.Config) bool { return c.Stream == stream }); i >= 0 {
		return &s.Senders[i]
	}
	return nil
}

// Claims returns what the checker is to assume of the fleet in a record.
func (s *Scenario) Claims(r *record.Record) check.Fleet {
	f := s.Fleet
	return check.Fleet{
		Origins: f.Origins, Relays: f.Relays, Edges: f.Edges,
		Seats: s.SeatsPerEdge(), EdgeCores: f.EdgeCores, EdgeRate: int(f.EdgeRate), LinkRate: int(f.LinkRate()), JoinRate: f.declaredJoins(), StatedPackets: f.statedPackets(),
		SharedCores: f.EdgesShareCores, Reach: s.Reach(), Migrates: !f.NoMigration && slices.ContainsFunc(r.Parts, func(p record.Part) bool { return p.NotesBackups }),
	}
}

// tidewaterMix is the audience of the Tidewater Cup.
func tidewaterMix() []Group {
	const top, oneWay = 2, 20 * time.Millisecond
	clean := link.Settings{Delay: oneWay}
	fast := link.Settings{Delay: oneWay, Loss: 0.002}
	thin := link.Settings{Delay: oneWay, Loss: 0.01, Burst: 4, Rate: 3500 * link.Kbit, Queue: 200 * time.Millisecond}
	best := func(stream string) Watch { return Watch{Stream: stream, Layer: top} }
	everything := []Watch{best("game"), {Stream: "cam1"}, {Stream: "cam2"}, {Stream: "cam3"}}
	return []Group{
		{Name: "witnesses", Share: 0.10, Witness: true, Watch: everything, Link: clean},
		{Name: "everything", Share: 0.50, Watch: everything, Link: fast},
		{Name: "game", Share: 0.20, Watch: []Watch{best("game")}, Link: fast},
		{Name: "cam1", Share: 0.07, Watch: []Watch{best("cam1"), {Stream: "game"}}, Link: fast},
		{Name: "cam2", Share: 0.02, Watch: []Watch{best("cam2"), {Stream: "game"}}, Link: fast},
		{Name: "cam3", Share: 0.01, Watch: []Watch{best("cam3"), {Stream: "game"}}, Link: fast},
		{Name: "thin", Share: 0.10, Watch: []Watch{best("game")}, Link: thin},
	}
}
