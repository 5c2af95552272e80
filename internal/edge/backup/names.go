package backup

import (
	"time"

	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/choice"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/owner"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/backup/standby"
	"spillway.example/spillway/internal/rtc/transport"
)

// This file gives the edge and the node what they use of the parts, so that they import only this package.

type (
	// Request is what an edge tells another node.
	Request = message.Request
	// Reply answers it.
	Reply = message.Reply
	// Condition is how fit an edge is to take sessions over.
	Condition = message.Condition
	// Description is what stays the same about a session.
	Description = message.Description
	// Viewing is what its viewer has asked for.
	Viewing = message.Viewing
	// State is where it stands.
	State = message.State
	// Stream is the state of one of its streams.
	Stream = message.Stream
	// Overlap ties it to a session that replaces it.
	Overlap = message.Overlap
	// Proposal asks a backup whether it could serve it now.
	Proposal = message.Proposal
)

type (
	// Member is another node.
	Member = peer.Member
	// Homes says where audiences belong.
	Homes = choice.Homes
)

type (
	// Cover keeps one session's backups able to take over.
	Cover = owner.Cover
	// Motive is why an edge hands a session over.
	Motive = owner.Motive
	// Outlook is what the session could then expect.
	Outlook = owner.Outlook
	// Receipt tells when its backups know of a change.
	Receipt = owner.Receipt
	// Right is what the edge may do with it just now.
	Right = owner.Right
)

// The values of a Cover's Right, Outlook and Keying.
const (
	Send         = owner.Send
	Wait         = owner.Wait
	Quit         = owner.Quit
	LowestLayers = owner.LowestLayers
	AllLayers    = owner.AllLayers
	Keyed        = owner.Keyed
	OutOfReach   = owner.OutOfReach
	Alone        = owner.Alone
)

// NeverAsks is the Stagger of a stock client.
const NeverAsks = message.NeverAsks

// StockWait is how long a stock client's session is kept without media.
const StockWait = budget.StockWait

// UnheardWait is how long a drain waits for a viewer to answer an heir.
const UnheardWait = budget.UnheardWait

// CandidateTime returns how long an owner must leave a client's first checks unanswered, so that it checks its backups too.
func CandidateTime(client transport.Credentials) time.Duration { return owner.CandidateTime(client) }

type (
	// Edge is what a backup needs of its node's edge.
	Edge = standby.Edge
	// Standby is that edge's idle end of another edge's session.
	Standby = standby.Standby
	// Migration is a session that it now owns.
	Migration = standby.Migration
)

// The errors of package standby.
var (
	ErrNoRoomYet = standby.ErrNoRoomYet
	ErrNoTurnYet = standby.ErrNoTurnYet
	ErrElsewhere = standby.ErrElsewhere
)
