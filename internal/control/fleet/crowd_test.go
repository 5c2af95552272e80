package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestACrowdIsSentToTheTreeOnlyWhereNoOtherDoorsWillDo(t *testing.T) {
	// Each node is ROLE@ZONE, and has no door if a minus follows.
	for _, c := range []struct{ nodes, want string }{
		{"origin@o relay@r edge@a edge@b edge@c edge@d", "edge edge edge edge"},
		{"origin@a relay@b packager@p edge@a edge@b edge@c edge@c", "edge edge edge edge"},
		{"origin@o relay@r door@a door@b edge@a- edge@b-", "door door"},
		{"origin@o relay@r edge@a edge@b edge@c", "edge edge edge origin relay"},
		{"origin@o relay@b edge@b- edge@a edge@a edge@a edge@a", "edge edge edge edge relay"},
	} {
		var members []Member
		for i, node := range strings.Fields(c.nodes) {
			role, zone, _ := strings.Cut(strings.TrimSuffix(node, "-"), "@")
			member := Member{Name: fmt.Sprint(role, i), Roles: []Role{Role(role)}, Zone: zone}
			if !strings.HasSuffix(node, "-") {
				member.URL = "http://" + member.Name
			}
			members = append(members, member)
		}
		view := newView(members, nil)
		for _, from := range members {
			var roles []string
			near, far := view.SampleDoors(DoorKind{Crowd: true}, from.Zone, len(members))
			for _, door := range append(near, far...) {
				roles = append(roles, string(door.Roles[0]))
			}
			if slices.Sort(roles); strings.Join(roles, " ") != c.want {
				t.Errorf("among %s, a viewer at %s is told of %v", c.nodes, from.Name, roles)
			}
		}
	}
}
