# Journal

Each file records one design decision: the problem, every option that was tried with its numbers, and the wrong guesses.
A file describes the code as it was at the time, so a later decision may have replaced it. The [manual](../docs/README.md) describes today's product.

[bugs/](bugs/README.md) has a file for each bug, fixed or open. [releases-to-0.7.1.md](releases-to-0.7.1.md) has every change of the earlier releases.

## Frames and senders

- [Frames are made whole at the origin, and links carry one gap-free sequence](frames-at-the-origin.md)
- [Packets from any encoder](foreign-packets.md)
- [What real encoders taught the origin](real-encoders.md)
- [One timeline for a sender's tracks](one-timeline.md)
- [Equal packets: re-cut at the origin, pad at the edge](equal-packets.md)
- [An edge releases only whole frames](whole-frames.md)
- [Frames that a viewer can do without](disposable-frames.md)
- [Filling a stated link](filling-a-stated-link.md)
- [One order for every shortage](meeting-a-shortage.md)
- [The collapse with 400,000 viewers](the-collapse-at-400000.md)
- [What the testers of 0.8.1 found](testers-of-0.8.1.md)
- [Several codecs in one stream](several-codecs.md)
- [AV1](av1.md)
- [H.265](h265.md)
- [Converting a feed only when it needs that](converting-on-need.md)
- [Gateways in the fleet's view, without a secret](gateways-in-the-fleet.md)
- [Following Apple's rules without an Apple device](apples-rules.md)
- [The last flight of an encoder's handshake](last-flight.md)
- [When a publisher gives its origin up](publishing-again.md)
- [What is taken from an offer](offers.md)
- [A picture leaves the origin once it is proved whole](proving-pictures-whole.md)
- [An origin measures its senders, and refuses the next](origin-capacity.md)

## Order, takeovers and keyframe requests

- [When positions do not show the order](keeping-order.md)
- [Which publication is the newest](epochs.md)
- [Standby senders](standby-senders.md)
- [One keyframe gate](keyframe-gate.md)
- [A sender's lateness is measured or stated](trail.md)
- [A standby's trail is never assumed](standbys-without-a-trail.md)
- [A cursor names its publication](named-cursors.md)
- [A total order of senders](order-of-senders.md)
- [Keyframe requests need a permit from a majority, which stays open until its receipt](permits.md)

## The tree and the fleet

- [One sequence, one mechanism](links-and-repair.md)
- [Choosing parents below the control plane](choosing-parents.md)
- [Keeping the origins' load flat](trunks.md)
- [When a parent's link is full](full-parents.md)
- [Membership, and calls between nodes](membership-and-calls.md)
- [Two answers need a majority of the voters](answers-need-a-majority.md)
- [Adjacent releases share a fleet](adjacent-releases.md)
- [Zones that are far apart](far-zones.md)
- [Masking a slow relay](slow-relays.md)
- [Sessions outlive their zone](lost-zones.md)
- [A zone that is only cut off plays on](cut-off-zones.md)
- [A stream goes only where it is watched](subscriptions.md)
- [Splitting the tree into parts](tree-split.md)
- [Home edges](home-edges.md)
- [A whole tournament on one fleet](tournament.md)

## Failover and drains

- [One viewer without I/O, which notices silence itself](viewer-failover.md)
- [The player watches for silence itself, and keeps one video element](browser-failover.md)
- [One retry policy, and viewers that are no better than a browser](one-retry-policy.md)
- [A dead edge's viewers move in turn](staggered-moves.md)
- [A second fault while a mover waits](second-faults.md)
- [A drain names the frame at which another edge takes over](drain-hand-over.md)
- [Who may send on a session](session-ownership.md)
- [A session that outlives its edge](migration.md)
- [Who decides between an edge and its backup](arbiters.md)
- [Sessions that outlast a rolling restart](returning-sessions.md)
- [What backups cost an edge](backup-cost.md)
- [A hand-over goes on with the next frame](exact-hand-over.md)
- [A keyframe that comes just after an edge has failed](keyframe-at-a-failure.md)
- [The second backup takes over without the first](second-backup.md)
- [Over how many edges an edge spreads its backups](spread-of-backups.md)
- [What an edge of a large fleet costs before it has viewers](an-idle-edge.md)
- [The term follows the risk](term-follows-the-risk.md)
- [The waits in a failover](waits-in-a-failover.md)

## A viewer's link

- [A viewer's link is measured from the spread of its trains](last-mile-estimator.md)
- [Keyframes are paced by each viewer's link, and take their turn](pacing-keyframes.md)
- [Thin links, heavy loss and sparse streams](thin-links.md)
- [Viewers on phones and Wi-Fi](phones-and-wifi.md)
- [A start must not hang on one packet, or on one report](lost-starts.md)
- [A burst of loss in the handshake](lossy-set-up.md)
- [Firefox can acknowledge a keyframe and throw it away](firefox-false-start.md)
- [The address of a reply, and packets too large for the way out](source-address-and-mtu.md)
- [Repairing lost audio](audio-repair.md)
- [A session has lines, and its edge says what is live](lines.md)
- [Choosing each viewer's playout delay](playout-delay.md)
- [Slow, lossy links with deep queues](mobile-links.md)
- [Thin links on an edge whose ticks run late](late-ticks.md)

## Admission and overload

- [Placing viewers](placing-viewers.md)
- [One controller for overload](overload-control.md)
- [Measuring an edge's path by its own bursts](measuring-the-path.md)
- [A queue that drops on an edge's path](shared-bottleneck.md)
- [Filling a link that is not stated](unstated-links.md)
- [The viewers behind a link are one connection](one-connection.md)
- [A keyframe for everyone, on a full link](full-link.md)
- [Full edges and shared loss, on a quiet machine](full-edges-on-a-quiet-machine.md)
- [Shedding as little as will do](shedding.md)
- [One queue for all join work](join-queue.md)
- [Handshakes wait their turn](handshake-queue.md)
- [Keeping joins off the media's time at the door](door-budget.md)
- [A rush of movers](rush-of-movers.md)
- [Media goes first, by the kernel's own priorities](keyframe-round.md)
- [Surviving a neighbour's death on a busy core](warm-heap.md)
- [Seats for offers that may never connect](seat-reservations.md)
- [Stated capacity, front doors apart, join credits and a ledger](join-credits.md)
- [A subset of the edges for each door](door-subsets.md)
- [Loads as totals for each zone](zone-totals.md)
- [An audience that waits for the start](waiting-pages.md)
- [Calibrating an edge's path](calibration.md)
- [Asking the network card for UDP segmentation](asking-the-card.md)
- [One pressure level, and a core that slows](pressure.md)
- [One place where an offer waits](one-wait.md)
- [Room for migrations, and what became of the estimator](room-for-migrations.md)
- [Which of the estimator's rules can go](estimator-rules.md)

## Speed

- [How cheap a viewer can get](cost-floor.md)
- [Visit each viewer on a tick, not for each frame](send-on-a-tick.md)
- [Plan on runs of packets; sharing the plans gains nothing more](planning-on-runs.md)
- [Seal with our own vector AES-GCM, a train at a time](vector-sealing.md)
- [Memory, not instructions](cache-misses.md)
- [Feedback is read where the kernel puts it, in place, between naps](feedback-path.md)
- [A busy edge's shards read the feed](feed-on-the-shard.md)
- [Sending through a packet ring](packet-ring.md)
- [A zero-copy send ring](zero-copy-ring.md)
- [What a join costs](join-cost.md)
- [A join in a large fleet](a-join-in-a-large-fleet.md)
- [Saving sends only when the processor is short](short-tick-and-padding.md)
- [A half-empty edge pads by degrees](padding-by-degrees.md)
- [Relays and origins on many cores](relays-on-many-cores.md)
- [What a relay can receive](relay-intake.md)
- [What each feature costs, against 0.6.0](feature-costs.md)
- [Timing what had never been tuned](untuned-paths.md)
- [What is left to save on an edge](edge-cost.md)
- [Where an edge's time goes](where-an-edges-time-goes.md)
- [The headline's late frames come with the takeover](late-frames-of-the-headline.md)
- [A busy edge serves its viewers more often just before a keyframe](before-a-keyframe.md)
- [A busy edge collects its heap a third as often](rare-collections.md)
- [An edge uses its frames' memory again](reused-frames.md)
- [A viewer's memory, and an edge's garbage](a-viewers-memory.md)

## Access and operating

- [Tokens and the secret](tokens-and-secrets.md)
- [Revoking one holder](revocation.md)
- [What the operator sees](seeing-trouble.md)
- [Telling a saved file of revocations from one that is being copied](revocation-writers.md)
- [Telling a planned end from a failure](planned-ends.md)
- [Counting the audience](audience.md)
- [The API, orders and usage](api.md)
- [Explaining a complaint, and a zone's demand](explaining-a-complaint.md)
- [Checking a fleet, and measuring a standby's trail](checking-a-fleet.md)
- [Who sends a webhook](webhooks.md)
- [Only one side of a split sends webhooks](one-side-sends-webhooks.md)
- [Revoking through the admin API](fleet-revocations.md)
- [One package of mergeable records, and a directory for it](replica.md)
- [Watch tokens under a site's own keys](token-keys.md)
- [Revocations that end](revocations-that-end.md)

## The gateway, the packager and the player

- [The ingest gateway](ingest-gateway.md)
- [The gateway finds pictures and keeps time by itself](gateway-pictures-and-clock.md)
- [Chromium's own HLS player gets one muxed playlist](chromiums-own-player.md)
- [One language at a time](languages.md)
- [Timed data travels in the frames](timed-data.md)
- [A message is owed until frames on air have carried it](owed-messages.md)
- [Packagers agree by construction](packager.md)
- [A bucket never says less](a-bucket-never-says-less.md)
- [Holes and orders](holes-and-orders.md)
- [A recording is its playlists](recording.md), until 0.8.0
- [A recording is the union of its takes](recording-takes.md)
- [A node bundles the player](player-bundle.md)
- [A playlist's address names one history of senders](hls-lineages.md)

## The lab and its judge

- [Judging the promises from the clients' record](checker.md)
- [A judge that cannot be pleased by doing less](strict-judge.md)
- [Synthetic streams that browsers play](synthetic-streams.md)
- [One link model, inline and as a proxy](lossy-links.md)
- [The lab's viewers run ahead of the clock, and nothing waits on their sockets](audience-clock.md)
- [What the lab's audience costs](audience-cost.md)
- [The lab on many machines, and a narrow path without privileges](lab-on-machines.md)
- [The benchmark](benchmark.md)
- [The lab holds P5 to its strict reading, and taps packet indexes](strict-failover.md)

## Measured runs

- [The baseline, and the runs around it](baseline.md)
- [The headline at full size](headline-runs.md)
- [What 0.4.0 measured under faults](measured-at-0.4.md)
- [Going to scale](scale.md)
- [The whole event, with each audience on its edge's machine](whole-event.md)
- [What half an hour of churn showed](soak.md)
- [Leaving an edge that is unwell but alive](unwell-edges.md)
- [Going home, and to new edges](going-home.md)
- [One budget for the moves that edges choose to make](one-budget-for-moves.md)
- [Rationing keyframe requests](rationed-keyframes.md)
- [Breaking the fleet on purpose](fault-campaign.md)
- [Real browsers under random faults](browser-faults.md)
- [An audit from outside](audit.md)
- [A sweep of the fault and overload scenarios](scenario-sweep.md)
- [Hundreds of seeds on a stated path](stated-seeds.md)
- [Migrations and credits between real machines](lost-machines.md)
- [What a share of the event costs on the machines that will run it](sizing-the-event.md)
- [A second sweep of the scenarios, with migration](second-sweep.md)
- [The scenarios that the second sweep left open](third-sweep.md)
- [The event and the breadth test at 400,000 viewers, with backups](four-hundred-thousand.md)
- [The event, the breadth test and a lost zone, on many machines](half-a-million.md)
- [Where the event's time goes](where-the-time-goes.md)
- [The event with 400,000 viewers, before and after the work on speed](the-event-at-400000.md)
- [A late renewal is nudged](nudges.md)
- [The outside check](outside-check.md)
- [The outside check of 0.8](outside-check-0.8.md)
- [A second reading of 0.8's checks](second-reading-0.8.md)
- [A newcomer follows the manual of 0.8](newcomer-0.8.md)
- [The figures of 0.7.0, run by run](final-figures.md)
- [The last checks of 0.7.1](last-checks.md)

## Tests and code

- [Simulating the whole loop](simulation.md)
- [Tests that pass every time](steady-tests.md)
- [The checks on eight cores](checks-on-eight-cores.md)
- [Simulations that fail by chance](steady-seeds.md)
- [Fitting the checks into 15 minutes on two cores](ci-time.md)
- [A manual by task, held to the code and the journal](manual-layout.md)
- [The lab's shaped links, small screens and waiting crowds](lab-links-and-screens.md)
- [A quick run of the tests, and a full one](quick-tests.md)
- [A session at an edge has three parts](session-parts.md)
- [The owner, the backup and the arbiter are packages](backup-roles.md)
- [A review of the whole code](code-review.md)
- [The field's words, not our own](names.md)
