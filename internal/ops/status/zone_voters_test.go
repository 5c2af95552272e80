package status

import (
	"slices"
	"strings"
	"testing"
)

func TestTheLossOfAZoneIsNotSurvivedIfItLeavesNoMajorityOfVoters(t *testing.T) {
	for _, test := range []struct {
		zones, down string // of the three voters; the one that does not answer
		want        []string
	}{{"abc", "", nil}, {"aab", "", []string{"a"}}, {"abc", "c", []string{"a", "b"}}} {
		setup := &Setup{Voters: 3, VoterNames: []string{"0", "1", "2"}}
		nodes := []Node{{Name: "spare", Zone: "c", State: Ready, Roles: []string{"origin"}, Setup: setup}}
		for i, zone := range strings.Split(test.zones, "") {
			if nodes = append(nodes, Node{Name: setup.VoterNames[i], Zone: zone, State: Ready, Roles: []string{"origin"}, Setup: setup}); zone == test.down {
				nodes[i+1].State, nodes[i+1].Setup = Unreachable, nil
			}
		}
		var got []string
		for _, loss := range zoneLosses(nodes) {
			if strings.HasPrefix(loss.describe(), "not survived") {
				got = append(got, loss.Zone)
			}
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("with voters in %s and %q down, the losses of %v are not survived", test.zones, test.down, got)
		}
	}
}
