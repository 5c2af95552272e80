package senders

import (
	"errors"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/lab/synth"
)

func readAV1(payloads [][]byte) (synth.Truth, error) {
	var reader synth.Reader
	for _, payload := range payloads {
		reader.AddAV1(payload)
	}
	return reader.Finish()
}

func TestAnOriginFindsInSyntheticAV1WhatItsTruthSays(t *testing.T) {
	for _, cut := range []string{"chromium", "ffmpeg"} {
		e := encodersOf(t, parse(t, "layers: [{rate: 2Mbit, height: 360}], av1: 0.5, disposable: 0.3, middle: 0.25, cut: "+cut))[1]
		var recutter av1.Recutter
		var held synth.Held
		bytes, middles := 0, 0
		for range 300 {
			payloads, sent := e.encode(1, time.UnixMicro(1))
			frame := testkit.Must(recutter.Recut(payloads))
			got := testkit.Must(readAV1(frame.Payloads))
			if got != sent || !got.AV1 || !held.Decodes(got) || slices.ContainsFunc(payloads, func(p []byte) bool { return len(p) > e.cutter.limit }) {
				t.Fatalf("%+v is read as %+v", sent, got)
			}
			if frame.Key != sent.Key || frame.Disposable != sent.Disposable || frame.Middle && !sent.Middle || (frame.Reach != 0) != sent.AboveMiddle || frame.Key && frame.Height != 360 {
				t.Fatalf("%+v is marked as %+v", sent, frame)
			}
			if held.Take(got); frame.Middle {
				middles++
			}
			bytes += got.Length
		}
		if kbit := bytes * 8 / 10_000; kbit < 950 || kbit > 1050 || middles < 70 {
			t.Errorf("it has %d kbit/s, and %d frames of the middle level", kbit, middles)
		}
	}
}

func TestTheJudgeFindsAnyDamageToAV1(t *testing.T) {
	payloads, truth := encodersOf(t, parse(t, "layers: [{rate: 300kbit}], codec: av1"))[0].encode(1, time.Now())
	flipped := slices.Clone(payloads[2])
	flipped[100]++
	sequence := append([]byte{0x18}, synth.AV1Sequence(180)...)
	for name, damaged := range map[string][][]byte{
		"a lost payload":     slices.Delete(slices.Clone(payloads), 2, 3),
		"a lost end":         payloads[:len(payloads)-1],
		"a changed byte":     slices.Replace(slices.Clone(payloads), 2, 3, flipped),
		"two swapped":        slices.Replace(slices.Clone(payloads), 2, 4, payloads[3], payloads[2]),
		"an end in a middle": append([][]byte{sequence}, payloads...),
	} {
		if _, err := readAV1(damaged); !errors.Is(err, synth.ErrDamaged) {
			t.Errorf("%s gives %v", name, err)
		}
	}
	var held synth.Held
	held.Take(truth)
	if held.Decodes(synth.Truth{Frame: truth.Frame + 1, Reference: truth.Frame, Publication: 1}) {
		t.Error("a frame of H.264 may refer to one of AV1")
	}
}
