package field

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/lab/synth"
)

// ear follows one video and one audio line on a clean link, and works out from
// their sender reports, as a player does, when each frame is meant to be presented.
type ear struct {
	*dial.Peer
	reader  synth.Reader
	reports map[uint32]*rtcp.SenderReport
	layer   uint8
	// The latest frames' presentation times less their capture times, in seconds.
	video, audio float64
	failure      error
}

const opusType = 111

// plainLines are the least that a viewer with sound can offer.
var plainLines = []dial.Line{
	{Formats: []dial.Format{{Name: "H264", PayloadType: 96, Parameters: "packetization-mode=1;profile-level-id=42e01f"}}},
	{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: opusType}}},
}

func (e *ear) Connected(mono.Time)           {}
func (e *ear) Failed(_ mono.Time, err error) { e.failure = err }

func (e *ear) RTCP(_ mono.Time, compound []byte) {
	packets, _ := rtcp.Unmarshal(compound)
	for _, packet := range packets {
		if report, ok := packet.(*rtcp.SenderReport); ok {
			e.reports[report.SSRC] = report
		}
	}
}

func (e *ear) RTP(_ mono.Time, header *rtp.Header, payload []byte) {
	if header.PayloadType == opusType {
		if truth, err := new(synth.Reader).Audio(payload); err == nil {
			e.audio = e.presented(header, 48_000) - float64(truth.Frame)*synth.AudioFrame.Seconds()
		}
		return
	}
	if e.reader.Add(payload); header.Marker {
		if truth, err := e.reader.Finish(); err == nil {
			e.video, e.layer = e.presented(header, 90_000)-float64(truth.Frame)/30, truth.Layer
		}
	}
}

func (e *ear) presented(header *rtp.Header, clockRate float64) float64 {
	report := e.reports[header.SSRC]
	if report == nil {
		return 0
	}
	return float64(report.NTPTime)/(1<<32) + float64(int32(header.Timestamp-report.RTPTime))/clockRate
}

func TestLipSyncWithSlowVideoACachedStartAndASwitch(t *testing.T) {
	s := onShared(t)
	s.publish(`audio: 32kbit, layers: [{rate: 60kbit, late: 200ms}, {rate: 120kbit, late: 200ms}]`)
	s.await("a live stream", patience, s.live)
	time.Sleep(time.Second)

	identity, err := transport.NewIdentity()
	s.must(err)
	local, signaller := dial.NewLocal(identity), dial.Signaller{Token: s.fleet.ViewToken}
	grant, err := signaller.Post(t.Context(), s.door+"/whep/"+s.broadcast+"/game?layer=0", local.Offer(plainLines))
	s.must(err)
	e := &ear{reports: map[uint32]*rtcp.SenderReport{}}
	loop := dial.NewLoop(func(now mono.Time) mono.Time { return e.Tick(now) })
	loop.Do(func(now mono.Time) { e.Peer = dial.NewPeer(now, local, grant.Answer, dial.Options{}, loop.Wire(e), e) })
	defer loop.Do(func(mono.Time) { e.Close() })

	for layer := range 2 {
		_, err := signaller.Choose(t.Context(), grant.Location, dial.Doors{}, dial.Choice{Layers: []int{layer}})
		s.must(err)
		var heard ear
		listen := func() bool {
			loop.Do(func(mono.Time) { heard = *e })
			s.must(heard.failure)
			return int(heard.layer) == layer && heard.video > 0 && heard.audio > 0
		}
		s.await("sound and picture", patience, listen)
		time.Sleep(2 * time.Second) // a cached start catches up
		listen()
		if offset := time.Duration((heard.video - heard.audio) * float64(time.Second)); offset.Abs() > 50*time.Millisecond {
			t.Errorf("on layer %d the picture is presented %v after its sound", layer, offset)
		}
	}
}
