//go:build e2e

package upgrade

import (
	"context"
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
)

// Each stage begins with a kill of every node, so its revocations come from the disks.
func TestRevocationsOutlastAnUpgradeFromThePreviousReleaseAndARollBack(t *testing.T) {
	t.Parallel()
	fleet := testkit.Must(launch.Plan(launch.Config{Binary: was, Origins: 3, Edges: 2, StateDir: t.TempDir()}))
	defer fleet.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	revoked := 0
	for stage, programs := range [][]string{{was, was, was, was, was}, {is, was, was, is, was}, {is, is, is, is, is}, {was, is, is, was, is}, {was, was, was, was, was}} {
		for i, node := range fleet.Nodes {
			node.Kill()
			node.Argv[0] = programs[i]
		}
		testkit.Must(0, fleet.Start(ctx))
		for _, node := range fleet.Nodes {
			operator := status.Client{URL: node.Admin}
			if all, err := operator.Revocations(ctx); err != nil || len(all.Revoked) != revoked {
				t.Fatalf("at stage %d, %s lists %d of %d holders: %v", stage, node.Name, len(all.Revoked), revoked, err)
			}
			revoked++
			testkit.Must(operator.Revoke(ctx, status.RevocationRequest{Holders: []string{fmt.Sprint("buyer-", revoked)}}))
		}
	}
}
