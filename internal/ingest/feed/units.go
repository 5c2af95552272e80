package feed

// UnitRole is the place that a unit of video has in its picture.
type UnitRole uint8

// The roles, from H.264 7.4.1.2.3, H.265 7.4.2.4.4 and H.262 6.2.2. MPEG-2's picture header counts as its first slice.
const (
	Trailer    UnitRole = iota // filler and the like, which belongs to what it follows
	Leader                     // a delimiter, a parameter set or SEI, which belongs to the next slice
	FirstSlice                 // it begins at the top of a frame or a field
	LaterSlice
)

// RoleBytes is how much of a unit RoleOf needs.
const RoleBytes = 3

// HasUnits reports whether a codec's video is units between start codes. In the others, each packet is a whole picture.
func HasUnits(codec Codec) bool { return codec == H264 || codec == HEVC || codec == MPEG2Video }

// RoleOf returns the role of the unit that begins with the given bytes.
func RoleOf(codec Codec, unit []byte) UnitRole {
	var head [RoleBytes]byte
	copy(head[:], unit)
	slice := func(firstByte byte) UnitRole {
		if firstByte&0x80 != 0 { // first_mb_in_slice is 0, or first_slice_segment_in_pic_flag is set
			return FirstSlice
		}
		return LaterSlice
	}
	switch avc, hevc, mpeg2 := head[0]&0x1f, head[0]>>1, head[0]; {
	case codec == H264 && (avc == 1 || avc == 2 || avc == 5):
		return slice(head[1])
	case codec == HEVC && hevc < 32:
		return slice(head[2])
	case codec == MPEG2Video && mpeg2 == 0:
		return FirstSlice
	case codec == MPEG2Video && mpeg2 <= 0xaf:
		return LaterSlice
	case codec == H264 && (avc >= 6 && avc <= 9 || avc >= 14 && avc <= 18),
		codec == HEVC && (hevc <= 35 || hevc == 39),
		codec == MPEG2Video && (mpeg2 == mpeg2SequenceHeader || mpeg2 == 0xb8):
		return Leader
	}
	return Trailer
}

// ContinuesPicture reports whether some video begins with a later slice.
func ContinuesPicture(codec Codec, video []byte) bool {
	for unit := range Units(video) {
		return RoleOf(codec, unit) == LaterSlice
	}
	return false
}
