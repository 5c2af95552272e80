package calibrate

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"spillway.example/spillway/internal/base/mono"
)

// kind is a datagram's first byte. None is that of STUN, DTLS or RTP, so a node that gets one by mistake drops it unread.
type kind byte

const (
	kindRequest kind = 0xe0 + iota
	kindReply
	kindTraffic
)

// A flow is the traffic to one socket of a receiver. Its id is random, so only those on its path can know it.
type flowID [8]byte

type tag [16]byte

// cookie proves that its holder got a reply which was sent to a certain address at a certain time.
type cookie struct {
	IssuedAt mono.Time // by the sender's clock
	Tag      tag
}

// counts are a flow's totals at the receiver.
type counts struct {
	At      mono.Time // by the receiver's clock
	Highest uint64    // the highest number that has come, and so how many packets were sent
	Arrived uint64
	Spilt   uint64
}

// request asks for traffic, and says what has come of it. It is no smaller than a reply, so that replaying it amplifies nothing.
type request struct {
	Receiver [8]byte // the same for all flows of one process
	Flow     flowID
	Cookie   cookie // from the latest reply
	Counts   counts
	Leaving  bool
}

// runState is what the sender tells a receiver of the calibration.
type runState byte

const (
	waiting runState = iota
	running
	succeeded
	failed
	taken // it is running with other receivers
)

type reply struct {
	Flow   flowID
	Cookie cookie
	State  runState
	Flags  Flags // once it has succeeded
}

// keys sign and verify messages. The first one signs.
type keys [][]byte

func sign(key, text []byte) tag {
	mac := hmac.New(sha256.New, key)
	mac.Write(text)
	return tag(mac.Sum(nil))
}

func (t tag) equal(u tag) bool { return hmac.Equal(t[:], u[:]) }

func (k keys) seal(kind kind, message any) []byte {
	datagram, _ := binary.Append([]byte{byte(kind)}, binary.BigEndian, message) // it fails only for types of no fixed size
	signature := sign(k[0], datagram)
	return append(datagram, signature[:]...)
}

// open fills in a message, and reports whether the datagram is of that kind and was signed with the cluster secret.
func (k keys) open(kind kind, datagram []byte, message any) bool {
	end := 1 + binary.Size(message)
	if len(datagram) != end+len(tag{}) || datagram[0] != byte(kind) ||
		!slices.ContainsFunc(k, func(key []byte) bool { return sign(key, datagram[:end]).equal(tag(datagram[end:])) }) {
		return false
	}
	_, err := binary.Decode(datagram[1:end], binary.BigEndian, message)
	return err == nil
}

// trafficHeader is the size of a traffic packet's kind, flow and number. The rest is filler.
const trafficHeader = 1 + len(flowID{}) + 8

func putTraffic(datagram []byte, flow flowID, number uint64) {
	datagram[0] = byte(kindTraffic)
	copy(datagram[1:], flow[:])
	binary.BigEndian.PutUint64(datagram[1+len(flow):], number)
}

func parseTraffic(datagram []byte, flow flowID) (number uint64, ok bool) {
	if len(datagram) < trafficHeader || datagram[0] != byte(kindTraffic) || flowID(datagram[1:]) != flow {
		return 0, false
	}
	return binary.BigEndian.Uint64(datagram[1+len(flow):]), true
}
