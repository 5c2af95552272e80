package srt

import (
	"reflect"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

// readQueuePackets holds 10 MB, as the receive buffer of libsrt does.
const readQueuePackets = 8192

// widenReadQueue must be called on a connection that has just been accepted, and so has delivered nothing.
//
// All of a frame's packets can fall due at once, and gosrt drops those that do not fit its queue of 1,024.
// It has no setting for that, so this replaces the private field. TestAFrameOfTwoMegabytesFitsTheQueue fails if a new version changes it.
func widenReadQueue(conn gosrt.Conn) {
	field := reflect.ValueOf(conn).Elem().FieldByName("readQueue")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(make(chan packet.Packet, readQueuePackets)))
	conn.Stats(new(gosrt.Statistics)) // takes the receiver's lock, which orders the write before its deliveries
}
