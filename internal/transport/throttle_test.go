package transport

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/mono"
)

func TestAThrottleSpreadsABurstOverTime(t *testing.T) {
	const size = 1250 - wireOverhead // ten to a millisecond
	th, sent := throttle{share: share{bitrate: 100e6}}, 0
	for elapsed := time.Duration(0); elapsed <= 100*time.Millisecond; elapsed += nap {
		for th.open(mono.Start.Add(time.Hour + elapsed)) {
			th.charge(size)
			sent++
		}
		if want := int((elapsed+throttleBurst)/time.Millisecond)*10 + 1; sent != want {
			t.Fatalf("%d datagrams had left after %v, want %d", sent, elapsed, want)
		}
	}
}

func TestAShardThatWaitsForAThreadKeepsItsShareOfThePath(t *testing.T) {
	const size, passes, apart = 1250 - wireOverhead, 100, 10 * time.Millisecond // ten to a millisecond
	th, sent := throttle{share: share{bitrate: 100e6}}, 0
	for pass := range time.Duration(passes) {
		now := mono.Start.Add(time.Hour + pass*apart)
		for ; th.open(now); sent++ {
			th.charge(size)
		}
		th.publish(now, mono.Start)
	}
	if want := passes * 100; sent < want*99/100 || sent > want {
		t.Errorf("%d datagrams left, want about %d", sent, want)
	}
}
