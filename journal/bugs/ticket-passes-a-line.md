# The ticket of a viewer that never played passed an edge's line

Ids: throng-2

State: fixed

Found by: ticket-passed-on.md

**How it showed.** Every seat of an edge was taken, two by offers that never connected, so newcomers waited in line. The ticket of another such offer got a mover's seat at once.

**Cause.** A door checks a ticket only if the edge has no room for a newcomer. An edge with a line reports room, so that doors send it newcomers.

**Fix.** The door also checks if the edge's load says that it has a line.

**Cost.** One call for each move into such an edge, as into a full one.

**Test.** `TestTheTicketOfAViewerThatNeverPlayedTakesNoMoversSeatAtAnEdgeWithALine` in `node`.
