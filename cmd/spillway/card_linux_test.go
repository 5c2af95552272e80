package main

import (
	"os"
	"strings"
	"testing"

	"github.com/safchain/ethtool"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/status"
)

func TestAnEdgesSeatsFollowItsNetworkCard(t *testing.T) {
	t.Parallel()
	if !testkit.OwnNetwork(t, "ip link add name card up type veth peer name far; ip link set far up; ip address add 10.9.0.1/24 dev card") {
		return
	}
	tool := testkit.Must(ethtool.NewEthtool())
	defer tool.Close()
	start := func(name string, offload, warned bool, flags ...string) (seats int) {
		t.Run(name, func(t *testing.T) {
			if err := tool.Change("card", map[string]bool{"tx-udp-segmentation": offload}); err != nil {
				t.Fatal(err)
			}
			node := background(t, append([]string{os.Args[0], "node", "--name", "n", "--shards", "2", "--announce", "10.9.0.1", "--secret-file", newSecretFile(t)}, flags...)...)
			defer func() { _ = node.Process.Kill() }()
			testkit.Eventually(t, patience, "the node is ready", func() bool { return ready("http://127.0.0.1:8081") })
			report := testkit.Must(status.Client{URL: "127.0.0.1:8081"}.Report(t.Context(), "n"))
			if seats = report.Seats; strings.Contains(strings.Join(report.Warnings, "\n"), "ethtool -K card") != warned {
				t.Errorf("its warnings are %q", report.Warnings)
			}
		})
		return seats
	}
	with, without := start("with offload", true, false), start("without", false, true)
	turnedOff, given := start("turned off", true, false, "--unsegmented"), start("given", false, false, "--seats", "5000")
	if without <= 0 || without > with*6/10 || turnedOff != without || given != 5000 {
		t.Errorf("seats: %d with offload, %d without, %d with --unsegmented, %d with --seats 5000", with, without, turnedOff, given)
	}
}
