package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
)

const (
	// maxRoutes bounds the addresses that one peer may check from.
	maxRoutes = 8
	// abandonedAfter is the silence after which a peer heard on another checked path has moved there.
	abandonedAfter = 500 * time.Millisecond
)

// path is a way to a peer: a UDP address, or a TCP connection.
type path struct {
	udp.Path
	stream *stream
}

// write sends a datagram at once, from any goroutine.
func (p path) write(socket *udp.Socket, datagram []byte) {
	if p.stream != nil {
		p.stream.write(AppendFramed(nil, datagram))
	} else {
		socket.WriteTo(datagram, p.Path)
	}
}

// route is a checked path, and the shard at which its packets arrive.
type route struct {
	path  path
	shard *shard
}

func (r route) remove(s *Session) {
	r.shard.post(func(mono.Time) {
		switch earlier := r.shard.displaced[r.path]; {
		case r.shard.routes[r.path] == s && earlier != nil:
			r.shard.routes[r.path] = earlier
			fallthrough
		case earlier == s:
			delete(r.shard.displaced, r.path)
		case r.shard.routes[r.path] == s:
			delete(r.shard.routes, r.path)
			r.path.stream.finish()
		}
	})
}

// claim routes a path to a session. A check does not prove where it came from,
// so a session that is connected there goes on hearing what it can authenticate.
func (s *shard) claim(from path, session *Session) {
	switch holder := s.routes[from]; {
	case holder == session:
		return
	case holder != nil && holder.conn.connected.Load() && *holder.conn.shared.Load() == from:
		s.displaced[from] = holder
	case s.displaced[from] == session:
		delete(s.displaced, from)
	}
	s.routes[from] = session
}

// isResponse reports whether a STUN message is a response, of success or of error.
func isResponse(datagram []byte) bool {
	return len(datagram) >= 2 && slices.Contains([]uint16{stun.BindingSuccess.Value(), stun.BindingError.Value()}, binary.BigEndian.Uint16(datagram))
}

// showsLife decodes a response, and reports whether it is a success, or an error that Conn.role expects.
func showsLife(response *stun.Message) bool {
	return response.Decode() == nil && (response.Type == stun.BindingSuccess || errorCode(response) == stun.CodeBadRequest || errorCode(response) == stun.CodeRoleConflict)
}

// errorCode returns that of a response, or zero.
func errorCode(response *stun.Message) stun.ErrorCode {
	var refusal stun.ErrorCodeAttribute
	if refusal.GetFrom(response) != nil {
		return 0
	}
	return refusal.Code
}

// answerCheck answers a connectivity check, if it proves that its sender has
// read our answer. Nothing else ever makes the endpoint send to an address.
func (s *shard) answerCheck(now mono.Time, from path, datagram []byte) {
	request := &s.request
	request.Raw = datagram
	if request.Decode() != nil || request.Type != stun.BindingRequest {
		return
	}
	username, _ := request.Get(stun.AttrUsername)
	ufrag, _, _ := bytes.Cut(username, []byte(":"))
	session := s.endpoint.sessions.withUfrag(ufrag)
	if session == nil {
		if password, ended := s.endpoint.ended.Load(string(ufrag)); ended {
			if integrity := stun.NewShortTermIntegrity(password.(string)); integrity.Check(request) == nil {
				s.respond(from, 0, integrity, stun.BindingError, stun.CodeForbidden)
			}
		}
		return
	}
	integrity := stun.NewShortTermIntegrity(session.local.Load().Password)
	if integrity.Check(request) != nil {
		return
	}
	kind, attribute := stun.BindingSuccess, stun.Setter(&stun.XORMappedAddress{IP: from.Peer.Addr().AsSlice(), Port: int(from.Peer.Port())})
	if session.refusing.Load() {
		kind, attribute = stun.BindingError, stun.CodeBadRequest
	}
	// During a pause, each viewer has sent many checks. The answers to all at once would overflow the path, and it sends more anyway.
	if s.notePause(mono.Now()); now >= s.staleUntil || !s.throttle.limited() || !session.checked.Load() || from.stream != nil {
		s.respond(from, session.delay.Load().left(now), integrity, kind, attribute)
	}
	s.route(now, from, session, request.Contains(stun.AttrUseCandidate))
}

// route gives a session a path that has passed a check.
func (s *shard) route(now mono.Time, from path, session *Session, nominated bool) {
	s.claim(from, session)
	from.stream.verify()
	r := route{from, s}
	if owner := session.adopt(s); owner == s {
		session.conn.checked(now, r, nominated)
	} else {
		owner.post(func(now mono.Time) { session.conn.checked(now, r, nominated) })
	}
}

// respond answers the shard's request, after the wait if there is one.
func (s *shard) respond(to path, wait time.Duration, integrity stun.MessageIntegrity, kind stun.MessageType, attribute stun.Setter) {
	switch {
	case s.response.Build(&s.request, kind, attribute, integrity, stun.Fingerprint) != nil:
	case wait > 0:
		response := bytes.Clone(s.response.Raw)
		time.AfterFunc(wait, func() { to.write(s.socket, response) })
	default:
		copy(s.queue(to, len(s.response.Raw)), s.response.Raw)
	}
}

// checked notes a path that has passed a check. Media follows the peer's latest nomination.
func (c *Conn) checked(now mono.Time, r route, nominated bool) {
	if c.closed {
		r.remove(c.session)
		return
	}
	c.session.checked.Store(true)
	if c.standby != nil && c.standby.outdated {
		c.dropOutdatedRoutes(r)
	}
	c.remember(r)
	if c.standby != nil {
		c.heard = now
		return
	}
	if nominated || c.dtls == nil {
		c.follow(now, r.path)
	}
	c.heardOn(now, r.path)
	if c.dtls == nil {
		c.startHandshake()
	} else {
		c.dtls.Checked()
	}
}

func (c *Conn) remember(r route) {
	if slices.Contains(c.routes, r) {
		return
	}
	if len(c.routes) == maxRoutes {
		spare := slices.IndexFunc(c.routes, func(old route) bool { return old.path != c.path })
		c.routes[spare].remove(c.session)
		c.routes = slices.Delete(c.routes, spare, spare+1)
	}
	if c.routes = append(c.routes, r); c.standby != nil {
		c.tellPaths()
	}
}

// heardOn notes an authentic packet from a checked path.
func (c *Conn) heardOn(now mono.Time, from path) {
	if now.Sub(c.heard) > abandonedAfter {
		c.follow(now, from)
	}
	if from == c.path {
		c.heard = now
	}
}
