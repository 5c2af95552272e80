package field

import (
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/launch"
)

func TestHugeKeyframesArePacedOverAShortQueue(t *testing.T) {
	s := onShared(t)
	s.publish(`keyframes: {ratio: 300}, layers: [{rate: 1436kbit, height: 720}]`) // 300 kB and 1 kB
	narrow, front := s.behind("delay: 20ms, rate: 10Mbit, queue: 30ms")
	v := narrow.watch(0)
	first := v.awaitFirst()
	// The first groups are how the edge learns the link's rate.
	v.await("two groups", patience, func(p picture) bool { return p.Frame >= first.Frame+120 })
	learning := front.Counters().Down.Overflowed
	v.await("five more", patience, func(p picture) bool { return p.Frame >= first.Frame+420 })
	if overflowed := front.Counters().Down.Overflowed - learning; overflowed > 0 || v.skipped() > 0 {
		t.Errorf("%d packets overflowed the queue (%d before), and %d frames were skipped", overflowed, learning, v.skipped())
	}
	v.neverStood(freeze)
}

func TestSequenceNumbersWrap(t *testing.T) {
	s := onShared(t)
	// The first keyframe loses numbers 65,534 to 2, after the packet of parameter sets.
	sender := s.publish(`cut: ffmpeg, link: {drop: [4, 5, 6, 7, 8], drop_over: 1170, only: up},
		keyframes: {every: 1m, deaf: true}, layers: [{rate: 400kbit, first_sequence: 65530}]`)
	v := s.watch(0)
	v.awaitFresh(patience)
	if account := sender.Record(); account.LinkDrops != 5 || account.NACKed.Total() < 5 || v.awaitFirst().Frame != 0 {
		t.Errorf("%d packets were lost and %d asked for again", account.LinkDrops, account.NACKed.Total())
	}
}

func TestAJoinAfterThreeSequenceWraps(t *testing.T) {
	s := onShared(t)
	const packetSize = 200
	sender := s.publish(`packet_size: 200, keyframes: {ratio: 2}, layers: [{rate: 4Mbit, first_sequence: 65530}]`)
	s.await("three wraps", 3*patience, func() bool { return sender.Record().Uplink.Total() > (2<<16+6)*packetSize })
	v := s.watch(0)
	v.awaitFirst()
	if p := v.awaitFresh(longStall); p.Publication != 1 {
		t.Errorf("the sender is on publication %d", p.Publication)
	}
}

func TestLargePacketsReachAViewerWithASmallMTU(t *testing.T) {
	s := onShared(t)
	s.publish(`packet_size: 1450, cut: ffmpeg, audio: 64kbit, layers: [{rate: 1Mbit}]`)
	narrow, _ := s.behind("mtu: 1280, loss: 2%, delay: 10ms")
	v := narrow.watch(0)
	first := v.awaitFirst()
	v.await("three groups", patience, func(p picture) bool { return p.Frame >= first.Frame+180 })
	if stats := v.Stats(); stats.Repaired == 0 || stats.Lost > 0 || v.skipped() > 0 {
		t.Errorf("%d frames were skipped: %+v", v.skipped(), stats)
	}
}

func TestAViewerChangesNetwork(t *testing.T) {
	s := onShared(t)
	s.publish(`layers: [{rate: 200kbit}]`)
	roaming, front := s.behind("delay: 20ms")
	v := roaming.watch(0)
	v.awaitFirst()
	for range 3 {
		front.Rebind()
		time.Sleep(100 * time.Millisecond)
		v.awaitFresh(resume)
	}
}

// answerTap is an HTTP client's transport that shows each accepted offer's reply to a function, which may change the answer.
type answerTap func(header http.Header, answer string) string

func (tap answerTap) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || reply.StatusCode != http.StatusCreated {
		return reply, err
	}
	defer reply.Body.Close()
	answer, err := io.ReadAll(reply.Body)
	reply.Body = io.NopCloser(strings.NewReader(tap(reply.Header, string(answer))))
	return reply, err
}

func (tap answerTap) options() client.WatchOptions {
	return client.WatchOptions{HTTPClient: &http.Client{Transport: tap}}
}

func TestAViewerWithoutUDP(t *testing.T) {
	s := onShared(t)
	s.publish(`layers: [{rate: 200kbit}]`)
	blackHole, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	s.must(err)
	defer blackHole.Close()
	port := strconv.Itoa(blackHole.LocalAddr().(*net.UDPAddr).Port)
	v := s.watchWith("/game", answerTap(func(_ http.Header, answer string) string {
		return regexp.MustCompile(`(?i)( udp \d+) \S+ \d+ typ`).ReplaceAllString(answer, "$1 127.0.0.1 "+port+" typ")
	}).options())
	v.awaitFirst()
	v.awaitFresh(longStall)
	if !v.Stats().TCP {
		t.Error("the viewer is not on TCP")
	}
}

func TestTrickleThenDeleteFreesTheSeat(t *testing.T) {
	s := onOwn(t, launch.Config{Origins: 1, Edges: 1, Seats: 1})
	s.publish(`layers: [{rate: 60kbit}]`)
	replies := make(chan http.Header, 1)
	v := s.watchWith("/game", answerTap(func(header http.Header, answer string) string {
		replies <- header
		return answer
	}).options())
	header := <-replies
	session := s.door + header.Get("Location")
	fragment := "m=video 9 UDP/TLS/RTP/SAVPF 96\r\na=mid:0\r\na=candidate:1 1 udp 1 viewer.local 9 typ host\r\na=end-of-candidates\r\n"
	if code, _, body := s.request(http.MethodPatch, session, fragment, s.viewToken(),
		"Content-Type: application/trickle-ice-sdpfrag", "If-Match: "+header.Get("ETag")); code != http.StatusNoContent {
		t.Errorf("PATCH: %d %s", code, body)
	}
	v.awaitFresh(firstFrame)
	v.Close()
	// A viewer may not be refused while there is room, so the seat must be free at once.
	s.watch(0).awaitFirst()
}
