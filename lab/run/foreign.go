package run

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// Foreign is any WHIP and WHEP server that is running on this machine. Its tags are for the kong flag parser.
type Foreign struct {
	WHIP string `name:"whip" and:"foreign" placeholder:"URL" help:"Its WHIP endpoint, in which {stream} is filled in."`
	WHEP string `name:"whep" and:"foreign" placeholder:"URL" help:"Its WHEP endpoint, likewise."`
	PID  int    `name:"pid" and:"foreign" help:"Its process, whose CPU time and memory are read from the operating system."`
}

// Check reports an endpoint that is no URL, or a process that cannot be metered.
func (f Foreign) Check() error {
	for _, endpoint := range []string{f.WHIP, f.WHEP} {
		if err := (Server{URL: endpoint}).Validate(); err != nil {
			return err
		}
	}
	if _, _, err := usage(f.PID); err != nil {
		return fmt.Errorf("process %d cannot be metered: %w", f.PID, err)
	}
	return nil
}

// Against plays a scenario's senders and viewers on a foreign server, which the record takes
// for one nameless edge. The lab keeps off the server's cores, if that leaves it any.
func Against(ctx context.Context, s *scenario.Scenario, server Foreign, progress io.Writer) (*record.Record, error) {
	defer keepOff(server.PID)()
	p := &play{scenario: s, start: time.Now().Add(lead), whole: true, progress: progress}
	if err := p.open(ctx, Server{URL: server.WHIP}, Server{URL: server.WHEP}, Shard{Count: 1}); err != nil {
		return nil, err
	}

	meter := gauge{account: record.Node{Role: string(scenario.Edge)}}
	var metering sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	metering.Go(func() { eachSecond(ctx, p.start, func(now record.Millis) { meter.read(now, server.PID) }) })
	r, err := p.run(ctx)
	cancel()
	metering.Wait()
	if err != nil {
		return nil, err
	}
	r.Nodes = []record.Node{meter.account}
	return r, nil
}
