package rpc

import (
	"context"
	"slices"
	"strings"
	"testing"
)

func TestAReplyHoldsTheReportOfTenThousandSenders(t *testing.T) {
	const report Method[int, []string] = "report"
	nodes := addresses{}
	caller := nodes.start(t, "a", ours)
	report.Handle(nodes.start(t, "b", ours), func(_ context.Context, senders int) ([]string, error) {
		return slices.Repeat([]string{strings.Repeat("w", 2000)}, senders), nil
	})
	if got, err := report.Call(t.Context(), caller, "b", 10_000); err != nil || len(got) != 10_000 {
		t.Errorf("%d senders arrived: %v", len(got), err)
	}
}
