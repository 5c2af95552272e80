package outlier

import "testing"

// An edge does this ten times a second, with up to hundreds of others.
func TestComparingAnEdgeThatIsWellMakesNoGarbage(t *testing.T) {
	z := newZone(200, 1000)
	var surveyor Surveyor
	if allocations := testing.AllocsPerRun(10, func() {
		z.judges[0].Step(z.now, z.edges[0], Counts{Watching: 1000}, z.edges, surveyor.Survey(z.now, z.edges[0], z.edges))
	}); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
