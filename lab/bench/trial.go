package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/report"
	"spillway.example/spillway/lab/run"
	"spillway.example/spillway/lab/scenario"
)

// server is who carries a run.
type server int

const (
	spillway server = iota
	rival
	ceiling
)

// thinAudience is how many times more viewers a rival is given at 300 kbit/s than at 6 Mbit/s.
const thinAudience = 10

// runSpec is a scenario and how it is varied. Equal specs are one run.
type runSpec struct {
	server    server
	scenario  string
	viewers   int  // at full scale; zero is the scenario's
	cores     int  // for the edge; zero is the scenario's. If set, the run is not scaled
	noOffload bool // the viewers' sockets lack UDP_GRO
	https     bool
	elastic   bool // it can last as long as the user says
}

func (r runSpec) withoutOffload() runSpec { r.noOffload = true; return r }
func (r runSpec) overHTTPS() runSpec      { r.https = true; return r }

func (r runSpec) sized(viewers, cores int) runSpec { r.viewers, r.cores = viewers, cores; return r }

// on returns the same run on another server, which chooses its own size.
func (r runSpec) on(s server) runSpec { r.server = s; return r.sized(0, 0) }

func (r runSpec) offload() string { return map[bool]string{false: "on", true: "off"}[r.noOffload] }

// Trial is one playing of one run.
type Trial struct {
	Name    string             `json:"name"` // also that of the directory with its report
	Figures map[string]float64 `json:"figures,omitempty"`
	Void    []string           `json:"void,omitempty"`   // why it proves nothing
	Broken  []string           `json:"broken,omitempty"` // the promises that Spillway broke
	// Quoted marks a rival or a ceiling that was not at hand, for which the reference figures stand in.
	Quoted bool `json:"quoted,omitempty"`
}

func (t *Trial) String() string {
	text := t.Name
	if t.Quoted {
		text += ", quoted"
	}
	if len(t.Broken) > 0 {
		text += ", broke " + strings.Join(t.Broken, " ")
	}
	if len(t.Void) > 0 {
		text += ", void: " + strings.Join(t.Void, "; ")
	}
	return text
}

type bench struct {
	Options
	binary string
}

// try plays a run once.
func (b *bench) try(ctx context.Context, r runSpec, round int) *Trial {
	t := &Trial{Name: b.name(r, round)}
	var err error
	switch {
	case r.server == rival && b.Rival.PID == 0, r.server == ceiling && b.Ceiling == "":
		t.Figures, t.Quoted = reference(r), true
	case r.server == ceiling:
		err = b.runCeiling(ctx, r, t)
	case 2*r.cores > runtime.NumCPU():
		err = fmt.Errorf("it takes %d cores, and as many for the lab", r.cores)
	default:
		err = b.play(ctx, r, round, t)
	}
	if err != nil {
		t.Void = append(t.Void, err.Error())
	}
	return t
}

func (b *bench) name(r runSpec, round int) string {
	name := map[server]string{rival: "rival-", ceiling: "ceiling-"}[r.server] + filepath.Base(r.scenario)
	if r.cores > 0 {
		name += fmt.Sprintf("-%d-on-%d", r.viewers, r.cores)
	}
	if r.https {
		name += "-https"
	}
	if r.noOffload {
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
	written, err := scenario.Load(r.scenario, scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	viewers, cores := r.viewers, r.cores
	if cores == 0 {
		viewers, cores = b.scaled(cmp.Or(viewers, written.Viewers)), b.scaled(written.Fleet.EdgeCores)
	}
	if r.server == rival {
		viewers = b.Rival.Viewers
		if r.scenario == thin.scenario {
			viewers *= thinAudience
		}
	}
	overrides := scenario.Overrides{Viewers: &viewers, EdgeCores: &cores, Seed: new(b.Seed + uint64(round)), Offload: new(!r.noOffload)}
	if r.elastic && b.Duration > 0 {
		overrides.Duration = &b.Duration
	}
	s, err := scenario.Load(r.scenario, overrides)
	if err != nil {
		return nil, err
	}
	s.Fleet.HTTPS = r.https
	return s, nil
}

func (b *bench) play(ctx context.Context, r runSpec, round int, t *Trial) error {
	s, err := b.scenario(r, round)
	if err != nil {
		return err
	}
	debug.FreeOSMemory() // so that no run pays for the garbage of the one before
	dir := filepath.Join(b.Report, t.Name)
	var evidence *record.Record
	if r.server == rival {
		evidence, err = run.Against(ctx, s, b.Rival.Foreign, io.Discard)
	} else {
		evidence, err = run.Whole(ctx, s, run.Local{Binary: b.binary, Logs: filepath.Join(dir, "logs"), Progress: io.Discard})
	}
	if err == nil && r.server == spillway {
		err = s.Complete(evidence)
	}
	if err != nil {
		return err
	}
	judged := report.New(s, evidence)
	t.Figures, t.Void = figuresOf(s, judged.Verdict), judged.Void
	for _, promise := range judged.Promises {
		if promise.Broken > 0 && r.server == spillway {
			t.Broken = append(t.Broken, promise.ID.String())
		}
	}
	return judged.Save(dir)
}

func (b *bench) runCeiling(ctx context.Context, r runSpec, t *Trial) error {
	output, err := exec.CommandContext(ctx, b.Ceiling, r.offload()).Output()
	if err != nil {
		return fmt.Errorf("%s: %w", b.Ceiling, err)
	}
	gbit, err := strconv.ParseFloat(strings.TrimSpace(string(output)), 64)
	if err != nil || !(gbit > 0) || math.IsInf(gbit, 0) {
		return fmt.Errorf("%s printed %.40q, not its Gbit/s per core", b.Ceiling, output)
	}
	t.Figures = map[string]float64{"gbit_per_core": gbit}
	return nil
}

// reference returns the figures against which the targets were set: those of the best of eight
// other servers, and of a program that only encrypts and sends, on a 32-core AMD EPYC guest.
func reference(r runSpec) map[string]float64 {
	switch {
	case r.server == ceiling && r.noOffload:
		return map[string]float64{"gbit_per_core": 4.4}
	case r.server == ceiling:
		return map[string]float64{"gbit_per_core": 7.3}
	case r.scenario == thin.scenario:
		return map[string]float64{"viewers_per_core": 1350}
	}
	return map[string]float64{"gbit_per_core": 0.92}
}
