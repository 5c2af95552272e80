package link

import (
	"bytes"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStreamComesWholeAndLate(t *testing.T) {
	const delay = 150 * time.Millisecond
	sent := make([]byte, 200*segmentSize)
	rand.Read(sent)
	for loss, want := range map[Share]time.Duration{0: delay, 0.5: 3*delay + leastTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var got bytes.Buffer
			began := time.Now()
			Settings{Delay: delay, Loss: loss}.Copy(&got, bytes.NewReader(sent))
			if took := time.Since(began); took != want || !bytes.Equal(got.Bytes(), sent) {
				t.Errorf("with %v lost, %d bytes came in %v, want all in %v", loss, got.Len(), took, want)
			}
		})
	}
}
