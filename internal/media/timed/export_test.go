package timed

import "spillway.example/spillway/internal/media"

func (m Message) Unit() []byte { return m.units()[0] }

func (w *Writer) Newest() media.Position { return w.newest }

// units returns the message's RTP payloads in H.264.
func (m Message) units() (units [][]byte) {
	for _, data := range m.userData() {
		units = append(units, seiUnitOf([]byte{seiUnit}, data))
	}
	return units
}
