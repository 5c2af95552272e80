package fleet

import (
	"fmt"
	"math"
	"testing"
)

// viewOfDoors returns a fleet of doors in the zones "0", "1" and so on, with so many in each.
func viewOfDoors(sizes ...int) *View {
	var members []Member
	for zone, size := range sizes {
		for i := range size {
			members = append(members, Member{Name: fmt.Sprint(zone, "-", i), Roles: []Role{Door}, Zone: fmt.Sprint(zone), URL: "http://door"})
		}
	}
	return newView(members, nil)
}

func TestOtherZonesAreSampledByTheirDoorsUpToTheSamplesSize(t *testing.T) {
	const draws, n = 20_000, 4
	view, named, first := viewOfDoors(1, 5, 3, 40), map[string]float64{}, map[string]float64{}
	for range draws {
		near, far := view.SampleDoors(DoorKind{Crowd: true}, "1", n)
		distinct := map[string]bool{}
		for _, door := range append(near, far...) {
			distinct[door.Name] = true
			named[door.Name]++
		}
		if first[far[0].Zone]++; len(distinct) != 2*n {
			t.Fatalf("near %v, far %v", near, far)
		}
	}
	shares := map[string]float64{"0": 1.0 / 8, "1": 0, "2": 3.0 / 8, "3": 4.0 / 8}
	each := map[string]float64{"0": 0.5, "1": 0.8, "2": 0.5, "3": 0.05}
	for _, door := range view.Alive {
		if got := named[door.Name] / draws; math.Abs(got-each[door.Zone]) > 0.03 {
			t.Errorf("%s is in %.3f of the samples, want %.3f", door.Name, got, each[door.Zone])
		}
		if got := first[door.Zone] / draws; math.Abs(got-shares[door.Zone]) > 0.03 {
			t.Errorf("zone %s comes first in %.3f of the samples, want %.3f", door.Zone, got, shares[door.Zone])
		}
	}
}

// BenchmarkDoorsOfAnAnswer has a zone for each door, which is the dearest layout.
func BenchmarkDoorsOfAnAnswer(b *testing.B) {
	for _, doors := range []int{80, 360, 1000} {
		sizes := make([]int, doors)
		for i := range sizes {
			sizes[i] = 1
		}
		view := viewOfDoors(sizes...)
		b.Run(fmt.Sprint(doors), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				view.SampleDoors(DoorKind{Crowd: true}, "0", 10)
			}
		})
	}
}
