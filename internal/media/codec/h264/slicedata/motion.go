package slicedata

// usage has a bit for each reference list that a partition is predicted from. One with neither is predicted directly, and codes no motion.
type usage uint8

const (
	list0 usage = 1 << iota
	list1
	both = list0 | list1
)

// layout is how a macroblock, or a quarter of one, is parted.
type layout struct {
	width, height int      // of a partition, in halves of what is parted
	lists         [2]usage // of a macroblock's two partitions. A quarter's all use the first
}

// macroblockLayouts is tables 7-13 and 7-14.
var macroblockLayouts = [...]layout{
	{2, 2, [2]usage{list0}}, {2, 1, [2]usage{list0, list0}}, {1, 2, [2]usage{list0, list0}}, {width: 1, height: 1}, {width: 1, height: 1},
	typeDirect: {width: 2, height: 2},
	{2, 2, [2]usage{list0}}, {2, 2, [2]usage{list1}}, {2, 2, [2]usage{both}},
	{2, 1, [2]usage{list0, list0}}, {1, 2, [2]usage{list0, list0}}, {2, 1, [2]usage{list1, list1}}, {1, 2, [2]usage{list1, list1}},
	{2, 1, [2]usage{list0, list1}}, {1, 2, [2]usage{list0, list1}}, {2, 1, [2]usage{list1, list0}}, {1, 2, [2]usage{list1, list0}},
	{2, 1, [2]usage{list0, both}}, {1, 2, [2]usage{list0, both}}, {2, 1, [2]usage{list1, both}}, {1, 2, [2]usage{list1, both}},
	{2, 1, [2]usage{both, list0}}, {1, 2, [2]usage{both, list0}}, {2, 1, [2]usage{both, list1}}, {1, 2, [2]usage{both, list1}},
	{2, 1, [2]usage{both, both}}, {1, 2, [2]usage{both, both}},
	typeB8x8: {width: 1, height: 1},
}

// quarterLayouts is tables 7-17 and 7-18, by the slice's type.
var quarterLayouts = [...][]layout{
	sliceP: {{2, 2, [2]usage{list0}}, {2, 1, [2]usage{list0}}, {1, 2, [2]usage{list0}}, {1, 1, [2]usage{list0}}},
	sliceB: {
		{width: 2, height: 2}, {2, 2, [2]usage{list0}}, {2, 2, [2]usage{list1}}, {2, 2, [2]usage{both}},
		{2, 1, [2]usage{list0}}, {1, 2, [2]usage{list0}}, {2, 1, [2]usage{list1}}, {1, 2, [2]usage{list1}},
		{2, 1, [2]usage{both}}, {1, 2, [2]usage{both}}, {1, 1, [2]usage{list0}}, {1, 1, [2]usage{list1}}, {1, 1, [2]usage{both}},
	},
}

func (h *header) quarterTypes() []layout { return quarterLayouts[h.kind] }

// partition is a part of a macroblock that has one reference in each of its lists. It is measured in blocks of 4 by 4.
type partition struct {
	x, y, width, height       int
	vectorWidth, vectorHeight int // of what shares a motion vector
	lists                     usage
}

// readMotion follows sections 7.3.5.1 and 7.3.5.2. It reports whether no vector is for less than a quarter.
func (p *Parser) readMotion(kind int) (large bool) {
	var room [4]partition
	parts, whole := room[:0], &macroblockLayouts[kind]
	width, height := 2*whole.width, 2*whole.height
	large = true
	for y := 0; y < 4; y += height {
		for x := 0; x < 4; x += width {
			vectorWidth, vectorHeight, lists := width, height, whole.lists[len(parts)%2]
			if width == 2 && height == 2 {
				quarter := &p.quarterTypes()[p.code.quarterType()]
				vectorWidth, vectorHeight, lists = quarter.width, quarter.height, quarter.lists[0]
			}
			large = large && min(vectorWidth, vectorHeight) > 1 && (lists != 0 || p.DirectInference)
			parts = append(parts, partition{x, y, width, height, vectorWidth, vectorHeight, lists})
		}
	}
	for list := range p.lists() {
		choices := p.references[list] << one(p.this.field) // each frame has two fields
		for i := range parts {
			if choices > 1 && kind != type8x8Ref0 && parts[i].lists>>list&1 != 0 {
				p.readReference(list, choices, &parts[i])
			}
		}
	}
	for list := range p.lists() {
		for i := range parts {
			if parts[i].lists>>list&1 != 0 {
				p.readVectors(list, &parts[i])
			}
		}
	}
	return large
}

func (p *Parser) readReference(list, choices int, part *partition) {
	reference := uint8(p.within(p.code.reference(list, part.x, part.y, choices), choices-1))
	for y := part.y; y < part.y+part.height; y += 2 {
		for x := part.x; x < part.x+part.width; x += 2 {
			p.this.references[list][y/2][x/2] = reference
		}
	}
}

func (p *Parser) readVectors(list int, part *partition) {
	motion := &p.this.motion[list]
	for y := part.y; y < part.y+part.height; y += part.vectorHeight {
		for x := part.x; x < part.x+part.width; x += part.vectorWidth {
			size := p.code.motion(list, x, y)
			// Only the right and bottom edges are anyone's neighbours.
			for row := y; row < y+part.vectorHeight; row++ {
				motion[row][x+part.vectorWidth-1] = size
			}
			for column := x; column < x+part.vectorWidth; column++ {
				motion[y+part.vectorHeight-1][column] = size
			}
		}
	}
}
