package lease

import "time"

// An appeal takes seconds, since viewers report only about once a second. An owner whose zone is cut off need not stop meanwhile,
// if it can tell the backup to leave the session alone. It does so through the viewer's flag, a bit that both can read in one round trip.
//
//   - A flagged lease names a window. The backup reads the flag no sooner than that long after the term's end, and takes the session over only if it is down.
//   - An owner that has seen the flag up within that window goes on past its term. It lowers the flag only once it has a term again, or has won its appeal.
//
// Like the term, the flag keeps only frames in order, and assumes that clocks run at about the same rate.
// It extends no lease of packets, so indexes depend on neither. journal/cut-off-zones.md has the reasons.

const (
	// FlagWithin is the part of the window in which the owner raises the flag. Before that it waits for its arbiters.
	FlagWithin = 250 * time.Millisecond
	// AppealReserve is how many packets of its lease such an owner keeps for its appeal, and for the rest of a tick.
	AppealReserve = 512
	// FlagLead is how many packets sooner a flagged session asks for its next lease, so that what is left outlasts an appeal.
	FlagLead = reserve
)
