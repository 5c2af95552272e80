package audience

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// deviceSigns are looked for in this order, since a television also says Android or Linux, and an iPhone says Mac.
var deviceSigns = []struct{ sign, device string }{
	{"TV", "tv"}, {"Web0S", "tv"}, {"CrKey", "tv"}, {"; AFT", "tv"}, {"PlayStation", "tv"}, {"Xbox", "tv"},
	{"iPhone", "iphone"}, {"iPad", "ipad"}, {"Android", "android"}, {"Windows", "windows"}, {"Macintosh", "mac"}, {"CrOS", "chromebook"}, {"Linux", "linux"},
}

// otherDevice stands for all that DeviceOf does not know.
const otherDevice = "other"

// DeviceOf returns the kind of device that a User-Agent names, or "". An iPad that asks for desktop pages passes for a Mac.
func DeviceOf(userAgent string) string {
	for _, known := range deviceSigns {
		if strings.Contains(userAgent, known.sign) {
			return known.device
		}
	}
	return ""
}

// Group is how one broadcast's viewers with one kind of device have fared in one zone.
type Group struct {
	Zone   string `json:"zone"`
	Device string `json:"device"`
	// These three are of the present moment.
	Viewers int `json:"viewers"`
	Frozen  int `json:"frozen"`
	OnBest  int `json:"on_best"`

	WatchMS   int64 `json:"watch_ms"`
	LimitedMS int64 `json:"limited_ms" doc:"For which a link, an edge or a sender kept the main picture from a higher layer."`
	Freezes   int64 `json:"freezes"`
	FrozenMS  int64 `json:"frozen_ms"`

	PlayerFreezes int64 `json:"player_freezes" doc:"That players have reported."`
	SlowStarts    int64 `json:"slow_starts" doc:"That players have reported."`
	FailedStarts  int64 `json:"failed_starts" doc:"That players have reported."`
}

// Add adds another's figures.
func (g *Group) Add(o Group) {
	g.Viewers, g.Frozen, g.OnBest = g.Viewers+o.Viewers, g.Frozen+o.Frozen, g.OnBest+o.OnBest
	g.WatchMS, g.LimitedMS, g.Freezes, g.FrozenMS = g.WatchMS+o.WatchMS, g.LimitedMS+o.LimitedMS, g.Freezes+o.Freezes, g.FrozenMS+o.FrozenMS
	g.PlayerFreezes, g.SlowStarts, g.FailedStarts = g.PlayerFreezes+o.PlayerFreezes, g.SlowStarts+o.SlowStarts, g.FailedStarts+o.FailedStarts
}

// group returns the entry's figures for a kind of device. The Register's lock guards them.
func (e *entry) group(device string) *Group {
	if device = cmp.Or(device, otherDevice); e.groups[device] == nil {
		if e.groups == nil {
			e.groups = map[string]*Group{}
		}
		e.groups[device] = &Group{Device: device}
	}
	return e.groups[device]
}

// known returns a broadcast's entry, or nil.
func (r *Register) known(broadcast string) *entry {
	r.entriesMu.Lock()
	defer r.entriesMu.Unlock()
	return cmp.Or(r.entries[broadcast], r.resting[broadcast])
}

func (r *Register) countReported(who Identity, reported []Event) {
	e := r.known(who.Broadcast)
	if e == nil {
		return
	}
	group := e.group(who.Device)
	for _, event := range reported {
		*map[Kind]*int64{PlayerFroze: &group.PlayerFreezes, SlowStart: &group.SlowStarts, NoStart: &group.FailedStarts}[event.Kind]++
	}
}

// Groups returns a broadcast's at this node, without their zone.
func (r *Register) Groups(broadcast string) (groups []Group) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e := r.known(broadcast); e != nil {
		for _, device := range slices.Sorted(maps.Keys(e.groups)) {
			groups = append(groups, *e.groups[device])
		}
	}
	return groups
}
