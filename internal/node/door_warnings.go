package node

import (
	"fmt"
	"net/url"
	"slices"

	"spillway.example/spillway/internal/control/fleet"
)

// certificateWarnings says why clients would reject the certificate that is in use.
func (n *Node) certificateWarnings() (warnings []string) {
	if n.plan.acme != nil && n.plan.acme.Warning() != "" {
		return []string{n.plan.acme.Warning()}
	}
	certificate := n.plan.certificate
	if certificate == nil || n.plan.NoDoor {
		return nil
	}
	if err := certificate.CheckDates(); err != nil {
		warnings = append(warnings, "clients reject its certificate: "+err.Error())
	}
	given := n.self.URL
	if n.plan.HLSURL != "" && len(n.plan.roles) == 1 { // its players come by that name, or through a CDN
		given = ""
	}
	if address, err := url.Parse(given); err == nil && address.Scheme == "https" && !certificate.Covers(address.Hostname()) {
		warnings = append(warnings, fmt.Sprintf("its certificate does not name %s, so clients that reach it by that name reject it", address.Hostname()))
	}
	return warnings
}

// hlsAddressWarnings warns a packager whose players are sent to other nodes' doors, unless the operator has said that they should be.
func (n *Node) hlsAddressWarnings() []string {
	shares := func(other fleet.Member) bool { return !other.Has(fleet.Packager) && other.URL == n.self.HLS }
	if n.self.HLS == "" || n.plan.HLSURL != "" || !slices.ContainsFunc(n.fleet.View().Alive, shares) {
		return nil
	}
	return []string{fmt.Sprintf("players are sent to %s for HLS, which is also the --url of doors that serve none: give --hls-url an address that leads to packagers", n.self.HLS)}
}
