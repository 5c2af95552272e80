package transport

import (
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/udp"
)

// QueueRTP is Conn.WriteRTP for keys that belong to no session. With GCM it only reads the keys, so another goroutine may open packets meanwhile.
func (k *Keys) QueueRTP(socket *udp.Socket, to udp.Path, packets []gcm.Packet) {
	for len(packets) > 0 {
		count, segment, size := nextTrain(packets, k.overhead)
		if room := socket.QueueTrain(to, segment, size); k.sealTrain(room, packets[:count]) != nil {
			clear(room) // it is already queued, and must not leave as plain text
		}
		packets = packets[count:]
	}
}
