# A new sender's first keyframe waits for every session's leases

State: fixed

Found by: the lab, in `scale/breadth` with 340,000 viewers.

**How it showed.** After the origin's death, the new keyframes left the sender at 121.4 and 121.5 s. 83,000 viewers had pictures only at 121.9 to 122.3 s, or at the next keyframe.

**Cause.** A backup must not go on in a publication that the viewer has left. So each session sent both backups its state and waited, which is 10,000 leases at once from an edge of 5,000.

**Fix.** A renewal names the publications that the pact's sessions have left, and a session waits only for that (`owner/left.go`). At a takeover the backup strikes those names from the state, which is then what an owner sends between two senders.
The states follow over 5 s at an edge with long terms, and at once elsewhere. A pact with a backup of 0.8.0 still uses leases.

The first version also named a live publication that one viewer had dropped, which a second reader caught. All of the pact's sessions would have lost their place in it. A drop is now told by a lease (`TestOnlyAPublicationThatIsOverIsLeftForAllViewers`).

Telling the backups as soon as a stream falls silent was not built. It would have every session send two more leases at each stall of its feed.

**Figures.** In `new-sender-at-busy-edges`, the median viewer's first frame took 215 to 396 ms longer on its way than the frame before, in 12 seeds. It now takes 110 to 125 ms, and viewers' gaps are about as long as without migration.
The notice alone gained little there while the states still followed at once. It has not been run at full size.

**Cost.** If a busy edge dies within 5 s of a change of sender, its backups order some sessions' frames by time. Those viewers can skip the sender's trail.

**Tests.** That schedule, and `TestNoSessionGoesOnInAPublicationThatItsOwnerHasLeft`.
