package senders

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"spillway.example/spillway/lab/internal/oneline"
)

// Command is some senders run from the command line. Its tags are for the kong flag parser.
type Command struct {
	URL       string        `arg:"" help:"A Spillway front door's base URL, or any server's WHIP URL, in which {broadcast} and {stream} are filled in."`
	Token     string        `help:"The publish token."`
	Broadcast string        `default:"cup" help:"The broadcast's name."`
	Sender    []string      `sep:"none" placeholder:"YAML" help:"A sender as in a scenario file, such as 'stream: game, frame_rate: 30, layers: [{rate: 300kbit}, {rate: 2Mbit}], audio: 64kbit'. Repeatable; the default is the Tidewater Cup's four."`
	For       time.Duration `help:"Stop after this long."`
	Seed      uint64        `default:"1" help:"Fixes the frames' sizes and the links' losses."`
	Dump      string        `placeholder:"DIR" help:"Also write each layer, as Annex B, to DIR/STREAM-HEIGHT.h264."`
}

// Publish runs the senders until ctx ends or one of them is refused for good. It logs to out.
func (c Command) Publish(ctx context.Context, out io.Writer) error {
	configs, err := c.configs()
	if err != nil {
		return err
	}
	options := Options{Broadcast: c.Broadcast, Token: c.Token, Seed: c.Seed, Log: slog.New(slog.NewTextHandler(out, nil))}
	if _, path, _ := strings.Cut(strings.Replace(c.URL, "://", "", 1), "/"); path == "" {
		options.Doors = []string{c.URL}
	} else if options.Endpoint = c.URL; len(configs) > 1 && !strings.Contains(c.URL, "{stream}") {
		return errors.New("several senders need {stream} in the URL, or a front door's base URL")
	}
	dump := &dump{dir: c.Dump, files: map[string]*os.File{}}
	if c.Dump != "" {
		if err := os.MkdirAll(c.Dump, 0o755); err != nil {
			return err
		}
		options.Coded = dump.write
	}
	all, err := StartAll(ctx, options, configs)
	if err != nil {
		return errors.Join(err, dump.close())
	}
	err = c.wait(ctx, all)
	CloseAll(all)
	for _, s := range all {
		account := s.Record()
		options.Log.Info("ended", "stream", account.Stream, "bytes", account.Uplink.Total(),
			"keyframe_requests", len(account.Requests), "nacked", account.NACKed.Total())
	}
	return errors.Join(err, dump.close())
}

func (c Command) configs() ([]Config, error) {
	if len(c.Sender) == 0 {
		return Tidewater(), nil
	}
	configs := make([]Config, len(c.Sender))
	for i, line := range c.Sender {
		if err := oneline.Decode(line, &configs[i]); err != nil {
			return nil, fmt.Errorf("sender %d: %w", i+1, err)
		}
	}
	return configs, nil
}

func (c Command) wait(ctx context.Context, all []*Sender) error {
	refused := make(chan error, len(all))
	for _, s := range all {
		context.AfterFunc(s.life, func() { refused <- s.Err() })
	}
	var over <-chan time.Time
	if c.For > 0 {
		over = time.After(c.For)
	}
	select {
	case err := <-refused:
		return err
	case <-over:
	case <-ctx.Done():
	}
	return nil
}

// dump writes layers to files. It stops at its first error, which close reports.
type dump struct {
	dir string

	mu    sync.Mutex
	files map[string]*os.File
	err   error
}

func (d *dump) write(stream string, height int, units [][]byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	name := filepath.Base(fmt.Sprintf("%s-%d.h264", stream, height))
	if d.files[name] == nil && d.err == nil {
		d.files[name], d.err = os.Create(filepath.Join(d.dir, name))
	}
	var frame []byte
	for _, unit := range units {
		frame = append(append(frame, 0, 0, 0, 1), unit...)
	}
	if d.err == nil {
		_, d.err = d.files[name].Write(frame)
	}
}

func (d *dump) close() error {
	for _, file := range d.files {
		if file != nil {
			d.err = errors.Join(d.err, file.Close())
		}
	}
	return d.err
}
