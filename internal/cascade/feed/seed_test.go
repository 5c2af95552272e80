package feed

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

func TestALongGroupIsKeptForColdChildrenIfTheyCannotAskForAnother(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		var log chunkLog
		log.restart(1)
		for n := range 25 * 60 {
			now := mono.Start.Add(time.Duration(n) * time.Second / 60)
			frame := &media.Frame{Key: n == 0, Deaf: deaf, Position: media.Position(n) * media.Second / 60, Payloads: [][]byte{make([]byte, 1000)}}
			log.add(now, &wire.Cut(1, log.end(), frame)[0])
			log.trim(now)
		}
		if kept := log.seed() == 1; kept != deaf {
			t.Errorf("the sender ignores requests: %v; its group of 25 s is kept: %v", deaf, kept)
		}
	}
}
