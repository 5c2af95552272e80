package cache

// PacketRate returns the packets a second of all streams' tracks together.
func (s *Store) PacketRate() (packets int) {
	streams := s.streams.Load()
	if streams == nil {
		return 0
	}
	for _, p := range *streams {
		packets += p.Audio().PacketRate()
		for _, layer := range p.Layers() {
			packets += layer.PacketRate()
		}
	}
	return packets
}
