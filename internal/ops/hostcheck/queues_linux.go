package hostcheck

import "github.com/vishvananda/netlink"

// readQueueDrops returns how many packets the send queue of each network interface has dropped.
func readQueueDrops() (map[queueID]uint32, error) {
	queues, err := netlink.QdiscList(nil)
	drops := map[queueID]uint32{}
	for _, queue := range queues {
		// A root queue's count includes those of the queues below it.
		if q := queue.Attrs(); q.Parent == netlink.HANDLE_ROOT && q.Statistics != nil && q.Statistics.Queue != nil {
			drops[queueID{q.LinkIndex, q.Handle}] = q.Statistics.Queue.Drops
		}
	}
	return drops, err
}
