// Package audit checks the promises from outside, with stock pion/webrtc clients and the public
// surface alone. It imports nothing from this module, so that it shares no mistake with the server,
// the Go client or the lab.
//
//	go test -tags audit ./e2e/audit -v -seed 7 -length 150s -viewers 100
package audit
