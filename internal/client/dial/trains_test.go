package dial

import (
	"bytes"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/rtc/udp"
)

func TestTrainsArriveAsTheDatagramsThatWereSent(t *testing.T) {
	listen := func(address *net.UDPAddr) *net.UDPConn {
		conn := testkit.Must(net.ListenUDP("udp", address))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	loopback, limit := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, time.Now().Add(time.Minute)
	w, receivers, random := &udpWriter{conn: listen(nil), trains: true}, []*net.UDPConn{listen(loopback), listen(loopback)}, rand.New(rand.NewPCG(1, 0))
	for round := range 50 {
		sizes := [2]map[byte]int{{}, {}} // by receiver and content
		for i := range byte(60) {
			receiver, size := 0, 1200
			if random.IntN(50) < round {
				receiver, size = random.IntN(4)/3, []int{1, 700, 1200, 1201}[random.IntN(4)]
			}
			sizes[receiver][i] = size
			w.queue.Put(outgoing{receivers[receiver].LocalAddr().(*net.UDPAddr).AddrPort(), bytes.Repeat([]byte{i}, size), limit})
		}
		w.flush()
		for i, receiver := range receivers {
			testkit.Must(0, receiver.SetReadDeadline(limit))
			for buffer := make([]byte, udp.MaxDatagram); len(sizes[i]) > 0; delete(sizes[i], buffer[0]) {
				if got := buffer[:testkit.Must(receiver.Read(buffer))]; !bytes.Equal(got, bytes.Repeat(got[:1], sizes[i][got[0]])) {
					t.Fatalf("round %d: datagram %d came with %d bytes of %d", round, got[0], len(got), sizes[i][got[0]])
				}
			}
		}
	}
}
