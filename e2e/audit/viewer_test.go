//go:build audit

package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
)

const (
	silenceLimit = 600 * time.Millisecond  // before a viewer asks elsewhere
	answerLimit  = 1500 * time.Millisecond // before it tries another door
)

// viewerSpec describes a viewer.
type viewerSpec struct {
	stack
	senders    []*sender
	layers     []int
	edge       string
	token      string // in place of the fleet's
	patient    bool   // waits as long as Retry-After says
	sound      bool   // of the first stream
	ticket     bool   // shows it when moving
	asksAtOnce bool   // sends a PLI on its first packet, as many clients do
	storms     bool   // joins in storms, and so is no witness for NACKs
}

// attempt is one POST.
type attempt struct {
	span
	reply
}

// migration is a change of the edge from which a session's media comes.
type migration struct {
	at       time.Duration
	from, to string
}

// session is one admitted PeerConnection.
type session struct {
	peer            *webrtc.PeerConnection
	edge            string         // that sends its media
	edges           map[int]string // by port
	migrations      []migration
	location        string
	ticket          string
	stagger         time.Duration
	doors           []string
	asked, left     time.Duration // asked is the first request that led to it
	admitted, heard time.Duration
	lines           []*downTrack
}

// viewer watches, moves by itself when its edge falls silent, and records all that it gets.
type viewer struct {
	viewerSpec
	fleet *fleet
	leave context.CancelFunc
	done  chan struct{}

	goodbyes sync.WaitGroup

	mu       sync.Mutex
	stay     span
	attempts []attempt
	sessions []*session
	cursors  []string
}

func (f *fleet) watch(w viewerSpec) *viewer {
	ctx, cancel := context.WithCancel(f.t.Context())
	v := &viewer{viewerSpec: w, fleet: f, leave: cancel, done: make(chan struct{}), cursors: make([]string, len(w.senders))}
	go v.run(ctx)
	return v
}

func (v *viewer) locked(do func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	do()
}

func (v *viewer) String() string {
	return fmt.Sprintf("%+v %s ticket=%v pli=%v storms=%v", v.stack, v.path(), v.ticket, v.asksAtOnce, v.storms)
}

func (v *viewer) run(ctx context.Context) {
	defer close(v.done)
	var current *session
	for ; ctx.Err() == nil; time.Sleep(25 * time.Millisecond) {
		if current == nil || v.silent(current) {
			current = v.open(ctx, current)
		}
	}
	v.locked(func() { v.stay.to = now() })
	if current != nil {
		v.close(current)
	}
}

func (v *viewer) silent(s *session) (silent bool) {
	v.locked(func() { silent = now()-s.heard > s.patience() })
	return silent || ended(s.peer)
}

// patience is how long the manual has a client bear silence. Like our own clients, it adds the stagger only once it has played.
func (s *session) patience() time.Duration {
	if len(s.lines[0].frames) == 0 {
		return silenceLimit
	}
	return silenceLimit + s.stagger
}

func (v *viewer) close(s *session) {
	v.locked(func() { s.left = now() })
	v.goodbyes.Go(func() {
		call(answerLimit, http.MethodDelete, s.location, v.fleet.ViewToken, "", "")
		_ = s.peer.Close()
	})
}

func (v *viewer) path() string {
	var streams, layers []string
	for i, s := range v.senders {
		streams, layers = append(streams, s.stream), append(layers, strconv.Itoa(v.layers[i]))
	}
	if len(streams) == 1 {
		return "/whep/cup/" + streams[0] + "?layer=" + layers[0]
	}
	return "/whep/cup?streams=" + strings.Join(streams, ",") + "&layer=" + strings.Join(layers, ",")
}

var alternate = regexp.MustCompile(`<([^>]+)>; *rel="alternate"`)

// open asks until it is admitted, or until the old session comes back to life.
func (v *viewer) open(ctx context.Context, old *session) *session {
	audios := 0
	if v.sound {
		audios = 1
	}
	s := new(session)
	s.peer = v.newReceiver(len(v.senders), audios, func(port int) { v.locked(func() { s.follow(port) }) })
	offer := offerOf(s.peer)
	s.asked = now()
	for try := rand.IntN(100); ctx.Err() == nil; try++ {
		target := v.target(old, try)
		a := attempt{span: span{from: now()}}
		a.reply = call(answerLimit, http.MethodPost, target, cmp.Or(v.token, v.fleet.ViewToken), sdpType, offer)
		a.to = now()
		v.locked(func() { v.attempts = append(v.attempts, a) })
		admitted := a.status == http.StatusCreated
		if admitted {
			s.learn(target, a.header)
			s.learnPorts(a.body)
		}
		if old != nil && !v.silent(old) {
			break
		}
		if admitted {
			if old != nil {
				v.close(old)
			}
			v.start(s, a.reply)
			return s
		}
		wait := time.Duration(50+rand.IntN(150)) * time.Millisecond
		if seconds, _ := strconv.Atoi(a.header.Get("Retry-After")); v.patient {
			wait += time.Duration(seconds) * time.Second
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	if s.location != "" {
		v.close(s)
	} else {
		_ = s.peer.Close()
	}
	return old
}

func (v *viewer) target(old *session, try int) (target string) {
	doors, query := v.fleet.doors(), "&edge="+v.edge
	if old != nil {
		v.locked(func() { query = "&after=" + strings.Join(v.cursors, ",") })
		if v.ticket {
			doors, query = old.doors, query+"&ticket="+url.QueryEscape(old.ticket)
		}
	}
	return doors[try%len(doors)] + v.path() + query
}

func (s *session) learn(target string, header http.Header) {
	door := must(url.Parse(target))
	s.location = must(door.Parse(header.Get("Location"))).String()
	s.edge, s.ticket = header.Get("Spillway-Edge"), header.Get("Spillway-Ticket")
	stagger, _ := strconv.Atoi(header.Get("Spillway-Stagger"))
	s.stagger = time.Duration(stagger) * time.Millisecond
	for _, link := range alternate.FindAllStringSubmatch(strings.Join(header.Values("Link"), ","), -1) {
		s.doors = append(s.doors, "http://"+must(url.Parse(link[1])).Host)
	}
	s.doors = append(s.doors, "http://"+door.Host)
}

var candidate = regexp.MustCompile(`a=candidate:(\d+) 1 udp \d+ \S+ (\d+) `)

// learnPorts notes the edge behind each of an answer's ports. The session's URL names the edges, and each has 100 foundations.
func (s *session) learnPorts(answer string) {
	edges := strings.Split(path.Base(path.Dir(s.location)), "+")
	s.edges = map[int]string{}
	for _, match := range candidate.FindAllStringSubmatch(answer, -1) {
		s.edges[must(strconv.Atoi(match[2]))] = edges[(must(strconv.Atoi(match[1]))-1)/100]
	}
}

func (s *session) migratedIn(during span) bool {
	return slices.ContainsFunc(s.migrations, func(m migration) bool { return during.from <= m.at && m.at <= during.to })
}

// follow notes the port from which media now comes.
func (s *session) follow(port int) {
	if edge := s.edges[port]; edge != s.edge && s.left == 0 {
		s.migrations, s.edge = append(s.migrations, migration{now(), s.edge, edge}), edge
	}
}

func (v *viewer) start(s *session, answer reply) {
	var receivers []*webrtc.RTPReceiver
	for _, transceiver := range s.peer.GetTransceivers() {
		receivers, s.lines = append(receivers, transceiver.Receiver()), append(s.lines, &downTrack{})
	}
	s.admitted, s.heard = now(), now()+silenceLimit // the handshake comes first
	v.locked(func() { v.sessions = append(v.sessions, s) })
	s.peer.OnTrack(func(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
		if v.asksAtOnce && track.Kind() == webrtc.RTPCodecTypeVideo {
			_ = s.peer.WriteRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: uint32(track.SSRC())}})
		}
		v.read(s, slices.Index(receivers, receiver), track)
	})
	if err := accept(s.peer, answer); err != nil {
		v.fleet.t.Error("Pion refuses the answer:", err)
	}
	for _, receiver := range receivers {
		go func() {
			for _, _, err := receiver.ReadRTCP(); err == nil; _, _, err = receiver.ReadRTCP() {
				v.locked(func() { s.heard = now() })
			}
		}()
	}
}

func (v *viewer) read(s *session, index int, track *webrtc.TrackRemote) {
	for {
		p, attributes, err := track.ReadRTP()
		if err != nil {
			return
		}
		v.locked(func() {
			if s.left != 0 {
				return
			}
			s.heard = now()
			l := s.lines[index]
			if l.add(track.Codec().MimeType, p, attributes.Get(webrtc.AttributeRtxSsrc) != nil) && index < len(v.cursors) {
				v.cursors[index] = strconv.FormatUint(uint64(p.Timestamp), 10)
			}
		})
	}
}

// storm asks for a keyframe, and for the last 17 packets, on every video line.
func (v *viewer) storm() {
	var feedback []rtcp.Packet
	var peer *webrtc.PeerConnection
	v.locked(func() {
		if len(v.sessions) == 0 {
			return
		}
		s := v.sessions[len(v.sessions)-1]
		peer = s.peer
		for _, l := range s.lines[:len(v.senders)] {
			if len(l.frames) > 0 {
				feedback = append(feedback, &rtcp.PictureLossIndication{MediaSSRC: l.ssrc},
					&rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: l.ssrc, SequenceNumber: uint8(l.newest)}}},
					&rtcp.TransportLayerNack{MediaSSRC: l.ssrc, Nacks: []rtcp.NackPair{{PacketID: l.newest - 16, LostPackets: 0xffff}}})
			}
		}
	})
	if len(feedback) > 0 {
		_ = peer.WriteRTCP(feedback)
	}
}
