package budget

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/edge/lease"
)

func TestTheLongTermOutlastsLateCallsAtEveryDistance(t *testing.T) {
	const late = 400 * time.Millisecond
	for distance := time.Duration(0); distance <= FarRoundTrip; distance += 10 * time.Millisecond {
		extension, allowance := Extension(distance)
		margin := lease.Margin(distance)
		term, owner, backup := lease.Term+extension+margin, OwnerPatience+allowance+OwnerMargin(margin), BackupPatience+allowance+margin
		if twoCalls := 2 * (distance + late); distance <= MaxRoundTrip && (twoCalls >= owner || twoCalls >= term) || term < lease.LongTerm || owner >= backup {
			t.Errorf("at %v the term is %v, the owner claims after %v and the backup after %v", distance, term, owner, backup)
		}
	}
}
