package offer

import (
	"strconv"
	"strings"

	"spillway.example/spillway/internal/rtc/sdp"
)

// noteSmooth enters what a viewer says of its decoders' speed. It is only a preference, so a value that cannot be read is ignored.
func noteSmooth(formats []Format, session sdp.Attributes) {
	for value := range session.All(sdp.Smooth) {
		name, number, _ := strings.Cut(value, " ")
		pixels, err := strconv.ParseUint(number, 10, 32)
		for i := range formats {
			if err == nil && strings.EqualFold(name, formats[i].Codec.String()) {
				formats[i].Smooth = max(uint32(pixels), 1)
			}
		}
	}
}
