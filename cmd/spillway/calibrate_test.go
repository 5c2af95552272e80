package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ops/status"
)

func newSecretFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "cluster.key")
	if err := os.WriteFile(path, []byte(secret.Generate()), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestCalibrateNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	for arguments, want := range map[string]string{
		"--hold 1s":            "--hold must be from",
		"--hold 100h":          "--hold must be from",
		"--receivers 0":        "--receivers must be from",
		"--ceiling-mbit=-5":    "--ceiling-mbit must be",
		"--media 5004":         "--media: ",
		"127.0.0.1:0":          "not the address of one machine",
		"127.0.0.1:99999":      "not the address of one machine",
		":5004":                "not the address of one machine",
		"--secret-file absent": "absent",
	} {
		output, err := run(t, []string{"SPILLWAY_SECRET=" + secret.Generate()}, strings.Fields("calibrate "+arguments)...)
		if err == nil || !strings.Contains(output, want) {
			t.Errorf("%s: %v, %s", arguments, err, output)
		}
	}
}

func TestCalibrateLeavesAnEdgeWithViewersAlone(t *testing.T) {
	t.Parallel()
	_, s := up(t, "--origins", "1", "--relays", "0", "--edges", "1")
	edge := s.Nodes[1]
	background(t, os.Args[0], "publish", edge.HTTP+"/whip/cup/game", "--token", s.PublishToken, "--layers", "200kbit", "--wait")
	background(t, os.Args[0], "watch", edge.HTTP+"/whep/cup/game", "--token", s.ViewToken, "--wait")
	testkit.Eventually(t, patience, "the edge has a viewer", func() bool {
		report, _ := status.Client{URL: edge.Admin}.Report(t.Context(), edge.Name)
		return report.Viewers > 0
	})
	media := edge.Argv[slices.Index(edge.Argv, "--media")+1]
	for arguments, want := range map[string]string{
		"--media " + media:                                   "in use, probably by a node",
		"--media 127.0.0.1:0 --admin " + edge.Admin:          "run `spillway drain edge-1` first",
		media + " --media 127.0.0.1:0 --admin " + edge.Admin: "run `spillway drain edge-1` first",
		"--media 127.0.0.1:0 --admin " + s.Nodes[0].Admin:    "run `spillway drain origin-1` first",
		"--media 127.0.0.1:0 --admin " + edge.HTTP:           "cannot tell whether",
	} {
		output, err := run(t, []string{"SPILLWAY_SECRET_FILE=" + s.SecretFile}, strings.Fields("calibrate "+arguments)...)
		if err == nil || !strings.Contains(output, want) {
			t.Errorf("%s: %v, %s", arguments, err, output)
		}
	}
}
