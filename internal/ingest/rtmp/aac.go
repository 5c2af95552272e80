package rtmp

import "spillway.example/spillway/internal/ingest/feed"

// programConfig returns the channel layout that an AudioSpecificConfig of AAC-LC spells out, as an element to go before each frame.
// It returns nil if the layout has a number, which is all that an ADTS header can hold.
func programConfig(config []byte) []byte {
	// The head has 5 bits of object type, 4 of sample rate, 4 of layout and 3 flags.
	const lowComplexity, explicitRate, headBits = 2, 15, 16
	if len(config) < headBits/8 || config[0]>>3 != lowComplexity || config[0]&7<<1|config[1]>>7 == explicitRate || config[1]&0x7f != 0 {
		return nil
	}
	return feed.AACLayout(config, headBits)
}
