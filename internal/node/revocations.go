package node

import (
	"fmt"
	"strconv"

	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/seals"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
)

const storedRevocations = "revocations.json"

func (n *Node) openRevocations() error {
	store, err := revocation.Open(n.plan.statePath(storedRevocations))
	if err != nil {
		return fmt.Errorf("--state-dir: %w; if you move that file away, the node copies the voters' revocations", err)
	}
	n.adoptSiblings(storedRevocations, store.Adopt)
	roll, err := revocation.OpenRoll(n.plan.statePath("members.log"), n.plan.statePath("members.json"))
	if err != nil {
		n.log.Warn("the list of members is begun again, so revoke may not name a node that is cut off", "error", err)
	}
	n.revocations = revocation.New(revocation.Config{
		Peers: n.peers(), Store: store, Roll: roll, Voters: n.fleet.VotersOrStandIns, NamedVoters: n.fleet.Voters, VotersID: n.fleet.VotersID, Joined: n.fleet.Joined, Called: n.fleet.Called,
		Changed: n.endRevokedSessions, File: n.plan.revocations, Rumour: n.fleet.Revocations(), NewFleet: n.machine.NewFleet, Shortcuts: n.machine.Revocations,
		VotersFlag: n.plan.votersFlag, Log: n.log,
	})
	n.closeState(n.revocations.Close)
	n.seals = seals.New(n.peers(), n.fleet.Voters)
	return nil
}

func (n *Node) followRevocations() error {
	n.runUntilClosed(n.revocations.Follow)
	n.runUntilClosed(n.revocations.KeepSaved)
	n.runUntilClosed(n.revocations.TendDiskSets)
	n.runUntilClosed(n.seals.Run)
	if n.watchLeftoverSecrets(); n.edge != nil {
		n.runUntilClosed(n.holders.ShareBars(n.peers()))
	}
	return nil
}

func (n *Node) endRevokedSessions() {
	for holder, sessions := range n.holders.Enforce() {
		n.log.Warn("ended a revoked holder's sessions", "holder", holder, "sessions", sessions)
	}
}

func (n *Node) verifier() token.Verifier {
	return token.Verifier{Ring: n.ring, Issuer: n.issuer(), Revocations: n.plan.revocations, Shared: n.revocations, Seals: n.seals}
}

// refusesViewers reports whether the node's door turns newcomers away because it does not know who is revoked.
func (n *Node) refusesViewers() bool { return !n.plan.Public && n.verifier().Doubt() != nil }

// describeRevocations sums up those of the node's file and those of the admin API together.
func (n *Node) describeRevocations() status.Revocations {
	file, shared := n.plan.revocations, n.revocations.Summary()
	both := status.Revocations{Entries: file.Len() + shared.Revoked, Digest: file.Digest(), Modified: file.Modified()}
	if shared.Revoked > 0 {
		digest, _ := strconv.ParseUint(file.Digest(), 16, 64) // that of no entries is empty, and so 0
		both.Digest = fmt.Sprintf("%016x", digest^shared.Digest)
	}
	if shared.Modified.After(both.Modified) {
		both.Modified = shared.Modified
	}
	return both
}

func (n *Node) revocationWarnings() (warnings []string) {
	if warning := n.revocations.LeaseWarning(); warning != "" {
		warnings = append(warnings, warning)
	}
	if n.revocations.InUse() && n.plan.StateDir == "" && n.fleet.Voters().Self() >= 0 {
		warnings = append(warnings, "it is a voter, but keeps no revocations on disk: give it --state-dir")
	}
	if err := n.revocations.Problem(); err != nil {
		warnings = append(warnings, "it cannot write its revocations to disk: "+err.Error())
	} else if err := n.revocations.RollProblem(); err != nil {
		warnings = append(warnings, "it cannot write the list of members to disk: "+err.Error())
	}
	return warnings
}
