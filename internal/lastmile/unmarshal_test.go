package lastmile

import (
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/repair"
)

// BenchmarkReading visits every arrival in a report of 59 ms: of a thin stream, and of the mix.
func BenchmarkReading(b *testing.B) {
	for _, packets := range []int{3, 48} {
		var received []repair.Seq
		for i := range packets {
			received = append(received, repair.Seq(i+1))
		}
		report := reportOf(b, 1, received...)
		var sum time.Duration
		b.Run(fmt.Sprint("in-place/", packets), func(b *testing.B) {
			for b.Loop() {
				f, _ := parseFeedback(report)
				f.each(0, func(_ int, _ bool, arrival time.Duration) { sum += arrival })
			}
		})
		b.Run(fmt.Sprint("unmarshal/", packets), func(b *testing.B) {
			for b.Loop() {
				compound, _ := rtcp.Unmarshal(report)
				for _, delta := range compound[0].(*rtcp.TransportLayerCC).RecvDeltas {
					sum += time.Duration(delta.Delta)
				}
			}
		})
	}
}
