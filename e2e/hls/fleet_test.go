//go:build e2e && linux

package hls

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// patience bounds every wait. No promise is timed by it.
const patience = time.Minute

var binary string

func TestMain(m *testing.M) {
	dir := testkit.Must(os.MkdirTemp("", "spillway-hls-"))
	defer os.RemoveAll(dir)
	binary = testkit.Must(launch.Build(context.Background(), dir))
	m.Run()
}

func startFleet(t *testing.T, config launch.Config, changes ...func(*launch.Fleet)) *launch.Fleet {
	config.Binary, config.Origins, config.Edges = binary, max(config.Origins, 1), max(config.Edges, 1)
	fleet := testkit.Must(launch.Plan(config))
	t.Cleanup(fleet.Close)
	for _, change := range changes {
		change(fleet)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := fleet.Start(ctx); err != nil {
		t.Fatal(err)
	}
	return fleet
}

// send publishes cup/game, and waits until every packager offers it.
func send(t *testing.T, fleet *launch.Fleet, coded func(stream string, height int, units [][]byte)) *senders.Sender {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	sender := testkit.Must(senders.Start(ctx,
		senders.Options{Doors: []string{fleet.Nodes[0].HTTP}, Broadcast: "cup", Token: fleet.PublishToken, Wait: true, Coded: coded},
		senders.Config{Stream: "game", Audio: 32 * link.Kbit, Layers: []senders.Layer{{Rate: 150 * link.Kbit, Height: 180}}}))
	t.Cleanup(sender.Close)
	for _, packager := range fleet.Role("packager") {
		testkit.Eventually(t, patience, packager.Name+" offers the stream", func() bool {
			status, _ := get(packager.HTTP + "/hls/cup/game/index.m3u8?token=" + fleet.ViewToken)
			return status == http.StatusOK
		})
	}
	return sender
}

// get returns the status zero if there is no answer.
func get(url string) (status int, body []byte) {
	response, err := (&http.Client{Timeout: patience}).Get(url)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response.StatusCode, body
}

// metric returns the sum of a metric's series at some nodes.
func metric(name string, nodes ...*launch.Node) (sum float64) {
	for _, node := range nodes {
		_, text := get(node.Admin + "/metrics")
		for _, match := range regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\S+)$`).FindAllSubmatch(text, -1) {
			sum += testkit.Must(strconv.ParseFloat(string(match[1]), 64))
		}
	}
	return sum
}

func kill(t *testing.T, node *launch.Node) {
	if err := node.Signal(os.Kill); err != nil {
		t.Fatal(err)
	}
	<-node.Exited()
}

// run returns a program's output, and fails if it complains.
func run(t *testing.T, program string, args ...string) []byte {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd, complaints := exec.CommandContext(ctx, program, args...), new(bytes.Buffer)
	cmd.Stderr = complaints
	output, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("%s: %v\n%s", cmd, err, complaints)
	}
	return output
}

func ffmpeg(t *testing.T, format string, args ...any) []byte {
	t.Helper()
	return run(t, "ffmpeg", strings.Fields("-nostdin -v error "+fmt.Sprintf(format, args...))...)
}
