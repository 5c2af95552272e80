package record

// Machine is one machine of a run that is spread over several, and its load second by second.
type Machine struct {
	Host    string   `json:"host"`
	Nodes   []string `json:"nodes,omitempty"`
	Viewers int      `json:"viewers,omitempty"`
	// Crossed counts its viewers' sessions at edges on other machines.
	Crossed int     `json:"crossed,omitempty"`
	Speed   float64 `json:"speed,omitempty"`

	// Cores is how many it has. EdgeCores of them are kept for its edges.
	Cores     int `json:"cores"`
	EdgeCores int `json:"edge_cores,omitempty"`
	// Busy and EdgeBusy are the milliseconds for which those cores were not idle, whatever ran there.
	Busy     Series `json:"busy,omitempty"`
	EdgeBusy Series `json:"edge_busy,omitempty"`
	Stolen   Series `json:"stolen,omitempty"` // the part of Busy in which a virtual machine's cores waited for the host
	Memory   Series `json:"memory,omitempty"` // megabytes in use
	Lab      Series `json:"lab,omitempty"`    // the part of Busy that the lab's own process took
	Disk     Series `json:"disk,omitempty"`   // milliseconds for which cores were idle while a task waited for a disk

	// These are counted at the interface that has the machine's address.
	Sent     Series `json:"sent,omitempty"`     // bytes
	Received Series `json:"received,omitempty"` // bytes
	Packets  Series `json:"packets,omitempty"`  // both ways
	Dropped  int64  `json:"dropped,omitempty"`

	// GaveUp says why its audience left before the end, if it did.
	GaveUp string `json:"gave_up,omitempty"`
}
