package udp

import "golang.org/x/time/rate"

// Share returns a socket with a queue of its own, by which another goroutine sends from the same port.
// It is only for queueing and flushing, and must not be used once s is closed.
func (s *Socket) Share() *Socket {
	return &Socket{
		sys: s.sys.share(), addr: s.addr, log: s.log, arena: make([]byte, 0, cap(s.arena)), unsegmented: s.unsegmented,
		refusalNote: rate.Sometimes{Interval: noteGap}, failureNote: rate.Sometimes{Interval: noteGap},
	}
}

func (d device) share() device {
	if d.port == nil {
		return device{system: d.system.share()}
	}
	return device{port: d.port.Share()}
}
