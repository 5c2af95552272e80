package transport

// CloseForPeer is Close for a session that the peer has ended, by a DTLS goodbye or an HTTP DELETE.
func (s *Session) CloseForPeer() {
	s.peerLeft.Store(true)
	s.Close()
}

// PeerLeft reports whether the peer has ended the session.
func (s *Session) PeerLeft() bool { return s.peerLeft.Load() }
