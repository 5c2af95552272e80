package signal

import "cmp"

// Holder is whom a session belongs to. It is zero for a viewer that needed no token.
type Holder struct {
	Name  string `json:"name,omitempty"` // empty unless the token names one
	Token string `json:"token"`          // the token's fingerprint
}

// String returns what an operator sees, and can put in the file of revocations.
func (h Holder) String() string { return cmp.Or(h.Name, h.Token) }

// Inheritance is what the node that takes a viewer's session over must know to renew its token.
type Inheritance struct {
	Renewal     uint32 // the serial number of the latest renewal
	Terms       Terms
	Fingerprint string // of the viewer's DTLS certificate
	Started     int64  // at its first edge, in Unix milliseconds; zero if that is not known
}
