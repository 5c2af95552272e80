package ffmpeg

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/ingest/feed"
)

const (
	// queuePackets holds several seconds of any track.
	queuePackets = 1024
	// clockStart is the time that a child's first packet is given. Encoders stamp their first output a little earlier, and that must not be negative.
	clockStart = 10 * time.Second
	// videoNiceness has a machine that is short of cores slow its conversions of video, and not the audio or the feeds that pass untouched.
	videoNiceness = 10
	// complaintBytes is how much of the end of ffmpeg's error output is kept.
	complaintBytes = 400
)

// child is one ffmpeg process. If the gateway dies, the process reads the end of its input and exits.
type child struct {
	placing
	until    atomic.Int64 // the PTS from which its pictures are not wanted. It ends once all of its outputs have got there
	finished atomic.Int32 // counts those that have
	queue    chan feed.Packet
	captions []captionQueue // one for each output
	shift    time.Duration  // from the feed's clock to the child's
	reached  atomic.Int64   // the PTS of the first output's latest packet, on the feed's clock
	yielded  atomic.Bool    // there has been such a packet
	activeAt atomic.Int64   // a mono.Time: when it came
	kill     context.CancelFunc
	exited   chan struct{} // closed once it has gone and emits nothing more
	err      error         // why; set before exited is closed
}

// placing is a child's place among others.
type placing struct {
	niceness int
	from     time.Duration // the PTS before which the pictures, and their captions, have gone out another way
	after    *child        // if it is set, nothing is emitted until that one has ended
}

// startChild starts a process whose input is some packets, and then its queue.
func startChild(program Program, job Job, opening []feed.Packet, emit func(output int, packet feed.Packet), p placing) (*child, error) {
	ctx, kill := context.WithCancel(context.Background())
	first := opening[0].DTS
	c := &child{placing: p, queue: make(chan feed.Packet, queuePackets), shift: clockStart - first, kill: kill, exited: make(chan struct{})}
	c.captions = make([]captionQueue, len(job.outputs))
	c.reached.Store(int64(first - clockStart))
	c.until.Store(math.MaxInt64)
	cmd, complaints := program.command(ctx, job.arguments()), new(tail)
	cmd.Stderr, cmd.WaitDelay = complaints, time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: job.video != ""}                                                          // a priority reaches all of its threads only by its group
	cmd.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "SPILLWAY_") }) // some are secrets
	cmd.Env = append(cmd.Env, "SVT_LOG=1")                                                                                    // or its banner would fill the complaints
	var pumps sync.WaitGroup
	for i, output := range job.outputs {
		ours, theirs, err := os.Pipe()
		if err != nil {
			kill()
			return nil, err
		}
		defer theirs.Close()
		context.AfterFunc(ctx, func() { ours.Close() })
		cmd.ExtraFiles = append(cmd.ExtraFiles, theirs)
		pumps.Go(func() { c.readOutput(output.newReader(ours), i, output.video, emit) })
	}
	stdin, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		kill()
		return nil, err
	}
	if job.video != "" {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, cmd.Process.Pid, p.niceness) // it fails only if the child has gone, or is nicer already
	}
	pumps.Go(func() { c.writeInput(ctx, job.video, opening, job.newWriter(stdin)) })
	go func() {
		_ = cmd.Wait() // the state says it
		kill()
		pumps.Wait()
		c.err = fmt.Errorf("it ended with %v: %s", cmd.ProcessState, bytes.TrimSpace(complaints.text))
		close(c.exited)
	}()
	return c, nil
}

func (c *child) writeInput(ctx context.Context, video feed.Codec, opening []feed.Packet, write func(feed.Packet) error) {
	for i, packet := range opening {
		if i == len(opening)-1 { // the others are only decoded
			c.keepCaptions(video, packet)
		}
		if packet.PTS += c.shift; write(packet) != nil {
			return
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case packet := <-c.queue:
			c.keepCaptions(video, packet)
			if packet.PTS += c.shift; write(packet) != nil {
				return
			}
		}
	}
}

func (c *child) keepCaptions(video feed.Codec, picture feed.Packet) {
	if units := captionsOf(video, picture.Data); units != nil && picture.PTS+rounding >= c.from {
		for i := range c.captions {
			c.captions[i].add(caption{picture.PTS, units})
		}
	}
}

func (c *child) readOutput(read func() (feed.Packet, error), output int, video feed.Codec, emit func(int, feed.Packet)) {
	for {
		packet, err := read()
		if err != nil {
			return
		}
		packet.PTS, packet.DTS = packet.PTS-c.shift, packet.DTS-c.shift
		if int64(packet.PTS) >= c.until.Load() {
			c.finish(read)
			return
		}
		if c.after != nil {
			<-c.after.exited
		}
		if output == 0 {
			c.reached.Store(int64(packet.PTS))
			c.activeAt.Store(int64(mono.Now()))
			c.yielded.Store(true)
		}
		packet.Data = c.captions[output].insert(video, packet)
		emit(output, packet)
	}
}

// finish ends an output. It is read on, or the process could not write the others.
func (c *child) finish(read func() (feed.Packet, error)) {
	if int(c.finished.Add(1)) == len(c.captions) {
		c.kill()
	}
	for err := error(nil); err == nil; {
		_, err = read()
	}
}

// stop kills the process, and returns once it emits nothing more.
func (c *child) stop() {
	c.kill()
	<-c.exited
}

// tail is a writer that keeps the end of what it is given.
type tail struct{ text []byte }

func (t *tail) Write(p []byte) (int, error) {
	t.text = append(t.text, p...)
	t.text = slices.Delete(t.text, 0, max(len(t.text)-complaintBytes, 0))
	return len(p), nil
}
