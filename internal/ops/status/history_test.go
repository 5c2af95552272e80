package status

import (
	"strings"
	"testing"

	"spillway.example/spillway/internal/ops/audience"
)

func TestAHistorySaysWhatALostEdgeTookWithIt(t *testing.T) {
	migrated := audience.Story{Edges: []string{"edge-2"}, Stay: audience.Stay{
		Session: audience.Session{ID: "90a2", Migrations: 1},
		Events:  []audience.Event{{Kind: audience.PlayerFroze, Seconds: 1.1}},
	}}
	for want, history := range map[string]History{
		"missing if their edge has crashed": {},
		"may have missed some":              {Sessions: []audience.Story{migrated}},
	} {
		var out strings.Builder
		if err := history.WriteTable(&out); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("it lacks %q (%v):\n%s", want, err, out.String())
		}
	}
}
