package run

import (
	"fmt"

	"spillway.example/spillway/lab/scenario"
)

// checkPorts refuses a run whose viewers cannot each have a UDP port. The kernel's searches for one would otherwise take the machine's cores.
// Waves that leave are not counted, and zero ports means that their number is not known.
func checkPorts(s *scenario.Scenario, ports int) error {
	staying := 0.0
	for _, wave := range s.Arrivals {
		if wave.Leave == 0 {
			staying += float64(wave.Share) * float64(s.Viewers)
		}
	}
	if ports > 0 && staying > float64(ports) {
		return fmt.Errorf("%.0f viewers need a UDP port each, and this machine gives out %d: widen net.ipv4.ip_local_port_range", staying, ports)
	}
	return nil
}
