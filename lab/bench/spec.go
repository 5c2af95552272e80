package bench

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"

	"spillway.example/spillway/lab/scenario"
)

// server is who carries a run.
type server string

const (
	spillway    server = ""
	baseline    server = "baseline" // another build of it
	rival       server = "rival"
	ceiling     server = "ceiling"
	floorServer server = "floor"
)

// thinAudience is how many times more viewers a rival is given at 300 kbit/s than at 6 Mbit/s.
const thinAudience = 10

// runSpec is a scenario and how it is varied. Equal specs are one run.
type runSpec struct {
	Server    server
	Scenario  string
	Viewers   int  // at full scale; zero is the scenario's
	Cores     int  // for the edge; zero is the scenario's. If set, the run is not scaled
	Card      bool // viewers' media passes the stand-in card
	NoOffload bool // the viewers' sockets lack UDP_GRO, and the card does not segment
	Ring      bool // the edges send by the card's rings; they must be built with the tag standin
	HTTPS     bool
	Elastic   bool // it can last as long as the user says
}

func (r runSpec) withoutOffload() runSpec { r.NoOffload = true; return r }
func (r runSpec) overHTTPS() runSpec      { r.HTTPS = true; return r }
func (r runSpec) overCard() runSpec       { r.Card = true; return r }
func (r runSpec) overRing() runSpec       { r.Card, r.Ring = true, true; return r }

func (r runSpec) sized(viewers, cores int) runSpec { r.Viewers, r.Cores = viewers, cores; return r }

// on returns the same run on another server. A rival and a ceiling choose their own size.
func (r runSpec) on(s server) runSpec {
	if r.Server = s; s == rival || s == ceiling {
		return r.sized(0, 0)
	}
	return r
}

// path names the way that the run's media takes.
func (r runSpec) path() string {
	offload := map[bool]string{false: "on", true: "off"}[r.NoOffload]
	if r.Ring {
		return "ring"
	}
	if r.Card {
		return "card " + offload
	}
	return offload
}

func (b *bench) name(r runSpec, round int) string {
	name := filepath.Base(r.Scenario)
	if r.Server != spillway {
		name = string(r.Server) + "-" + name
	}
	if r.Cores > 0 {
		name += fmt.Sprintf("-%d-on-%d", r.Viewers, r.Cores)
	}
	if r.HTTPS {
		name += "-https"
	}
	if r.Card {
		name += "-card"
	}
	if r.Ring {
		name += "-ring"
	}
	if r.NoOffload {
		name += "-off"
	}
	if b.Repeat > 1 {
		name += fmt.Sprintf(".%d", round+1)
	}
	return name
}

func (b *bench) scaled(n int) int {
	const slack = 1e-9 // so that an exact product is not rounded up
	return int(math.Ceil(float64(n)*b.Scale - slack))
}

// scenario loads a run's scenario at the chosen scale.
func (b *bench) scenario(r runSpec, round int) (*scenario.Scenario, error) {
	written, err := scenario.Load(r.Scenario, scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	viewers, cores := r.Viewers, r.Cores
	if cores == 0 {
		viewers, cores = b.scaled(cmp.Or(viewers, written.Viewers)), b.scaled(written.Fleet.EdgeCores)
	}
	if r.Server == rival {
		viewers = b.Rival.Viewers
		if r.Scenario == thin.Scenario {
			viewers *= thinAudience
		}
	}
	overrides := scenario.Overrides{Viewers: &viewers, EdgeCores: &cores, Seed: new(b.Seed + uint64(round)), Offload: new(!r.NoOffload)}
	if r.Elastic && b.Duration > 0 {
		overrides.Duration = &b.Duration
	}
	s, err := scenario.Load(r.Scenario, overrides)
	if err != nil {
		return nil, err
	}
	s.Fleet.HTTPS = r.HTTPS
	return s, nil
}
