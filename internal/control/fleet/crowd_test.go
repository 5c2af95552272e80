package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestACrowdIsSentToTheTreeOnlyWhereNoOtherDoorsWillDo(t *testing.T) {
	// Each node is ROLE@ZONE, and has no door if a minus follows. The viewer is in zone a.
	for _, c := range []struct{ nodes, want string }{
		{"origin@o relay@r edge@a edge@b edge@c edge@d", "edge edge edge edge"},
		{"origin@b relay@b packager@p edge@a edge@b edge@c edge@c", "edge edge edge edge"},
		{"origin@a relay@a edge@b edge@b edge@c edge@c", "edge edge edge edge"},
		{"origin@b relay@a edge@a edge@b edge@c edge@c", "edge edge edge edge relay"},
		{"origin@o relay@r door@a door@b edge@a- edge@b-", "door door"},
		{"origin@o relay@r edge@a edge@b edge@c", "edge edge edge origin relay"},
		{"origin@o relay@a edge@a- edge@b edge@b edge@b edge@b", "edge edge edge edge relay"},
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
		var roles []string
		near, far := newView(members, nil).SampleDoors(DoorKind{Crowd: true}, "a", len(members))
		for _, door := range append(near, far...) {
			roles = append(roles, string(door.Roles[0]))
		}
		if slices.Sort(roles); strings.Join(roles, " ") != c.want {
			t.Errorf("among %s, it is told of %v", c.nodes, roles)
		}
	}
}
