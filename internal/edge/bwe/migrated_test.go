package bwe

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
)

func TestFeedbackOnAnotherEdgesPacketsDoesNotHoldTheLayersDown(t *testing.T) {
	const onePacketReceived = "\x8f\xcd\x00\x05" + "ssrcssrc" + "\x00\x07\x00\x01" + "\x00\x00\x00\x09" + "\x20\x01\x04\x00"
	if _, ok := parseFeedback([]byte(onePacketReceived)); !ok {
		t.Fatal("the report is malformed")
	}
	l := NewLink(mono.Start, 1, true)
	l.TransportFeedback(mono.Start, []byte(onePacketReceived))
	l.Sent(mono.Start, 9000, 1, 500)
	if l.Budget(mono.Start.Add(2*patience)) == 0 {
		t.Error("the viewer is still kept on the lowest layers")
	}
}
