package cmaf

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/abema/go-mp4"
)

// A track header's matrix says how its pictures are to be turned (ISO/IEC 14496-12, 6.2.2).

// turnMatrices has one for each number of right angles, clockwise, in 16.16 and 2.30 fixed point.
var turnMatrices = [...][9]int32{
	{1 << 16, 0, 0, 0, 1 << 16, 0, 0, 0, 1 << 30},
	{0, 1 << 16, 0, -1 << 16, 0, 0, 0, 0, 1 << 30},
	{-1 << 16, 0, 0, 0, -1 << 16, 0, 0, 0, 1 << 30},
	{0, -1 << 16, 0, 1 << 16, 0, 0, 0, 0, 1 << 30},
}

// Angles is how many values Init.Turns can have.
const Angles = uint8(len(turnMatrices))

// Turned returns the Init of the same video at another angle.
func (i *Init) Turned(turns uint8) *Init {
	turned, err := newInit(i.codec, turns)
	if err != nil { // it has no parameter sets
		return i
	}
	return turned
}

// Shown returns the picture's size once it has been turned.
func (i *Init) Shown() (width, height int) {
	if i.Turns%2 == 1 {
		return i.Height, i.Width
	}
	return i.Width, i.Height
}

// turnTag goes into the names of initialisation sections, so that a playlist shows the angle. The player reads it.
func turnTag(turns uint8) string {
	if turns == 0 {
		return ""
	}
	return fmt.Sprintf("turn%d-", turns)
}

// cutTurnTag returns the angle that follows a prefix in a name, and the rest of that.
func cutTurnTag(name, prefix string) (turns uint8, rest string) {
	for turns = Angles - 1; turns > 0; turns-- {
		if rest, found := strings.CutPrefix(name, prefix+turnTag(turns)); found {
			return turns, rest
		}
	}
	return 0, strings.TrimPrefix(name, prefix)
}

// matricesIn returns the bytes of each track's matrix in a file's start. The library writes none but the identity.
func matricesIn(header []byte) (matrices [][]byte) {
	const matrixBytes, sizeBytes = 36, 8 // the last fields of a tkhd
	boxes, _ := mp4.ExtractBox(bytes.NewReader(header), nil, mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak(), mp4.BoxTypeTkhd()})
	for _, box := range boxes {
		if end := box.Offset + box.Size; box.Size >= matrixBytes+sizeBytes && end <= uint64(len(header)) {
			matrices = append(matrices, header[end-sizeBytes-matrixBytes:end-sizeBytes])
		}
	}
	return matrices
}

func matrixOf(turns uint8) []byte {
	matrix, _ := binary.Append(nil, binary.BigEndian, turnMatrices[turns]) // its size is fixed
	return matrix
}

// turnsIn returns the angle of a file's first track.
func turnsIn(header []byte) uint8 {
	if matrices := matricesIn(header); len(matrices) > 0 {
		for turns := range Angles {
			if bytes.Equal(matrices[0], matrixOf(turns)) {
				return turns
			}
		}
	}
	return 0
}
