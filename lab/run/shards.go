package run

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/lab/record"
)

// playShard plays one shard of a whole run's audience in a process of its own.
func (l Local) playShard(ctx context.Context, server Server, start time.Time, shard Shard) (*record.Record, error) {
	path := filepath.Join(l.Logs, fmt.Sprintf("audience-%d.json.gz", shard.Index))
	defer os.Remove(path)
	command := exec.CommandContext(ctx, l.AudienceCommand[0], slices.Concat(l.AudienceCommand[1:], []string{
		"--door=" + strings.Join(server.Doors, ","), "--broadcast=" + server.Broadcast, "--start=" + start.Format(time.RFC3339Nano),
		fmt.Sprint("--shard=", shard.Index), fmt.Sprint("--shards=", shard.Count), "--whole", "--record=" + path,
	})...)
	command.Env = append(os.Environ(), "SPILLWAY_TOKEN="+server.Token)
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("shard %d of the audience: %w: %s", shard.Index, err, output)
	}
	return record.Load(path)
}
