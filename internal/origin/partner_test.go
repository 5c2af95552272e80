package origin

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/transport"
)

// A standby is starting from its primary's death until its next keyframe, which is when that primary looks for an origin.
func TestAStandbyThatIsAboutToTakeOverCanCarryItsStream(t *testing.T) {
	if taking := (&SenderStats{State: signal.Starting, Layers: []TrackStats{{Keyframes: 3}}}); !taking.carries() {
		t.Error("its primary would be let onto its origin")
	}
	if blind := (&SenderStats{State: signal.Starting, Layers: []TrackStats{{}}}); blind.carries() {
		t.Error("one that has had no keyframe would keep its primary off")
	}
}

func TestAStandbyThatIsSlowToTakeOverKeepsNoSenderOff(t *testing.T) {
	for name, stats := range map[string]*SenderStats{
		"has waited long for a keyframe": {placedFor: takeoverGrace},
		"is known to have long groups":   {Warnings: []Warning{{Problem: IgnoresRequests}}},
	} {
		if stats.State, stats.Layers = signal.Starting, []TrackStats{{Keyframes: 1}}; stats.carries() {
			t.Errorf("one that %s leaves the stream dark", name)
		}
	}
}

// A feed that stalls silences both of a gateway's sessions. Neither moves once they share an origin.
func TestANamedPartnerKeepsASenderOffEvenWhileItIsSilent(t *testing.T) {
	silent := &sender{label: "first", offeredAt: mono.Now().Add(-2 * partnerGrace)}
	o := &Origin{sessions: map[*sender]*transport.Session{silent: nil}}
	if !o.hasPartner(signal.PublishRequest{ApartFrom: "first"}) {
		t.Error("the second session would be let onto the first one's origin")
	}
	if o.hasPartner(signal.PublishRequest{ApartFrom: "second"}) {
		t.Error("the first could not replace its own last session")
	}
}
