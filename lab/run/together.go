package run

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/lab/meeting"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

const (
	// agreedLead lies between the moment when the last machine is ready and the start. The senders go live in it.
	agreedLead = 5 * time.Second
	// collectTimeout is how long a machine's files may take to reach the first machine.
	collectTimeout = 45 * time.Second
	// leaveTimeout is how long a machine tries to tell the first that it is done.
	leaveTimeout = 5 * time.Second
)

// Meeting says how the machines of a run find each other. Its tags are for the kong flag parser.
type Meeting struct {
	MeetingPort  uint16        `default:"8070" help:"The TCP port at which the first machine hears from the others."`
	Patience     time.Duration `default:"3m" help:"How long a machine waits for the others to begin, and then to be ready."`
	MeasureSpeed bool          `help:"First measure each machine that has viewers, in 20 seconds, and size its shard by that."`
	// Awake cut the time that a busy host stole from up to 15% to under 1%, since a halted core of a guest waits for the host whenever
	// it wakes. It is off because it keeps every core busy. Set it on virtual machines (journal/half-a-million.md).
	Awake bool `help:"Keep this machine's cores from halting, with work of the lowest priority."`
	// EarliestStart delays the start, so that faults from outside can be planned beforehand.
	EarliestStart time.Time `kong:"-"`
}

// Together plays this machine's part of a run that starts as soon as all machines are ready. The other machines then send their
// records and logs to the first, which stores them in dir and local.Logs. The first returns the whole run's record, and the others nil.
func Together(ctx context.Context, s *scenario.Scenario, self Machine, how Meeting, local Local, dir string) (*record.Record, error) {
	if s.Machine(self.Host) == nil {
		return nil, self.unlisted()
	}
	password, err := meetingPassword(s, local.SecretFile)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.MkdirAll(local.Logs, 0o755)); err != nil {
		return nil, err
	}
	if how.Awake {
		running, stop := context.WithCancel(ctx)
		defer stop()
		if self.spinners, err = keepAwake(running); err != nil {
			return nil, err
		}
	}
	self.collected = true
	first, port := s.Machines[0].Host, strconv.Itoa(int(how.MeetingPort))
	p := &participant{s, self, how, local, dir, meeting.Client{Address: net.JoinHostPort(first, port), Password: password, Host: self.Host}}
	if self.Host == first {
		return p.chair(ctx)
	}
	if err = p.shareSpeeds(ctx); err == nil {
		err = errors.Join(p.play(ctx), p.sendFiles(ctx)) // after a failure, the logs say why
	}
	p.leave(ctx, err)
	return nil, err
}

// meetingPassword is the same only on machines that have the same secret, and mean to play the same run.
func meetingPassword(s *scenario.Scenario, secretFile string) (string, error) {
	ring, err := secret.Load(secretFile)
	if err != nil {
		return "", err
	}
	mac := hmac.New(sha256.New, ring.Keys(secret.Calibration)[0])
	fmt.Fprintln(mac, "lab meeting", s.Name, s.Seed, s.Viewers, s.Duration)
	for _, m := range s.Machines {
		fmt.Fprintln(mac, m.Host, m.Nodes, m.Speed)
	}
	return hex.EncodeToString(mac.Sum(nil)), nil
}

// participant is one machine of a run that is played Together.
type participant struct {
	scenario *scenario.Scenario
	self     Machine
	how      Meeting
	local    Local
	dir      string
	client   meeting.Client
}

// chair holds the meeting while it plays the first machine's part, and merges the records that arrive.
func (p *participant) chair(ctx context.Context) (*record.Record, error) {
	config := meeting.Config{Password: p.client.Password, Patience: p.how.Patience, Files: map[string]string{}}
	var survivors, records []string
	for i := range p.scenario.Machines {
		m := &p.scenario.Machines[i]
		config.Hosts = append(config.Hosts, m.Host)
		if !p.scenario.LosesPower(m) {
			survivors, records = append(survivors, m.Host), append(records, p.recordPath(m.Host))
		}
		for _, path := range p.filesOf(m) {
			config.Files[filepath.Base(path)] = path
			if err := os.RemoveAll(path); err != nil { // it is an earlier run's
				return nil, err
			}
		}
	}
	layout, err := layOut(ctx, p.scenario, p.self)
	if err != nil {
		return nil, err
	}
	p.client.Address = netip.AddrPortFrom(layout.Self, p.how.MeetingPort).String() // its own name may stand for loopback
	listener, err := net.Listen("tcp", p.client.Address)
	if err != nil {
		return nil, fmt.Errorf("--meeting-port: %w", err)
	}
	server := meeting.Serve(listener, config)
	defer server.Close()
	if err = p.shareSpeeds(ctx); err == nil {
		err = p.play(ctx)
	}
	if p.leave(ctx, err); err != nil {
		collecting, cancel := context.WithTimeout(ctx, leaveTimeout) // for the logs of the others, who fail with it
		defer cancel()
		_ = server.Await(collecting, survivors)
		return nil, err
	}
	collecting, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	if err := server.Await(collecting, survivors); err != nil { // the report then calls the run void
		fmt.Fprintln(p.local.Progress, err)
	}
	return record.Load(slices.DeleteFunc(records, func(path string) bool { _, err := os.Stat(path); return err != nil })...)
}

// play plays this machine's part, and saves its record.
func (p *participant) play(ctx context.Context) error {
	if err := os.RemoveAll(p.recordPath(p.self.Host)); err != nil {
		return err
	}
	// Origins and relays start first. An edge that finds no relay dials all the parents that it hears of.
	awaitTree := func() error { _, err := p.reach(ctx, "origins-and-relays-ready", 0); return err }
	if m := p.scenario.Machine(p.self.Host); m.Origins+m.Relays > 0 {
		p.local.nodesReady = awaitTree
	} else if err := awaitTree(); err != nil {
		return err
	}
	ready, cancel := context.WithTimeout(ctx, p.how.Patience)
	defer cancel()
	r, err := onMachine(ctx, ready, p.scenario, p.self, p.local, func() (time.Time, error) {
		proposals, err := p.reach(ctx, "ready", float64(max(time.Now().Add(agreedLead).UnixMilli(), p.how.EarliestStart.UnixMilli())))
		if err != nil {
			return time.Time{}, err
		}
		start := time.UnixMilli(int64(slices.Max(slices.Collect(maps.Values(proposals)))))
		fmt.Fprintf(p.local.Progress, "the run starts at %.3f\n", float64(start.UnixMilli())/1e3)
		return start, nil
	})
	if err != nil {
		return err
	}
	return r.Save(p.recordPath(p.self.Host))
}

// shareSpeeds waits for all machines to begin, so that their nodes start together. It sizes the shards if speeds are measured.
func (p *participant) shareSpeeds(ctx context.Context) (err error) {
	var speed float64
	if p.how.MeasureSpeed && p.scenario.Machine(p.self.Host).HasAudience() {
		if speed, err = Speed(ctx, Local{Binary: p.local.Binary, Logs: filepath.Join(p.local.Logs, "speed"), Progress: io.Discard}); err != nil {
			return fmt.Errorf("measuring its speed: %w", err)
		}
		fmt.Fprintf(p.local.Progress, "speed: %.1f\n", speed)
	}
	speeds, err := p.reach(ctx, "begin", speed)
	if err != nil {
		return err
	}
	return p.scenario.SetSpeeds(speeds)
}

func (p *participant) reach(ctx context.Context, step string, value float64) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, p.how.Patience+leaveTimeout) // the first machine's own error names those that are missing
	defer cancel()
	return p.client.Reach(ctx, step, value)
}

func (p *participant) sendFiles(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	for _, path := range p.filesOf(p.scenario.Machine(p.self.Host)) {
		content, err := os.ReadFile(path)
		if err == nil {
			err = p.client.Send(ctx, filepath.Base(path), content)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("sending %s: %w", path, err)
		}
	}
	return nil
}

func (p *participant) leave(ctx context.Context, cause error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	_ = p.client.Leave(ctx, cause) // the first machine then waits out its own limit
}

func (p *participant) recordPath(host string) string { return filepath.Join(p.dir, host+".json.gz") }

// filesOf returns the paths of a machine's record and logs.
func (p *participant) filesOf(m *scenario.Machine) []string {
	paths := []string{p.recordPath(m.Host)}
	for _, node := range m.Nodes {
		paths = append(paths, p.local.logPath(node))
	}
	return paths
}
