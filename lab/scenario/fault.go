package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
)

// Action is what a fault does.
type Action string

// The actions. Those on nodes come first, then those on viewers, then those on senders.
const (
	Kill           Action = "kill"            // SIGKILL; started again after For, if that is set
	Pause          Action = "pause"           // SIGSTOP; woken after For, if that is set
	Slow           Action = "slow"            // stopped for a third of every few milliseconds
	Restart        Action = "restart"         // killed and started at once, with its wall clock shifted by Clock
	CrashLoop      Action = "crash-loop"      // restarted at every interval
	Drain          Action = "drain"           // through the admin listener; restarted after For, if that is set
	Terminate      Action = "terminate"       // SIGTERM; started again after For, if that is set
	RollingRestart Action = "rolling-restart" // SIGTERM, start and wait until ready, one node after another
	Upgrade        Action = "upgrade"         // a rolling restart with another program
	RollBack       Action = "roll-back"       // and with the first program again
	Cut            Action = "cut"             // from its viewers, its parents, its children or its peers
	Degrade        Action = "degrade"         // its links to its parents or its children become Link
	BlockGossip    Action = "block-gossip"
	PowerOff       Action = "power-off" // its whole machine, for good; done from outside
	Isolate        Action = "isolate"   // its whole machine, from all others; done from outside

	Loss           Action = "loss"            // viewers' links lose more; witnesses are spared
	DegradeViewers Action = "degrade-viewers" // a group's links become Link
	AskKeyframes   Action = "ask-keyframes"   // every viewer sends a PLI at every interval
	Misbehave      Action = "misbehave"       // Count more viewers join, and behave as Conduct says

	RestartSender Action = "restart-sender" // it vanishes, and publishes again after For
	PauseSender   Action = "pause-sender"
	StillPicture  Action = "still-picture"
	StopLayer     Action = "stop-layer"
	DegradeSender Action = "degrade-sender" // its uplink becomes Link
)

// Side is whom a node is cut from.
type Side string

// The sides of a node.
const (
	FromViewers  Side = "viewers"
	FromParents  Side = "parents"
	FromChildren Side = "children"
	FromPeers    Side = "peers" // calls between the target and all other nodes, both ways
)

// Fault is something done to the system at a set time. Each action takes only some of the fields.
type Fault struct {
	At     time.Duration `yaml:"at"`
	Do     Action        `yaml:"do"`
	Target Target        `yaml:"target"`
	For    time.Duration `yaml:"for"`   // zero is to the end of the run
	Every  time.Duration `yaml:"every"` // an interval

	From Side           `yaml:"from"`
	Way  link.Direction `yaml:"way"` // up is towards the sender; the default is both
	Link link.Settings  `yaml:"link"`

	Clock time.Duration `yaml:"clock"`

	Loss    link.Share `yaml:"loss"`
	Burst   float64    `yaml:"burst"`
	Group   string     `yaml:"group"`
	Conduct Conduct    `yaml:"conduct"`
	Count   int        `yaml:"count"`

	Stream string `yaml:"stream"` // empty is every sender
	Layer  int    `yaml:"layer"`
}

// form lists the keys that an action needs, and those that it may have besides.
type form struct{ needs, takes string }

var forms = map[Action]form{
	Kill:           {"target", "for"},
	Pause:          {"target", "for"},
	Slow:           {"target", "for"},
	Restart:        {"target", "clock"},
	CrashLoop:      {"target for every", ""},
	Drain:          {"target", "for"},
	Terminate:      {"target", "for"},
	RollingRestart: {"target", "every"},
	Upgrade:        {"target", "every"},
	RollBack:       {"target", "every"},
	Cut:            {"target from", "way for"},
	Degrade:        {"target from link", "for"},
	BlockGossip:    {"", "for"},
	PowerOff:       {"target", ""},
	Isolate:        {"target", "for"},
	Loss:           {"loss", "burst for"},
	DegradeViewers: {"group link", "for"},
	AskKeyframes:   {"for every", ""},
	Misbehave:      {"conduct count", "for"},
	RestartSender:  {"for", "stream"},
	PauseSender:    {"for", "stream"},
	StillPicture:   {"for", "stream"},
	StopLayer:      {"layer for", "stream"},
	DegradeSender:  {"link", "stream for"},
}

// end returns when the fault is undone, in a run of the given length.
func (f *Fault) end(run time.Duration) time.Duration {
	if f.For == 0 && f.Do != Restart {
		return run
	}
	return f.At + f.For
}

// Name describes the fault in a few words, with the given words for its nodes.
func (f *Fault) Name(nodes string) string {
	words := []string{string(f.Do), nodes, f.Group, f.Stream}
	switch f.Do {
	case Cut, Degrade:
		words = append(words, "from", string(f.From))
		if f.Way == link.Up || f.Way == link.Down {
			words = append(words, "("+f.Way.String()+" only)")
		}
	case Loss:
		words = append(words, f.Loss.String())
	case Misbehave:
		words = append(words, fmt.Sprintf("(%d viewers, %v)", f.Count, f.Conduct))
	case StopLayer:
		words = append(words, fmt.Sprintf("layer %d", f.Layer))
	}
	if f.For > 0 {
		words = append(words, "for", f.For.String())
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// Entry begins the fault's entry in a record, given the role of its nodes and the words for them.
func (f *Fault) Entry(role Role, nodes string) record.Fault {
	entry := record.Fault{Name: f.Name(nodes), Effect: f.effect(role), Stream: f.Stream}
	entry.EndsProcess = slices.Contains([]Action{Kill, PowerOff, Restart, CrashLoop, Drain, Terminate, RollingRestart, Upgrade, RollBack}, f.Do)
	if f.Do == DegradeViewers {
		entry.Group, entry.Rate = f.Group, int(f.Link.Rate)
	}
	if f.Do == Misbehave {
		entry.Viewers = f.Count
	}
	return entry
}

func (f *Fault) effect(role Role) record.Effect {
	if f.From == FromPeers {
		return record.CallsCut
	}
	switch f.Do {
	case Drain, Terminate, RollingRestart, Upgrade, RollBack:
		if role == Edge {
			return record.EdgeDrain
		}
		fallthrough
	case Kill, Pause, Restart, CrashLoop, Cut, PowerOff, Isolate:
		return map[Role]record.Effect{Origin: record.OriginDead, Relay: record.RelayDead, Edge: record.EdgeDead, Door: record.Other, AnyRole: record.EdgeDead}[role]
	case Slow:
		if role == Edge {
			return record.EdgeSlow
		}
	case Degrade, DegradeSender:
		return record.LinkLoss
	case Loss, DegradeViewers, AskKeyframes:
		return record.ViewerLoss
	case Misbehave:
		return record.BadViewers
	case PauseSender, RestartSender:
		return record.SenderIdle
	}
	return record.Other
}
