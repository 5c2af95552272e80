# Bugs

Each file gives a bug's cause, what was tried, and its test. [Known issues](../../docs/known-issues.md) describes the open ones for users.

## Open

- [Some viewers wait over 5 s when the edge that took them over fails too](second-failover-of-a-full-edge.md)
- [Fetching one stream's backlog freezes the viewers of others](a-backlog-freezes-watched-streams.md)
- [The audit's pairs of faults still have findings](audit-of-pairs.md)
- [With 400,000 viewers, too many leave a healthy edge or freeze](breadth-misses-its-limits.md)
- [A full edge whose other work is heavy starves its handshakes](busy-calls-starve-handshakes.md)
- [A commentary drifts in HLS at each restart of an AV1 feed](commentary-drifts-beside-held-av1.md)
- [Edges stay with their last relay while its link is too narrow](edges-stay-with-a-narrow-last-relay.md)
- [A replay that has ended plays on after its token is revoked](ended-replay-outlasts-its-token.md)
- [Revoked holders get in while no running node has the list](every-list-is-lost.md)
- [A failover waits behind an earlier keyframe request](failover-waits-behind-a-request.md)
- [A far origin delays webhooks](far-origin-delays-webhooks.md)
- [Behind haproxy, a frozen door costs a stock viewer over 3 s](frozen-door-behind-the-balancer.md)
- [A heal freezes the viewers who had the primary throughout](heal-costs-the-primarys-side.md)
- [A keyframe that comes within a dead edge's lease is passed over](keyframe-within-a-dead-edges-lease.md)
- [Video that comes after its audio lengthens a takeover between a gateway's sessions](late-video-lengthens-a-twins-takeover.md)
- [A recording that is lost with its spool is never announced](lost-spool-is-never-announced.md)
- [A stock client that joins while its edge's feed is late can lose its video for good](newcomer-lost-in-a-late-feed.md)
- [Without a majority of voters, a sender with a priority is not asked for keyframes](no-majority-no-keyframe.md)
- [An origin that fails with an open permit stops keyframe requests for 33 s](open-permit-stops-requests.md)
- [A paused edge's viewers lose more audio than a dead one's](paused-edge-costs-more-audio.md)
- [A stock Pion viewer can take over 3 s to start on a link that loses much](pion-starts-late-on-a-lossy-link.md)
- [A stock HLS player stops if the sender changes while a packager is lost](playlist-ends-with-a-lost-packager.md)
- [A rotation stops the HLS players whose tokens a site has signed](rotation-stops-a-sites-hls.md)
- [Failures that were seen once, and not traced](seen-once.md)
- [Viewers skip a trail if their sender restarts as their edge dies](sender-restarts-as-an-edge-dies.md)
- [A mover waits too long for a keyframe](slow-moves.md)
- [The picture is slow to return from a long outage behind one address](stalled-connects.md)
- [An edge that stalls again and again holds its joining stock clients](stuttering-edge-holds-its-joiners.md)
- [A feed with several HEVC tracks changes its codec on air](two-hevc-tracks-change-codec-on-air.md)
- [A sender that stops answering checks is asked only once in 32 s](unchecked-sender-is-seldom-asked.md)
- [One unreadable picture at a layer switch in a hidden tab](unreadable-picture.md)
- [Three freezes that the known issues listed without a record](unrecorded-freezes.md)
- [Campaigns of random faults have findings that are not traced](untraced-findings-of-campaigns.md)
- [A stream in VP8 and AV1 has no HLS](vp8-beside-av1-has-no-hls.md)

## Partly fixed

- [`recording.ready` came late after a sender was killed](recording-ready-late-after-a-crash.md)
- [A zone that is cut off loses its pacts with the others](a-cut-off-zone-loses-its-pacts.md)
- [A far backup's call was given up too soon, which left its sessions uncovered](a-far-call-is-given-up-too-soon.md)
- [A line that waits for room costs its viewer every stream at a failover](a-held-line-costs-a-mover-its-stream.md)
- [Our clients are told "busy" after a zone is lost with the only sender](a-lost-sender-makes-edges-seem-busy.md)
- [An edge gives up a healthy session before its viewer has another](a-move-by-choice-leaves-viewers-dark.md)
- [A zone that is lost as its terms shorten takes its stock players along](a-zone-is-lost-as-its-terms-shorten.md)
- [An edge that had won an appeal repeated its backup's frames](an-appeal-repeats-a-backups-frames.md)
- [A backup and its arbiters that fail together stop a healthy edge's viewers](backup-and-arbiter-fail-together.md)
- [A backup that restarts during a viewer's join never stands by again](backup-restarts-during-a-join.md)
- [A sender that waited to go on air kept movers from their keyframe](bidder-keeps-movers-waiting.md)
- [A path that narrows for a second leaves a few viewers dark for over 3 s](brief-narrowing-darkens.md)
- [The budget for repairs took every uplink for a full one](budget-blind-to-room.md)
- [One burst of loss in its handshake made a browser leave a healthy edge](burst-in-a-browsers-handshake.md)
- [A passing burst of the bitrate sent viewers away](burst-sends-viewers-away.md)
- [A crowd took the picture from those who were watching](collapse.md)
- [A broadcast's count of viewers strays during a fault](counts-stray-in-a-fault.md)
- [A sudden crowd overfilled the processor of a lightly loaded edge](crowd-overfills-an-idle-edge.md)
- [Some viewers of an edge whose calls are cut ask again](cut-calls-make-viewers-ask-again.md)
- [An edge whose path narrows behind a deep queue collapses again and again](deep-queue-keeps-collapsing.md)
- [A drain beside a full backup ends sessions that a crash would keep](drain-beside-a-full-backup.md)
- [`drain` called a door empty while it relayed viewers](drain-left-relayed-viewers.md)
- [A session did not migrate if its edge and its first backup failed together](edge-and-first-backup-fail-together.md)
- [An edge that dies during a handshake leaves a stock client with nothing](edge-dies-in-a-handshake.md)
- [An edge that had lost only the origin that mattered kept its viewers, dark](edge-lost-one-origin.md)
- [A viewer that was ended gets a new session on the other side of a split](ended-viewer-asks-across-a-split.md)
- [Doors give false reasons when an edge dies among edges whose cores are full](false-reasons-at-full-cores.md)
- [A feed that has stood still loses audio, and fails over slowly](feed-stays-late-after-a-pause.md)
- [ffmpeg stalled at a duplicate of our last flight, or exited when its only check was lost](ffmpeg-handshake.md)
- [Firefox's second migration to another zone waited for its own report](firefox-waits-for-its-own-report.md)
- [Firefox stays frozen after a sender's return](flat-stamps-freeze-firefox.md)
- [On a full core or link, the newest viewers stand for a moment](full-core-or-link.md)
- [Full links between the machines collapse a large fleet](full-links-collapse-a-fleet.md)
- [An edge said `full` because other work had its cores for a second](full-while-others-have-the-core.md)
- [After a short silence, GStreamer shows a damaged group](gstreamer-gives-a-number-up.md)
- [A halved link with a short queue freezes a stream that has temporal layers](halved-link-with-a-short-queue.md)
- [A viewer stood for seconds in being handed over](hand-over-stalls.md)
- [HEVC with rare keyframes loses a group as its conversion begins](hevc-takeover-costs-a-group.md)
- [A session with an idle track does not survive a fourth takeover](idle-track-bears-three-takeovers.md)
- [An edge that serves a stock client in the interim repairs nothing](interim-edge-gets-no-feedback.md)
- [A viewer whose zone is lost can take over 5 s to join one that is 600 ms away](join-across-600-ms.md)
- [A kickoff at an edge with a few viewers was refused for some seconds](kickoff-refused.md)
- [A zone that fails over across a long, lossy link runs over 1 s behind live](late-after-a-far-failover.md)
- [Late calls freeze healthy edges, again and again](late-calls-freeze-healthy-edges.md)
- [A browser may stand or stay black after an unlucky start](late-first-frames.md)
- [Export failed while a late segment outlasted a lifecycle rule](late-segment-outlasts-a-rule.md)
- [Two encoders whose video came after their audio repeated frames across a cut](late-video-repeats-across-a-cut.md)
- [Whoever used a leaked secret at a link port can seal tickets after the rotation](leaked-secret-keeps-seals.md)
- [Stock HLS players freeze when a layer or the audio stops](live-rendition-stops.md)
- [A lone sender is not asked for keyframes while most voters are silent](lone-sender-needs-voters.md)
- [Checks were loosened after they failed, or could not fail](loosened-checks.md)
- [After viewers' own loss, a backup on an unstated path refuses our clients](loss-burst-stops-migrations.md)
- [A viewer is moved again before its slow side stream has resumed](moved-again-before-a-slow-keyframe.md)
- [A nearly empty edge refused a dead edge's viewers as a rush](movers-refused-as-a-rush.md)
- [A mover without names passed over keyframes](movers-without-names.md)
- [An edge with a poor link is left late](narrowed-edge-is-left-late.md)
- [Chromium's own player cannot join a new stream](native-player-cannot-join-a-new-stream.md)
- [Chromium's own player often cannot join if keyframes are 4 s or more apart](native-player-cannot-join-long-groups.md)
- [Chromium's own player goes back to where it joined after a break](native-player-goes-back-after-a-pause.md)
- [Chromium's own player fails if it has loaded everything before it plays](native-player-loads-before-it-plays.md)
- [An edge's death uncovered other edges' sessions for a quarter of a second](new-panel-uncovers-sessions.md)
- [A sender that takes no keyframe requests got no goodbye](no-goodbye.md)
- [The player's offers all went into one dead HTTP/2 connection](offers-in-a-dead-connection.md)
- [Stopping a sender just after starting its successor stops the picture for a group](old-sender-stopped-too-soon.md)
- [With every origin down, edges work harder than they did sending](outage-costs-more-than-sending.md)
- [An overstated path freezes viewers when a crowd comes](overstated-path.md)
- [On a poor link, a picture stands or runs late](poor-links.md)
- [A distant viewer who failed over got a provisional seat beside sure ones](provisional-seat-for-a-far-mover.md)
- [A rolling restart after a rotation drops our own clients](restart-after-a-rotation-drops-our-clients.md)
- [A rush of viewers during a fault is sometimes answered late or wrongly](rush-during-a-fault.md)
- [A fleet with 2,000 streams did not recover from saturated cores](saturated-tournament-does-not-recover.md)
- [Some peers fill the send buffer that all share](send-buffer.md)
- [A crowd of senders stalled the other origins](senders-crowd-stalls-origins.md)
- [On a path shaped by a token bucket, a full edge never settled](shaped-path-never-settles.md)
- [Viewers behind one provider's congested link kept freezing](shared-bottleneck-never-settles.md)
- [A path that narrows behind a short queue sheds viewers who fit](short-queue-sheds-viewers-who-fit.md)
- [A viewer is slow to rise to a layer that just fits its link](slow-rise-to-a-snug-layer.md)
- [`links/snug` fails in some runs](snug-link.md)
- [A sender whose picture had stopped lost its sound when it published again](sound-waits-for-a-picture.md)
- [Frames that an outage had held up were taken for live](stale-frames-taken-for-live.md)
- [A damaged packet that reads as an SPS stops the video](stray-sps-stops-video.md)
- [A backup wins the succession of a session that it has just forgotten](succession-won-for-a-forgotten-session.md)
- [A takeover on the default trail freezes video for over 3 s](takeover-skips-the-default-trail.md)
- [Tests need a prompt machine](tests-need-a-prompt-machine.md)
- [On a busy edge, viewers on thin links ran over 1 s late](thin-link-late-after-repair.md)
- [A tied panel elects no living backup](tied-panel-elects-no-backup.md)
- [A client that crossed a split with a timestamp alone saw pictures again](timestamp-alone-across-a-split.md)
- [A full parent's trial of one more child stalls those that it feeds](trials-stall-seated-children.md)
- [A turned camera lay on its side in HLS and recordings](turned-camera-is-sideways-in-hls.md)
- [A split let two origins ask one encoder together](unranked-connection-in-a-split.md)
- [An edge on loopback said `full` to joiners on jittery links](untimed-trains.md)
- [Usage can read lower than before while an origin is out of reach](usage-is-lower-in-a-fault.md)
- [A zone that wakes freezes the other zones' viewers](waking-zone-freezes-the-others.md)
- [A webhook is given up once its stream has 32 later ones](webhook-given-up-for-later-ones.md)

## Fixed

- [A filter that is empty or undecodable lists everybody](a-bad-filter-lists-everybody.md)
- [Ending one session ended its page's other players at their next migration](a-bar-ends-other-players-at-a-migration.md)
- [A sender's break counts as recorded time](a-break-counts-as-recorded.md)
- [A crowd that asked again kept the fleet down, and was sent to the tree](a-crowd-that-asks-again-keeps-the-fleet-down.md)
- [Our clients wait 15 s for a dead address](a-dead-address-costs-15-s.md)
- [A drain stops stock browser players for 16 s](a-drain-stops-stock-players-for-16-s.md)
- [A forged alert can hide a goodbye](a-forged-alert-can-hide-a-goodbye.md)
- [Both of a gateway's sessions end up at one origin](a-gateways-sessions-share-an-origin.md)
- [SIGHUP or SIGUSR1 ends an edge's covered sessions](a-hang-up-ends-covered-sessions.md)
- [A heavy feed starved a crowded edge](a-heavy-feed-starves-a-crowded-edge.md)
- [A storm of keyframe requests freezes whole edges](a-keyframe-request-counts-as-a-freeze.md)
- [After an edge's death, lines lack the first frame and layer seconds](a-line-lacks-its-first-frame.md)
- [No backup covers the sessions of a zone that is lost whole](a-lost-zone-is-not-covered.md)
- [Some of a lost zone's viewers miss the standby sender's first keyframe](a-lost-zone-misses-the-first-keyframe.md)
- [A field that was moved stopped migrations between releases](a-moved-field-stopped-migrations-between-releases.md)
- [A rush at an empty edge sets its pace to zero, and a shard spins](a-pace-of-zero-spins-a-shard.md)
- [A packager that misses a change of sender lists gaps where another has segments](a-packager-lists-gaps-for-what-it-missed.md)
- [A surge that was over kept a sixth of a stated link idle](a-past-surge-keeps-a-stated-link-idle.md)
- [A sender's pause empties the live playlist of AAC](a-pause-empties-the-aac-playlist.md)
- [A viewer whose video is paused could never end a probation](a-paused-viewer-never-ends-a-probation.md)
- [An edge that has all streams again hands its viewers to a backup that lacks one](a-plan-outlives-its-lack.md)
- [A replaced sender returns on its old session](a-replaced-sender-returns-on-its-old-session.md)
- [A commentary that plays a file stayed silent after a restart](a-replayed-commentary-stays-silent.md)
- [A file that a gateway adds H.264 to stays off the air when it is sent again](a-replayed-file-with-h264-beside-stays-off-air.md)
- [An origin with 1,000 senders is called unreachable](a-report-outgrows-its-call.md)
- [A return from a replay takes a failover seat](a-return-from-a-replay-takes-a-failover-seat.md)
- [A page that returns to a stream repeats its pictures and messages](a-return-repeats-pictures-and-messages.md)
- [A few viewers of a full edge freeze when its backup returns](a-returning-backup-costs-a-full-edge-frames.md)
- [A lifecycle rule took the section of a size that a sender had returned to](a-rule-takes-a-returned-sizes-section.md)
- [A loss that all viewers share lowers hundreds of them for 20 s](a-shared-loss-lowers-groups.md)
- [An offer that was held up ended its client, or was answered too late](a-slow-offer-ends-the-client.md)
- [A slow renewal made a sound edge abort a handshake](a-slow-renewal-aborts-a-handshake.md)
- [A slow retry displaces a newer sender](a-slow-retry-displaces-a-newer-sender.md)
- [A loss on the uplink moves a stock player to another codec for good](a-stock-player-is-moved-to-another-codec.md)
- [A test depends on a map's order](a-test-depends-on-a-maps-order.md)
- [A viewer that is sent nothing makes its edge spin](a-viewer-that-is-sent-nothing-makes-the-edge-spin.md)
- [A voter does not know its own host name](a-voter-does-not-know-its-name.md)
- [A node that had just started knew nothing of absent members](absent-members-unknown.md)
- [A setting that was added to the watch page's fragment did nothing](added-setting-needs-a-reload.md)
- [The admin commands fail inside a pod](admin-address-in-brackets.md)
- [Alerts missed a first burst, and a standby's setting](alerts-that-miss.md)
- [A passing shortage ended stock players' sessions for good](an-estimate-ends-stock-players.md)
- [One stream that a client cannot decode stops its others for good](an-undecodable-stream-stops-the-others.md)
- [A Kubernetes update takes the standby's origin too soon](an-update-outruns-ffmpeg.md)
- [A node that has not met the fleet calls its answers whole](answers-call-themselves-whole.md)
- [Five answers differed from the manual](answers-differed-from-the-manual.md)
- [`feed.py` did not wait for an origin, and the publish page left `apart` out](apart-not-heeded.md)
- [The player's API took no account of a replay](api-ignores-a-replay.md)
- [An arbiter's votes grow without bound](arbiters-votes-grow.md)
- [An edge doubled its audience a second after the last step had filled its path](audience-doubles-after-trouble.md)
- [A stream with no video line falls silent after a migration](audio-only-viewer-silent-after-a-migration.md)
- [The autoscaler's figure shrank a zone until it was full](autoscaler-forgot-the-reserve.md)
- [A feed in AV1 airs for 4 s before it is converted, at each start](av1-airs-before-its-conversion.md)
- [A stream with AV1 alone fails beside edges of 0.7.1](av1-beside-older-edges.md)
- [AV1 by SRT goes on air as audio alone](av1-by-srt-becomes-audio.md)
- [A backup knows a session by the streams of its offer](backup-knows-only-the-offer.md)
- [A session goes to a backup that lacks one of its streams](backup-lacks-a-stream.md)
- [A backup played past a drain's cursor, and the next edge repeated those frames](backup-plays-past-a-drain.md)
- [Second backups crowd onto 24 edges](backups-crowd-onto-few-edges.md)
- [Backups kept a viewer's old address](backups-keep-an-old-address.md)
- [A session loses its backups for good](backups-lost-for-good.md)
- [One backup asks for a keyframe too early for another](backups-miss-a-movers-keyframe.md)
- [One bad keyframe ends a recording](bad-keyframe-ends-a-recording.md)
- [A bad line and a restart let a holder back in](bad-line-at-a-start.md)
- [A healthy edge hands over a viewer whose own link is bad](bad-link-hands-a-viewer-over.md)
- [Bad paths to some children made a parent shed the healthy ones](bad-paths-shed-the-healthy.md)
- [The shipped haproxy.cfg often did not retry an encoder's offer](balancer-does-not-retry.md)
- [Behind the balancer, a frozen door held movers, or sent them abroad](balancer-feeds-a-silent-door.md)
- [No standby took over from an origin whose media did not get out](beats-without-media.md)
- [A prefix was stripped twice, and HTTPS was taken for HTTP](behind-a-balancer.md)
- [A bid cured the starvation that it rested on](bid-cures-its-starvation.md)
- [A primary without a whole frame held a good standby back](bidder-without-frames.md)
- [A rise of the bitrate froze most viewers of a full link](bitrate-rises.md)
- [A stream with no picture became the main one at every new session](blank-main-picture.md)
- [Newcomers who cannot connect make a rolling restart end every stock session](blocked-newcomers-end-a-drains-sessions.md)
- [After two blocked viewers, an edge granted a crowd more sessions than it had seats](blocked-viewers-mislead-doors.md)
- [A sender came and went unreported while an origin was silent](brief-sender-has-no-webhook.md)
- [A bucket's URL with one slash records to a local folder](bucket-with-one-slash.md)
- [A door that was behind sent a crowd round doors that were as busy](busy-door-sends-a-crowd-round.md)
- [A busy edge gives our reconnecting clients no backups](busy-edge-gives-no-backups.md)
- [A burst of loss that ended behind a keyframe cost another 0.7 s](burst-behind-a-keyframe.md)
- [Bursts of loss on a sparse stream lowered thousands of viewers for up to 40 s](bursts-pass-for-a-shared-link.md)
- [Busy edges are emptied onto other busy edges](busy-edges-empty-onto-each-other.md)
- [A busy node could not catch up after a change of relay](busy-node-could-not-catch-up.md)
- [The Varnish rules refuse a Bearer token](cache-drops-bearer-tokens.md)
- [A replay opens the lesser of two recordings, or denies that there is one](cache-offers-the-lesser-recording.md)
- [The Varnish rules refuse replays while no origin runs](cache-refuses-replays-without-an-origin.md)
- [The cache shares one viewer's refusal](cache-shares-one-viewers-refusal.md)
- [The player decoded captions twice, and showed a former sender's](captions-come-again.md)
- [Behind a deep queue, catching up kept the fleet dark](catching-up-fills-a-queue.md)
- [A certificate that no client accepts gets no warning](certificates-that-clients-reject.md)
- [A good chain was refused, and a cut one taken](chain-misjudged.md)
- [A change of layer asked for a keyframe that it could not use](change-asks-too-near-a-keyframe.md)
- [`check --viewers` counted room that the edges did not give](check-counted-room-that-edges-refuse.md)
- [`check` gave a run faults that it never had](check-invents-faults.md)
- [`check` passed a fleet whose encoder had died while it measured](check-judged-an-old-view.md)
- [`check` and `status` passed fleets that one loss ends](check-passed-single-points-of-failure.md)
- [The check passed a stream that had only one gateway](check-passes-a-lone-gateway.md)
- [Another session's check silenced a viewer's address](check-takes-an-address.md)
- [A choice that was made just before an edge failed was lost](choice-lost-as-an-edge-fails.md)
- [What a seated viewer added passed neither admission nor the ledger](choices-pass-no-ledger.md)
- [A clip begins on the lowest layer](clip-begins-on-the-lowest-layer.md)
- [A replay with from= lacked a lower layer's first seconds](clip-of-a-lower-layer-begins-late.md)
- [Closing a segment races with a playlist](closing-a-segment-races-with-a-playlist.md)
- [A viewer got no reason when its stream turned to a codec that it lacked](codec-turns.md)
- [All commentaries play at once while their stream is away](commentaries-without-their-stream.md)
- [A stock hls.js that plays a commentary can stop at a change of sender](commentary-plays-through-a-hole.md)
- [Two common forms of AAC went on air silent](common-aac-was-silent.md)
- [Compilers ran beside the tests in real time](compilers-ran-beside-tests-in-real-time.md)
- [A connected sender's long break takes its full time](connected-senders-break-takes-time.md)
- [The bound on connections drops HLS viewers who are being served](connection-bound-drops-hls-viewers.md)
- [A door closed a connection under its client's next request](connection-closed-early.md)
- [A new container took a stopped packager's state directory](container-takes-another-roles-directory.md)
- [The player's controls did not fit a phone](controls-overflow-a-phone.md)
- [A conversion that was made smaller stayed so](conversion-stays-small.md)
- [A folder with several takes that is copied back loses what came meanwhile](copied-back-folder-counts-takes-apart.md)
- [Another packager's retention came with its files](copied-retention-hides-a-recording.md)
- [One corrupt SPS led every later keyframe](corrupt-sps-kept.md)
- [An edge that changed its relay was counted twice, and spread its stream](counted-at-two-relays.md)
- [A crowd doubles on a path that its requests fill](crowd-doubles-beside-its-requests.md)
- [An edge that was only crowded emptied itself onto peers that were nearly full](crowded-edge-is-emptied.md)
- [With a spare origin, one cut link left an edge's viewers dark](cut-beside-a-spare-origin.md)
- [One cut link darkened the stream that still arrived, for viewers of several](cut-darkens-a-viewers-other-streams.md)
- [One cut link darkened the viewers of a stream that still reached every edge](cut-darkens-other-streams.md)
- [A cut edge connects a viewer without backups](cut-edge-connects-without-backups.md)
- [A frame that its sender cut short went out as whole](cut-frame.md)
- [A packager without a feed ends a live event's replay](cut-off-packager-ends-a-replay.md)
- [An origin sends a false end for another that it cannot call](cut-origin-ends-anothers-stream.md)
- [A door never replaces a damaged certificate](damaged-certificate-is-never-replaced.md)
- [A damaged segment in a spool replaced another packager's good one](damaged-spool-overwrites-good-media.md)
- [ffmpeg was dark for 6 s after its NAT changed address](dark-until-next-check.md)
- [A Go client sent every offer into a dead HTTP/2 connection](dead-http2-connection.md)
- [A dead idle origin delayed the webhook of an end](dead-idle-origin-delayed-an-end.md)
- [A viewer on a nearly dead link counted as frozen only half of the time](dead-link-counted-as-playing.md)
- [A dead node with another list of voters blocked all requests](dead-rival-voter.md)
- [A dead encoder was on air or standing by for 30 s](dead-sender-state.md)
- [An edge that dies just after losing renewals leaves sessions behind](death-after-lost-renewals.md)
- [Refusals multiply, because decoded structs share their maps](decoded-structs-share-their-maps.md)
- [A deleted recording is called unavailable once a packager has left](deleted-recording-called-unavailable.md)
- [Stock viewers got delta frames without their references during ICE restarts](delta-frames-after-a-jump.md)
- [The check of a device fails healthy browsers](device-check-fails-healthy-browsers.md)
- [The player on the device check had no stylesheet](device-check-has-no-stylesheet.md)
- [A keyframe that a client has discarded is sent again](discarded-keyframe-is-sent-again.md)
- [The right sender was thrown off for good](dismissed-on-weak-evidence.md)
- [A picture counted as disposable though leaving it out damaged the next ones](disposable-picture-takes-a-number.md)
- [A door took an edge that held its offer in line for one that did not answer](door-gives-up-an-offer-in-line.md)
- [A restart of the only origin brought an older message back as the latest](door-offers-an-old-message.md)
- [A door said `full` in the name of an edge that was only measuring](door-says-full-of-an-estimate.md)
- [A packager's own downtime leaves no trace in its recording](downtime-is-not-counted.md)
- [A drain across a split showed pictures and sound twice](drain-across-a-split.md)
- [A drain during a change of origin costs a keyframe](drain-at-a-change-of-origin.md)
- [A drain while the only origin is down loses the audience's totals](drain-beside-a-dead-origin-loses-totals.md)
- [`drain` counted on a recorder that could write nothing](drain-counts-a-failing-recorder.md)
- [A drain did not warn that stock viewers would find no seat](drain-counts-movers-seats.md)
- [`drain` counted seats that a zone's doors would not give](drain-counts-other-zones.md)
- [A drain cut the sound](drain-cuts-sound.md)
- [A stock client that joins in a rolling restart loses its session at the next step](drain-does-not-await-a-first-recall.md)
- [A drain ends stock sessions while their only other edge is cut off](drain-does-not-outwait-a-cut.md)
- [A drain dropped the messages in the player's buffer](drain-drops-buffered-messages.md)
- [A drain called itself done before its packager had heard of the ends that it caused](drain-ends-before-its-own-ends.md)
- [A drain ends the sessions of stock clients that are still connecting](drain-ends-connecting-sessions.md)
- [`drain` does not warn of the last packager](drain-ignores-packagers.md)
- [`drain` does not warn that the other edges lack packets](drain-ignores-packets.md)
- [A drain left orders, usage and segments in memory behind](drain-leaves-orders-and-usage.md)
- [A drain called a packager empty while its spool had the only copy](drain-leaves-the-spool.md)
- [A drain left viewers of a slow, silent stream dark](drain-of-slides.md)
- [A drain with no answer was reported as a success or a failure](drain-outcomes.md)
- [Replacing the edges one by one ended every stock session, without a warning](drain-stranded-stock-players.md)
- [A drain's cursor was taken for one from a lost timeline](drain-taken-for-lost-timeline.md)
- [A drain sent viewers to an empty edge of a fleet that packs its audiences](drain-undoes-packing.md)
- [`drain` did not warn of every loss](drain-without-warning.md)
- [A drained edge kept a cut-off sender on air, and everyone was dark](drained-edge-keeps-a-sender-on-air.md)
- [A drained origin's senders ran into the doors' limit](drained-senders-hit-the-limit.md)
- [A draining node took a sender and then closed it](draining-node-takes-a-sender.md)
- [Clients drifted away from the address that they were given](drifting-through-doors.md)
- [The session log says `moved` of sessions that were dropped](dropped-sessions-are-logged-as-moved.md)
- [An earlier timeline is not recorded](earlier-timeline-is-not-recorded.md)
- [A session that is handed over before its first frame waits for a new keyframe](early-hand-over-skips-the-cache.md)
- [An edge panics while viewers leave](edge-panics-as-viewers-leave.md)
- [A store that lost its disk spoiled the rest of a live recording](emptied-store-spoils-the-rest.md)
- [Empty repairs prolong a freeze of H.265 in Chromium](empty-repairs-stall-h265.md)
- [The Go publisher asked its encoder twice, and after false alarms](encoder-asked-twice.md)
- [Viewers of an ended broadcast still counted](ended-broadcast-keeps-its-viewers.md)
- [When the chosen commentary ended, another language played](ended-commentary-gives-way-to-another.md)
- [Streams that ended together stayed listed](ended-streams-stayed-listed.md)
- [An error message in the secret file became a node's only secret](error-message-becomes-the-secret.md)
- [Evening out went wrong beside an edge whose calls were cut](evening-out-beside-a-cut-edge.md)
- [A long recording is slow to replay, and loses to a short one](every-request-parses-the-recording.md)
- [An expected failure hid crashes and damaged frames](expected-failures-hid-worse.md)
- [A restored backup that expires takes a newer take with it](expired-backup-takes-a-newer-take.md)
- [Retention sets a replay's numbers back to 0](expired-layer-loses-its-numbers.md)
- [An export that was sent again brought its old timed messages](export-brings-old-messages.md)
- [An export excuses missing files before a change of sender](export-excuses-a-hole-before-a-new-sender.md)
- [An export follows a layer that has stopped](export-follows-a-stopped-layer.md)
- [`export` passes a damaged initialisation section](export-passes-a-damaged-init.md)
- [An export passes a damaged segment](export-passes-a-damaged-segment.md)
- [An export takes damage for a live copy](export-passes-over-damage.md)
- [A viewer who failed over lost the gap's timed messages](failover-loses-timed-messages.md)
- [After an outage, a player whose token has expired says `unauthorized` for good](fallback-looks-without-its-ticket.md)
- [A session that migrates in a split also gets a line that says `edge-failed`](false-edge-failed-line.md)
- [A door said `full` without knowing it of the fleet](false-full.md)
- [The pages gave false reasons and states](false-states-on-the-pages.md)
- ["Your connection is too slow" flashed when a sender came back](false-too-thin.md)
- [Far arbiters stop a healthy edge, and slow migrations](far-arbiters.md)
- [A front door far from the tree never became ready](far-door-is-unfed.md)
- [A viewer who goes home can miss a few frames](far-move-skips-frames.md)
- [A distant newcomer whose edge failed in the handshake waited 3.5 s](far-newcomer-loses-its-edge.md)
- [A draining origin's door gave up on a far origin that had granted the offer](far-origin-granted-too-late.md)
- [One far relay made every takeover late](far-relay-delays-takeover.md)
- [A far zone slowed every takeover](far-zone-slows-takeovers.md)
- [A fast sender shifts a stream's later times](fast-sender-shifts-the-times.md)
- [feed.py lost RTMP's audio, and never reopened a session](feed-audio-and-lost-sessions.md)
- [`feed.py` left the air when the balancer was down](feed-ends-with-balancer.md)
- [A feed that was on air was `lost` after a rotation](feed-lost-after-a-rotation.md)
- [A GStreamer session that had waited put old media on air](feed-replays-its-wait.md)
- [The few viewers that a narrowing has left overfill the path](few-who-are-left-overfill-the-path.md)
- [The start of an ffmpeg stops the packager](ffmpegs-start-stops-the-packager.md)
- [A chain or a secret that was cut short replaced the good one](files-cut-short.md)
- [Filler on a still picture closed the session](filler-closes-session.md)
- [The fleet page's filter of broadcasts misleads](filter-of-broadcasts.md)
- [Firefox connects without checking its backups, and so cannot migrate](firefox-connects-before-it-checks-a-backup.md)
- [A door could stop ordering its first certificate](first-certificate-given-up.md)
- [The first entry of a take changes after it was listed](first-entry-of-a-take-changes.md)
- [When a link narrowed, the first limit silenced a few viewers](first-limit-silences-a-few.md)
- [Most flaws of a large run had no kind](flaws-without-a-kind.md)
- [The fleet page and a history give false figures and reasons](fleet-page-gives-false-figures.md)
- [A flood of senders delays an origin's older streams](flood-of-senders-delays-others.md)
- [A few flooding viewers cost an edge 50 MB](flood-takes-the-reserve.md)
- [The test of a connection's memory counted some of its own clients](footprint-test-counted-clients.md)
- [A cut-off node that the fleet has forgotten is not named](forgotten-node-not-named.md)
- [Frames left out messages that had been confirmed](frames-left-messages-out.md)
- [Viewers freeze again after a path has narrowed](freezes-after-a-narrowing.md)
- [A session's line counted ten times the freezes that its browser had](freezes-are-overcounted.md)
- [Sessions counted as covered that would not have outlived their edge](full-backup-counts-as-cover.md)
- [An edge said `full` by a limit that it had probed only under a crowd's requests](full-by-a-limit-probed-in-a-rush.md)
- [An edge said `full` while it kept part of a learnt path free](full-by-a-cautious-estimate.md)
- [After 8,192 past streams, new ones never went on air](full-catalog-stopped-new-streams.md)
- [A door says `full` for an estimate's last seat](full-for-an-estimates-last-seat.md)
- [A burst cost a feed its standby for good](gateway-gave-up-its-standby.md)
- [The gateway's readiness and refusals hid their causes](gateway-misreported-refusals.md)
- [The gateway took each RTMP message for a picture](gateway-took-slices-for-pictures.md)
- [Go live shows the frame from before the rewind](go-live-shows-an-old-frame.md)
- [Good files of revocations were refused on a guess](good-revocations-refused.md)
- [Good tokens were called damaged](good-tokens-called-damaged.md)
- [A sender's goodbye was lost if its door had gone](goodbye-lost-with-its-door.md)
- [The goodbyes of a silent edge's viewers filled a door](goodbyes-fill-a-door.md)
- [A good token was refused at a move](grace-at-a-move.md)
- [Our GStreamer programs send a layer late, and ask for no repairs](gstreamer-examples-are-misconfigured.md)
- [A GStreamer sender's sound was now and then aligned by a guess](gstreamer-reports-rarely.md)
- [A viewer's guess falls short of a drain's cursor](guess-short-of-a-drain.md)
- [H.265 with B-frames and no composition times passes out of order](h265-order-judged-by-timestamps.md)
- [A half-copied file threw out somebody else](half-copied-revocations.md)
- [A hand-over just after a cut goes on without its keyframe](hand-over-just-after-a-cut.md)
- [A hand-over just after a change of sender repeats an audio frame](hand-over-repeats-an-audio-frame.md)
- [While a main stream was off the air nobody was handed over, and then all at once](hand-overs-pile-up.md)
- [Nobody aborts a handshake at an edge that dies a second after its start](handshake-at-a-new-edge.md)
- [A handshake was answered on a path that loses replies](handshake-on-wrong-path.md)
- [A peer that hangs its handshake's reader would hold up others for 20 ms](hanging-handshake.md)
- [An HDR stream's index called it SDR](hdr-index-says-sdr.md)
- [An edge keeps a migrated viewer who is heard, but cannot hear it](heard-viewer-cannot-hear.md)
- [An edge that began to drain lost a session that was on its way to it](heir-begins-to-drain.md)
- [A session is given to a backup that cannot serve it](heir-cannot-serve.md)
- [A brief split ends the stock sessions that have just migrated](heir-enters-a-lapsed-pact.md)
- [An edge that cannot measure a migrated viewer's link picks the wrong layer](heir-picks-the-wrong-layer.md)
- [An heir's backup could begin within the first owner's longer term](heirs-backup-begins-within-a-longer-term.md)
- [A request that the primary's path holds arrives beside the standby's](held-request-meets-the-standbys.md)
- [A node that was often held up never became ready beside a silent origin](held-up-node-never-ready.md)
- [A caster who came back from an outage still replaced her successor](held-up-offer.md)
- [Interlaced HEVC is shown at half its height](hevc-fields-at-half-height.md)
- [A hidden player did not hear of a stream's end after a failover](hidden-player-misses-the-end.md)
- [An edge most of whose sessions were hidden never found its path full](hidden-players-outvote-those-who-watch.md)
- [An edge's history kept every offer that never connected](history-keeps-unconnected-offers.md)
- [Players are sent to a balancer that has no HLS](hls-is-listed-at-the-balancer.md)
- [A stock HLS player never starts, for one stream in about fifteen](hls-loses-its-first-group-to-rounding.md)
- [An export lists holes that it does not have, and begins one too late](holes-that-a-copy-has-filled.md)
- [Two kinds of hole went unnamed, and a goodbye was vouched for on old state](holes-that-went-unnamed.md)
- [Among dead doors, a client asked its own address once in 21 s](home-asked-too-rarely.md)
- [Idle HTTP/2 connections took four times the bound on memory](http2-memory.md)
- [Nothing warned of a state directory that hung](hung-state-directory.md)
- [A session is lost if its edge fails during an ICE restart](ice-restart-uncovers-a-session.md)
- [An HLS index listed only audio before a sender's first keyframe](index-before-the-first-picture.md)
- [The lab misplaced the SRTP indexes of an edge that got a session back](index-tap-misplaces-a-returning-edge.md)
- [Appending a name joined it to the last](joined-names.md)
- [A viewer who joined late in a long group lost it while catching up](joiner-loses-a-long-group.md)
- [Joins wait too long at a core that is full](joins-at-a-slow-core.md)
- [After a zone's loss nobody could be revoked](keepers-of-revocations-in-one-zone.md)
- [A key with an empty certificate served plain HTTP in silence](key-without-certificate.md)
- [The keyframe that would end a standstill was not repaired](keyframe-after-a-lost-one-is-forgone.md)
- [A keyframe that both connections waited for was shown by neither](keyframe-lost-between-connections.md)
- [An edge that is cut from its viewers uses up their next keyframe](keyframe-sent-into-a-cut.md)
- [Many keyframes at once overflowed an origin's socket](keyframes-overflow-an-origins-socket.md)
- [A site's keys in force differed from those that it published](keys-in-force-were-not-the-published-ones.md)
- [The lab passed a run in which nobody got any sound](lab-ignores-missing-sound.md)
- [The lab passed runs that had not done or measured what was asked](lab-passes-wrongly.md)
- [A ladder dropped captions](ladder-dropped-captions.md)
- [A ladder holds three pictures back, which is 3 s for slides](ladder-holds-slides-back.md)
- [A ladder keeps the old shape when only the aspect ratio changes](ladder-keeps-the-old-aspect-ratio.md)
- [A ladder kept the size and frame rate of its first pictures](ladder-kept-its-first-format.md)
- [A ladder's ffmpeg was killed before an intra refresh could finish](ladder-killed-during-a-refresh.md)
- [A ladder restarted ffmpeg at every keyframe](ladder-restarted-at-every-keyframe.md)
- [A short lapse of leases put a full path's viewers out of order](lapsed-lease-loses-the-queue.md)
- [Half a second at a sender's start or end can be missing without a hole](last-half-second-is-no-hole.md)
- [A replay's last take without video shows an earlier picture](last-take-shows-an-earlier-picture.md)
- [In a rush of joins, a few viewers had neither a picture nor a reason in 3 s](late-answers-in-a-rush.md)
- [A late copy of a call voids a backup](late-call-voids-a-backup.md)
- [A caller that fell behind stayed behind](late-caller.md)
- [Late calls between nodes ended the sessions of stock players](late-calls-end-sessions.md)
- [A change that was held up undoes a newer, confirmed one](late-change-undoes-a-newer-one.md)
- [A late layer held its viewers on the lowest](late-layer.md)
- [A take's last pictures lengthen a silence that the replay has listed](late-pictures-lengthen-a-listed-silence.md)
- [A door that woke from a pause posted an old message as the latest](late-post-became-the-latest.md)
- [A late write shortened a journal in the bucket for good](late-put-shortens-a-journal.md)
- [A backup never heard its viewer, and closed the session after 7 s](late-recall-takes-the-path.md)
- [A late renewal undid a newer one](late-renewal.md)
- [A standby that was too far behind to go on air passed for a good one](late-standby-counted-on.md)
- [An encoder that started late passed for a distant one](late-start-passes-for-a-long-path.md)
- [Viewers entered a publication at a keyframe without the owed messages](later-keyframe-lacks-owed-messages.md)
- [An edge gave up a layer just before the origin did](layer-left-before-its-repair.md)
- [A change of layer stepped back](layers-out-of-step.md)
- [A trail was measured in one direction only](lead-measured-one-way.md)
- [A takeover from a slow encoder froze browsers](leap-after-a-slow-encoder.md)
- [Viewers left a zone that had room, or were sent back to one that had none](leaving-a-zone.md)
- [The judge passed false refusals, and ignored a witness's wire after a cut](lenient-judge.md)
- [The player cannot start HLS once the node that served it has gone](libraries-go-with-their-node.md)
- [A test of VP8 failed by chance on a busy machine](libvpx-goes-by-the-clock.md)
- [A recording named segments that a lifecycle rule had deleted](lifecycle-rule-leaves-journals.md)
- [A lifecycle rule makes all of a long stream's recording unusable](lifecycle-rule-takes-the-init.md)
- [Only one origin told a sender of its limit](limit-at-another-origin.md)
- [Good viewers were refused for the failures of others](limit-by-address.md)
- [A session could add streams for ever](lines-outlast-the-token.md)
- [A test's node lost the link port that it had been given](link-port-taken-in-tests.md)
- [An edge that had not caught up ignored a revocation](list-ignored-until-caught-up.md)
- [A list that was written again and again never took full effect](list-never-settles.md)
- [A stream was listed a moment before an offer for it could be granted](listed-stream-refused-before-its-first-frame.md)
- [A listener lost its sound whenever another stream went live](listener-cut-by-new-stream.md)
- [A listener stays at an interim edge](listener-stays-in-the-interim.md)
- [An edge that lacked a stream answered for the whole fleet](lists-ignored-doubt.md)
- [Lists of sessions lack those that are migrating](lists-lack-migrating-sessions.md)
- [A live stream was unlisted while an edge had no frame of it](lists-lacked-streams-between-frames.md)
- [The edges' health made every load hint longer](load-hints-grew.md)
- [An edge that was alone in its zone kept no reserve](lone-edge-kept-no-reserve.md)
- [A viewer who came back at its turn was told "queued" again, with nobody ahead](lone-viewer-is-queued-again.md)
- [A nearly empty edge that stopped hearing its viewers kept them for 7 s](lone-viewer-on-a-deaf-edge.md)
- [A long break within a group of pictures](long-break-within-a-group.md)
- [One long entry hung a request to revoke](long-entry-hangs-a-revocation.md)
- [In a long group, a newcomer got `not-live`, or a session without a picture](long-groups.md)
- [A node that returned read the whole list again](long-list-sent-whole.md)
- [After an outage of over 32,768 packets the picture never came back](long-outage.md)
- [A long takeover or a stalled sender lost confirmed messages](long-takeover-loses-messages.md)
- [Ctrl-C did not stop the manual's ffmpeg loop](loop-survives-ctrl-c.md)
- [The last round of a loop was taken for a trail](loop-taken-for-a-trail.md)
- [A burst of joins was placed unevenly](lopsided-placement.md)
- [A recording loses frames uncounted if the sender changes or ends meanwhile](loss-at-a-change-is-not-counted.md)
- [A dead node left `status` in a rolling restart of the others](lost-node-leaves-the-status.md)
- [The Go client froze for another group if it lost a backup's first packet](lost-start-after-a-migration.md)
- [An offer of H.265 Main 10 is refused as no H.265](main-10-offer-refused.md)
- [Commands of the manual destroyed a secret and a recording](manual-overwrites.md)
- [A byte order mark made one secret two keys](mark-in-a-secret.md)
- [A token's `max_layer` ranked whatever layers were in sight](max-layer-ranked-what-was-in-sight.md)
- [Any sender's media could stand in for its Finished](media-for-finished.md)
- [Doors shun an edge for seconds after viewers can reach it again](mended-edge-is-still-shunned.md)
- [A confirmed message was overtaken at a takeover](message-overtaken-at-a-takeover.md)
- [Confirmed messages were dropped, and a refused one was delivered](messages-had-no-owner.md)
- [A starting door could crash on the map of its methods](methods-race-as-a-door-starts.md)
- [A migrated viewer misses a keyframe that a reconnecting one gets](migrant-misses-a-keyframe.md)
- [A migrated session that is asked to move repeats a second of audio](migrated-session-hints-zero.md)
- [With migration, a neighbour's death freezes viewers on a narrow path](migrations-overflow-a-narrow-path.md)
- [A few bad links made an edge throw out everyone else](minority-limits-the-edge.md)
- [A node became ready in a fleet of a much older release](misfit-without-a-greeting.md)
- [A door that missed the last step of a rotation accepted the removed secret](missed-rotation-keeps-a-secret.md)
- [A recording lacks AAC without a warning](missing-aac-is-not-counted.md)
- [A live copy's missing files spoiled the recording that it was copied into](missing-files-displace-present-ones.md)
- [A recording that lacks files is served or exported as if it were whole](missing-files-taken-for-the-truth.md)
- [A fleet that lacks a voter refuses tokens, and its log says nothing](missing-voter-is-not-named.md)
- [A publish link with a mistyped priority key replaced the sender on air](mistyped-priority-key.md)
- [Nodes of two releases worked together](mixed-releases.md)
- [A move from one fleet to another showed pictures twice, or blamed the link](move-between-fleets.md)
- [A viewer that moved while it caught up lost a whole group](move-while-catching-up.md)
- [A viewer who is failing over can be queued at a very slow edge](mover-queued-at-a-very-slow-edge.md)
- [A viewer who was failing over waited behind the refused crowd, for room that was only reserved](mover-waits-behind-the-crowd.md)
- [A takeover muted a healthy sender for a whole group](muted-for-a-guess.md)
- [A muted viewer ended for good if it moved while its stream was sound alone](muted-mover.md)
- [Revoking `ann#1234` threw out `ann`](name-cut-at-a-hash.md)
- [A name that began with a sign could not be revoked](name-with-a-sign.md)
- [Two edges of one name are counted twice](namesakes-are-counted-twice.md)
- [Two relays of one name hang the others](namesakes-hang-relays.md)
- [One origin's narrow uplink left both relays unfed](narrow-origin-unfeeds-relays.md)
- [A frame came just over 1 s late when a relay's uplink narrowed](narrowed-relay-makes-a-frame-late.md)
- [A path that narrows just before a keyframe sheds viewers who fit](narrowing-before-a-keyframe-sheds.md)
- [The manual did not say that native apps distrust a relay with `--acme`](native-apps-distrust-the-relay.md)
- [Without Media Source, our player showed pictures again as it changed to HLS](native-hls-repeats-pictures.md)
- [Chromium's own player failed at its second join, or at a join during a pause](native-player-fails-at-its-second-join.md)
- [Chromium's own player has sound and picture apart](native-player-is-out-of-step.md)
- [A rolling restart ends the sessions of a few very near viewers](near-viewer-loses-its-backups.md)
- [A sender without markers was asked for a packet after each frame](needless-nacks.md)
- [Half of ffmpeg 8.0's starts failed with a bad certificate](negative-serial.md)
- [One lost keyframe request kept a sender off the air for good](never-asked-again.md)
- [A door that had not met its fleet said that sessions did not exist](new-door-denied-sessions.md)
- [A revocation passed over a door that had just started](new-door-passed-over.md)
- [A restarted edge's first viewers get no backups](new-edge-gives-no-backups.md)
- [An edge's viewers get no backups in its first half second](new-edge-has-no-backups.md)
- [A node under a new name admits the holders that it had revoked](new-name-loses-revocations.md)
- [A new relay had nothing from before its fetch](new-relay-lacked-earlier-chunks.md)
- [A new secret or host name gave a node an empty state directory](new-secret-or-host-name-loses-the-state.md)
- [A new sender's first keyframe waits for every session's leases](new-sender-waits-for-leases.md)
- [Newcomers go to an edge that no viewer reaches](newcomers-go-to-an-unreached-edge.md)
- [Beside a silent machine, a page whose stream had ended never found the next](next-stream-never-found.md)
- [`SpillwaySeatsRunningOut` cannot fire with a reserve](no-alert-with-a-reserve.md)
- [A newcomer in a split fleet was told of no door on the other side](no-door-across-a-split.md)
- [Behind haproxy, nobody reached a door while none was ready](no-door-is-ready.md)
- [After a zone was lost, a goodbye brought no end and no recording](no-end-beside-a-lost-zone.md)
- [While an origin is dead, ends are late or missing unless an upgraded edge runs](no-end-without-a-new-edge.md)
- [Packets arrived, no frame came of them, and the sender stayed on air](no-frames.md)
- [A session that ends while its lease has lapsed has no line](no-line-without-a-lease.md)
- [Viewers had neither a picture nor a reason](no-picture-no-reason.md)
- [In HLS no live stream took the place of one that had ended](no-stand-in-during-hls.md)
- [Noise passed for a repair, and true repairs for noise](noise-and-true-repairs.md)
- [Newcomers were told not-live while a standby was sending](not-live-with-a-standby.md)
- [Offers that never connect could fill a public fleet](offers-that-never-connect.md)
- [A client of 0.6.0 crashed its edge](old-client-crashes-its-edge.md)
- [A packager on an old state directory obeys an old order for a moment](old-disk-obeys-an-old-order.md)
- [A door of 0.7.1 ignores the limits of a plain watch token](old-door-ignores-limits.md)
- [A refused post from an old release's door overtakes a confirmed one](old-door-posts-late.md)
- [A silent node made the fleet view 2 s old](old-fleet-view.md)
- [Old frames return around HLS](old-frames-return-around-hls.md)
- [In a large fleet, a fault that all edges share made most of them degraded](old-loads-single-every-edge-out.md)
- [An old message stayed over the video after a fall back to HLS](old-message-over-hls.md)
- [An earlier narrower token's timer ends a session early](old-timer-ends-a-narrowed-session.md)
- [The newer of two senders was replaced by the older](older-sender-wins.md)
- [One wrong bit discarded all usage, and no reading said so](one-bit-discards-the-usage.md)
- [A session's requests went only to the door that granted it](one-door-for-a-session.md)
- [A door passed one edge's `draining` or `unfed` off as the fleet's](one-edge-speaks-for-the-fleet.md)
- [The doubt about one layer held up the viewers of all](one-layers-doubt-on-all.md)
- [One message or one track ended a whole feed](one-message-ended-a-feed.md)
- [A zone's only other edge drops sessions that would fit it 2 s later](one-neighbour-drops-sessions.md)
- [One seed of the simulation gave two different runs](one-seed-two-runs.md)
- [A sender that marks each slice went from one slice to several](one-slice-proves-nothing.md)
- [One stretch was listed as two holes](one-stretch-is-two-holes.md)
- [One track's timestamps, or one legal message, restarted or ended a feed](one-track-restarted-a-feed.md)
- [One origin's bad uplink made the whole fleet unfed](one-uplink-starves-all.md)
- [One viewer who still reached an edge kept all its stock viewers from migrating](one-viewer-hides-a-cut.md)
- [One viewer who keeps asking spends every keyframe request](one-viewer-spends-every-request.md)
- [The only copy of the latest message dies with its origin](only-copy-of-a-message-dies.md)
- [A restart of the only origin loses the peak](only-origin-loses-the-peak.md)
- [A viewer who is sent to an open group of H.265 sees damaged pictures](open-group-resets-nothing.md)
- [A sender's opening keyframe was thrown away](opening-keyframe-dropped.md)
- [Orders to start, repeat or stop a recording hid its holes](orders-hide-holes.md)
- [A full origin closed a whole crowd of senders, though some fitted](origin-closes-too-many.md)
- [An origin lost frames from 32 senders, with cores idle](origin-collapses.md)
- [An origin that missed a message kept the old one as the latest](origin-missed-a-message.md)
- [An origin that nobody could find took senders](origin-nobody-finds.md)
- [An origin that wakes during a takeover makes it begin again](origin-wakes-in-a-takeover.md)
- [Two origins took a stream from each other](origins-take-turns.md)
- [The player showed XDS and the text service as captions](other-services-shown-as-captions.md)
- [A short outage ended the session of an encoder that seldom sends its sets](outage-doubts-parameter-sets.md)
- [An outage of all origins was reported as a takeover](outage-of-all-origins-has-no-end.md)
- [An outage was taken for the end of a picture](outage-taken-for-end-of-picture.md)
- [After a split, one take hid what another had stored](overlapping-takes-hid-stored-time.md)
- [Overload on a starved machine broke P1 at a witness](overload-on-a-starved-machine.md)
- [A sender whose packets overtook each other was asked for a fifth of them again](overtaken-packets.md)
- [A newcomer's own outage had its handshake aborted](own-outage-aborts-a-handshake.md)
- [An outage of a lone viewer's link uses up its session's places](own-outage-uses-up-places.md)
- [Packagers on two sides of a split give two senders the same numbers](packagers-disagree-across-a-split.md)
- [A backup wins a pact, and nobody serves the session](pact-won-without-a-lease.md)
- [The watch page never forgets a move that was called off](page-never-forgets-a-move.md)
- [A page that had waited for minutes gave up for good](page-runs-out-of-peers.md)
- [Two alerts paged for viewers who had no trouble](pages-for-a-senders-trouble.md)
- [The pages gave false reasons](pages-give-false-reasons.md)
- [The pages speak of priorities while an operator's choice stands](pages-ignore-an-operators-choice.md)
- [Where two packagers' segments overlapped in part, one was dropped whole](partial-overlap-drops-a-segment.md)
- [The lab refused a run by hand that had a fault](parts-by-hand-refused.md)
- [A pause of 1.1 s at the origin stopped the picture for 3.4 s](pause-costs-a-window.md)
- [An origin that woke from a long pause closed a healthy sender](pause-counts-as-no-frames.md)
- [A pause inside a stored segment loses the pictures after it](pause-inside-a-stored-segment.md)
- [When every sender paused, healthy edges handed a few viewers over](pause-moves-healthy-viewers.md)
- [A paused origin delivered frames a second time](paused-origin-repeats.md)
- [An encoder that gave each PPS a new id went dark](picture-set-ids.md)
- [Pion connects without checking its backups, and so cannot migrate](pion-connects-before-it-checks-a-backup.md)
- [A stock Pion viewer was frozen for half of the time at 13% loss](pion-repeats-its-requests.md)
- [A player that was left as it opened a session was dead after Back](player-dead-after-back.md)
- [The player said "Not live" of a stream that was on air](player-false-not-live.md)
- [The player showed old pictures again after 30 s without one](player-forgets-cursor.md)
- [The player kept every peer connection that brought no picture](player-leaks-peers.md)
- [The player misread sound alone, an ended picture and a paused one](player-misreports.md)
- [The player takes ten times the bytes that it shows](player-takes-more-than-it-shows.md)
- [A playlist is cut to a remembered size](playlist-cut-to-a-remembered-size.md)
- [A post was confirmed before any disk had it](post-confirmed-before-a-slow-disk.md)
- [The origin kept the PPS of a frame that it dropped](pps-of-a-dropped-frame.md)
- [A mistyped key for the priority counted as none](priority-key.md)
- [Clients dropped a mistyped priority, and replaced the sender on air](priority-lost-in-the-client.md)
- [The stock hls.js test could miss a replay's first picture](probe-misses-a-first-picture.md)
- [A proxy's 404 costs a gateway its standby session](proxy-ends-a-waiting-standby.md)
- [A proxy's 404 ended the Go clients and the gateway's feeds](proxy-refusal-ends-clients.md)
- [A proxy's 404 counted as the store's word that an object is gone](proxys-404-counts-as-absence.md)
- [A public door or packager leaves service for want of voters](public-door-leaves-for-want-of-voters.md)
- [A public door sent its viewers to closed ones](public-door.md)
- [The publish page said "Live" while its origin did not hear it](publish-page-unheard.md)
- [A waiting Go publisher ignored the retry policy](publisher-retry-policy.md)
- [A player that was put back into the document at once stayed frozen](put-back-too-soon.md)
- [Drops in an interface's queue were not counted](queue-drops-not-counted.md)
- [Some migration schedules fail a rare seed](rare-seeds-of-migration.md)
- [A packager that started on a read-only disk records under the bare mount point](read-only-start-records-under-the-mount.md)
- [Reading one sender's slices froze every stream of its origin](reading-starves-an-origin.md)
- [A node that had started or woken was ready, and called a live stream not live](ready-too-soon.md)
- [A node that accepts no token looks ready, or dead](ready-while-refusing-tokens.md)
- [A node that had missed a rotation came back ready, and its 401 ended movers](ready-with-an-old-secret.md)
- [A door was ready though every edge that it could use was drained](ready-with-drained-edges.md)
- [The test of receipts had two seconds to spare](receipts-test-had-two-seconds-to-spare.md)
- [The encoder recipes hung, or took a stream back](recipes.md)
- [A replaced sender's reconnect took the stream back](reconnect-displaces.md)
- [A stock sender that kept reconnecting kept the others at an origin that nobody heard](reconnecting-sender-keeps-others-unseen.md)
- [A recorder drops a new stream as the fleet passes 8 streams](recorded-stream-dropped-at-the-ninth.md)
- [A live copy, a read-only start and a hanging disk](recorder-and-untried-disks.md)
- [A recording stops up to 4 s after its order](recording-stops-late.md)
- [Recordings that ended together were announced one at a time](recordings-announced-one-at-a-time.md)
- [A refusal ended more than its own offer](refusal-ends-session.md)
- [Newcomers are refused while the only other edge takes sessions over](refusals-during-a-takeover.md)
- [Refused offers over HTTP/2 evicted good requests](refused-http2-bodies.md)
- [An empty edge said `full` to those who waited for the start](refused-offers-book-the-path.md)
- [Deltas followed a picture that the Go publisher had refused](refused-picture.md)
- [A relay's pass did not follow its session](relay-pass-ignores-its-session.md)
- [A restarted relay was ready before it had its children's streams](relay-ready-before-its-streams.md)
- [A relayed path was shown as UDP](relayed-path-is-shown-as-udp.md)
- [A node of 0.7.1 can join a fleet that no longer guards against it](release-before-last-can-join.md)
- [The renditions of a replay or an export begin and stop apart](renditions-of-a-replay-begin-apart.md)
- [A site's token could not be renewed at an edge without a door](renewal-at-an-edge-without-keys.md)
- [A sender that had renewed was shown with its old holder](renewed-sender-old-holder.md)
- [Revoking a renewed token did not stop the player](renewed-token-not-revoked.md)
- [A renewed token cost the player its grace, or its main picture](renewed-token.md)
- [A packet lost during a burst of the bitrate was not repaired](repair-refused-at-stated-rate.md)
- [Requests for repairs swamped the sender's uplink](repair-storm.md)
- [The Go client can take a repair for a frame of another codec](repair-taken-for-another-codec.md)
- [A frame that had been given up was repaired 2 s late](repair-two-seconds-late.md)
- [An edge answered every repeat of a viewer's hello](repeated-hellos-were-amplified.md)
- [A repeated ICE restart got no credentials](repeated-ice-restart.md)
- [A repeated post reached viewers twice](repeated-post-came-twice.md)
- [A post that was repeated with its key during a cut came twice](repeated-post-numbered-twice.md)
- [A repeated offer with `replaces=` needs a seat of its own](repeated-replacement-is-refused.md)
- [A feed that repeats its parameter sets loses seconds as its conversion begins](repeated-sets-taken-for-a-start.md)
- [A conversion's next ffmpeg waited for a keyframe](replaced-ffmpeg-waited-for-a-keyframe.md)
- [A replaced session that migrates is never ended](replaced-session-outlives-a-migration.md)
- [A growing replay changes its gaps when the sound returns before the video](replay-lists-gaps-for-an-open-segment.md)
- [The player opens no replay without an edge and an origin](replay-needs-a-fed-edge.md)
- [A replay steps back at another packager](replay-steps-back-at-another-packager.md)
- [Replays go wrong where the video pauses and the sound goes on](replays-of-a-still-picture.md)
- [A moved viewer's timestamps went back by hours](reports-without-a-clock.md)
- [A request about a moving session gets a wrong answer](request-misses-a-moving-session.md)
- [Two keyframe requests reached the sender together](requests-after-a-stall.md)
- [Two origins asked one encoder within 2 s at a takeover](requests-at-a-takeover.md)
- [Both sides of a split fleet ask one encoder](requests-in-a-split.md)
- [A packager that restarts between two senders causes 404](restart-between-senders-ends-a-lineage.md)
- [A second encoder beyond a split passed for a restart](restart-beyond-a-split.md)
- [A quick restart of a packager loses frames that it has](restart-drops-the-overlapping-segment.md)
- [A restart after a rotation stops a public fleet's live HLS players](restart-forgets-retired-keys.md)
- [An origin that restarted in a split took its side for most of the fleet](restarted-origin-counts-its-own-side.md)
- [A restarted origin did not know the keys of earlier posts](restarted-origin-forgets-post-keys.md)
- [A replaced sender came back through a restarted origin](restarted-origin-lacks-the-cutoff.md)
- [A restarted packager ends the replay of an event that goes on](restarted-packager-ends-a-replay.md)
- [A backup that is copied in between two senders drops the latest take](restore-between-senders-drops-a-take.md)
- [A backup that is copied into a live folder mixes the takes](restore-into-a-live-folder-mixes-takes.md)
- [A backup that is copied over an ended recording hides its newer takes](restore-over-an-ended-recording.md)
- [A restored spool overwrote the bucket's playlists with shorter ones](restored-spool-shortens-the-bucket.md)
- [An only voter trusted its restored disk](restored-voter-admits.md)
- [Retention gave a deleted segment's number to another layer](retention-gave-a-number-to-a-stand-in.md)
- [Retention changes the first entry of a replay with `from=`](retention-moves-a-clips-start.md)
- [Retention removes a broadcast's symbolic link](retention-removes-a-symbolic-link.md)
- [Retention changes a replay's entries where a track once paused](retention-rewrites-a-pause.md)
- [Retention destroys a recording that is being restored](retention-spoils-a-restore.md)
- [Retention waits behind a full disk](retention-waits-behind-a-full-disk.md)
- [An edge went back to a relay with a bad path every 3 s](return-to-a-bad-path.md)
- [A layer that paused while a queue drained came back too early](returning-layer-is-placed-early.md)
- [A primary without a trail was closed as it came back](returning-primary-is-closed.md)
- [A pasted link revoked nobody](revocation-misread.md)
- [`revoke --for 30s` had a confusing error](revoke-for-seconds-has-a-confusing-error.md)
- [Packets that left by a ring over IPv4 had no UDP checksum](rings-send-no-checksum.md)
- [A rolling restart uses up a stock client's backups](rolling-restart-uses-up-backups.md)
- [An edge counts its room in average viewers](room-is-counted-in-average-viewers.md)
- [A rotation of the secret stops stock HLS players](rotation-changes-hls-addresses.md)
- [A rotation took the 6 hours for failovers from tokens that a site had signed](rotation-ends-a-sites-grace.md)
- [The last step of a rotation voids the tickets of seated viewers](rotation-voids-tickets.md)
- [A page's request fails a browser test that is over](route-fails-a-finished-browser-test.md)
- [RTMP's first parameter sets overwrote newer ones](rtmp-header-overwrites-sets.md)
- [A connection of the same encoder was closed after a cut of its origin](same-encoder-closed-after-a-cut.md)
- [Screens were ended, refused or left to play on weak evidence](screens-on-weak-evidence.md)
- [A packet that was too large to seal would end the process](seal-panics.md)
- [An edge seated a viewer although it could not fetch one of its streams](seated-without-a-fetched-stream.md)
- [Seats were miscounted](seats-miscounted.md)
- [A second encoder was taken for a restart of the first](second-encoder-taken-for-a-restart.md)
- [Viewers who migrate to a busy edge during a surge freeze a second time](second-freeze-after-a-migration.md)
- [A browser froze a second time after an encoder's stall](second-freeze-after-a-stall.md)
- [A second origin's webhooks fell further and further behind](second-origins-webhooks-fell-behind.md)
- [A layer's second pause repeated pictures](second-pause-of-a-layer.md)
- [A slip in a rotation replaced the secret in force, in silence](secret-joined-by-a-slip.md)
- [A node that started before its seed's name advertised the wrong address for good](seed-name-comes-late.md)
- [One seed of the simulation could run in two ways](select-starts-timers-by-address.md)
- [A sender backs off after a drain](sender-backs-off-after-a-drain.md)
- [An origin closed a working ffmpeg after its NAT's address changed](sender-changes-address.md)
- [A node that is origin and edge said `full` at a quarter of a core](senders-charged-to-viewers.md)
- [An origin closed healthy senders when its children changed](sent-away-on-a-guess.md)
- [Clients were sent back to nodes that they could not reach](sent-back-to-unreachable-node.md)
- [A session's line hid 15 s on a narrowed link](session-line-hides-trouble.md)
- [After a power cut, the session log's next line was no JSON](session-log-after-a-power-cut.md)
- [Two sessions can carry the same pictures in a drain across a split](sessions-overlap-across-a-split.md)
- [A key that shared its id got 401, and a slow site's new key got 503](shared-kid-and-slow-key-sets.md)
- [A backup refused a session whose partner held its last seat](shared-seat-refused-at-a-full-backup.md)
- [An address from 100.64.0.0/10 counts as public](shared-space-counts-as-public.md)
- [The publish page sent a small window at half its size](shared-window-at-half-size.md)
- [A slowed edge sheds twice for one overload](shed-twice.md)
- [A break of 6 to 10 s changes a growing replay's last entry](short-break-changes-a-growing-replay.md)
- [Some hls.js players freeze after a short break](short-break-freezes-hls-js.md)
- [A short hole hid the rest of a longer gap](short-hole-hides-a-longer-gap.md)
- [A layer's short pause freezes its replay](short-pause-freezes-a-replay.md)
- [A machine that was shut down in good order left the fleet "cut in two"](shutdown-taken-for-a-split.md)
- [A stream that had signed off paged if its origin stopped before the next scrape](sign-off-dies-with-its-origin.md)
- [A site's claims were misread](site-claims-misread.md)
- [Viewers of slow slides took 6 s to fail over](slides-fail-over-late.md)
- [While a machine is silent, a drain could cost slides a group](slides-lose-a-group-in-doubt.md)
- [A layer's slip ended before the others' keyframes allowed for it](slip-ends-too-soon.md)
- [A recording that was copied slowly into a spool never reached the bucket](slow-copy-into-a-spool.md)
- [An origin that took long to copy the histories never sent a webhook again](slow-copy-taken-for-a-pause.md)
- [Edges stopped repairing under a slow encoder](slow-encoder.md)
- [A drain that cost nobody a picture raised the alert for slow joins](slow-first-frames-after-a-drain.md)
- [A wait for the sender counted as a slow first frame](slow-first-frames.md)
- [A layer of one frame a second counted as stopped](slow-layer.md)
- [A slow listing let one packager's part pass for the whole recording](slow-listing-passes-for-the-whole.md)
- [Removing a live stream's folder spoils what is recorded afterwards](slow-removal-spoils-the-next-recording.md)
- [With `apart`, a standby with rare keyframes kept its primary off the last origin](slow-standby-keeps-primary-off.md)
- [A browser's own player waited 4 s for a slow stream's index](slow-stream-held-its-index-back.md)
- [The bound on a sender's path could only fall](slow-uplink-is-forgotten.md)
- [The lab woke a slowed node that it had just paused](slowed-node-escapes-a-pause.md)
- [A path that had become seconds slower was taken for live after half a minute](slower-path-forgotten.md)
- [An audience of under 50 overfills a path that is not stated](small-audience-overfills-its-path.md)
- [A healthy edge with a handful of viewers is found degraded](small-edge-degraded-by-chance.md)
- [A small jump of both tracks left audio and video out of step](small-jump-parts-the-tracks.md)
- [A Go viewer dropped sound alone after a restart with a slow clock](sound-after-slow-restart.md)
- [Two drains in a row cost a stream with sound a whole group](sound-passes-the-picture.md)
- [When an encoder's picture stops, a standby that trails stops its sound](sound-stops-for-a-trailing-standby.md)
- [Sound that stops in its first segment renumbers a growing replay](sound-stops-in-its-first-segment.md)
- [A mover got a keyframe twice if the sound trailed a sparse picture](sound-trails-a-sparse-picture.md)
- [No alert came when one of two encoders behind gateways died](spare-encoder-used-up-in-silence.md)
- [The lab's spinners died when a node was restarted](spinners-die-with-a-thread.md)
- [The schedules of a drain in a split could put both senders on one side](split-drain-starts-too-soon.md)
- [A split that came in two steps was not suspected](split-in-two-steps.md)
- [After a split, a recording showed the same time twice](split-is-recorded-twice.md)
- [A split went on though its edges had only crashed, and for ever in a fleet of two](split-outlasts-its-signs.md)
- [A thick SRT feed with a long latency overflowed its buffer](srt-buffer-too-small-for-its-latency.md)
- [AAC with a spelled-out layout stayed silent after an outage of SRT](srt-forgot-a-spelled-out-layout.md)
- [SRT frames of 1.5 MB or more are lost](srt-loses-large-frames.md)
- [An SRT encoder's silence was measured after the buffer](srt-silence-measured-after-the-buffer.md)
- [A viewer who had migrated to an earlier edge waited out its stagger without a picture](stagger-in-the-interim.md)
- [Keyframes went out with the parameter sets of another size](stale-parameter-sets.md)
- [The wrong nodes were blamed for an old list](stale-revocations.md)
- [A feed's stall of over 2 s made the gateway kill a healthy ffmpeg](stalled-feed-kills-ffmpeg.md)
- [A host that stalled made an edge send viewers away](stalled-host-sheds-viewers.md)
- [A stalled sender that published again repeated pictures](stalled-sender-returns.md)
- [A standby shares its primary's origin, and nothing says so](standby-beside-its-primary.md)
- [A standby at the primary's origin had no metrics, and paged as it took over](standby-in-the-primarys-series.md)
- [A primary and its standby ended up on one origin](standby-on-one-origin.md)
- [A backup whose feed was far behind replayed an old keyframe](starved-backup-replays-a-keyframe.md)
- [Giving an origin a state directory dropped its unsent webhooks](state-dir-drops-stored-webhooks.md)
- [The first state directory closed every running door](state-directory-closes-doors.md)
- [A state disk that was read-only stopped a start, and one that was gone took writes](state-disk-is-read-only-or-gone.md)
- [One changed bit revoked somebody else at every node](state-files-without-checksums.md)
- [A truly stated path froze its viewers after a failover](stated-path-overfills.md)
- [A node without a disk took it that nobody was revoked](stateless-node-knows-no-list.md)
- [`status` showed free seats while the edge refused as full](status-shows-seats-of-a-full-edge.md)
- [A still picture at a sender's start renumbers a growing replay](still-first-picture-renumbers-a-replay.md)
- [Nobody asked for a still picture's keyframe](still-picture-is-not-asked-for.md)
- [ffmpeg shows a still's pictures again](stills-repeat-in-ffmpeg.md)
- [Stock clients that could not publish or play, and four departures from WHEP](stock-clients-and-whep.md)
- [A stock client that is not heard for 1.2 s freezes for over 3 s](stock-viewer-unheard.md)
- [A viewer of a stopped layer passed over a keyframe](stopped-layer.md)
- [A picture that stopped beside its sound raised no alert](stopped-picture-raises-no-alert.md)
- [Lines of revocations that b88c99b obeyed were misread](stored-lines-misread.md)
- [Of the edges that lost all relays, only eight for each origin were fed](stranded-edges.md)
- [A spool of an earlier bucket was never mentioned again](stranded-spool-is-never-mentioned.md)
- [A stream that began behind a cut to the relays was never found](stream-behind-the-relays.md)
- [A fast link that falls to its lowest layer can stand for over 3 s](sudden-fall.md)
- [A replay has other numbers while retention rewrites it](sweep-shifts-a-replays-numbers.md)
- [With UDP blocked on a long path, the Go client dropped good sessions](tcp-on-a-long-path.md)
- [The recipe for two outputs crashed ffmpeg](tee-output-crashes.md)
- [Video with 10 bits goes to viewers who decode only 8](ten-bits-go-to-eight-bit-decoders.md)
- [A test of lines counted the offers of the join too](test-counted-the-offers-of-a-join.md)
- [A test's token could expire before the page had shown it](test-token-expires-before-it-is-shown.md)
- [The chart shows viewers while there are none](the-chart-shows-absent-viewers.md)
- [The publish page hides a refused renewal](the-publish-page-hides-a-refused-renewal.md)
- [On Kubernetes, viewers get no reason while every origin is down](the-service-has-no-doors.md)
- [A renewed viewer's ticket fell with its old token](ticket-falls-with-old-token.md)
- [A ticket needed no playing, and can be passed on](ticket-passed-on.md)
- [The ticket of a viewer that never played passed an edge's line](ticket-passes-a-line.md)
- [With many streams, a new publication's timeline began in the past](timeline-from-a-stale-record.md)
- [A site's keys admitted tokens that were meant for anybody](tokens-for-anybody.md)
- [Restarts and pauses erase the audience's totals](totals-have-one-copy.md)
- [Busy nodes took their links for full](tournament-collapses-at-full-size.md)
- [Two pages that passed on one remote track were taken for the same sender](track-id-is-no-proof.md)
- [A gateway's own two sessions skipped a trail](trail-between-twins.md)
- [Keyframes stayed large after a takeover with a trail](trail-kept-keyframes-large.md)
- [A standby that trails unseen repeats pictures](trailing-connection.md)
- [A turned camera froze](turned-camera-freezes.md)
- [A sender stays in turns although the fleet is whole](turns-without-a-split.md)
- [Tokens of one second were one token](twin-tokens.md)
- [A change of codec broke a stream's replay, and a rollback after it](two-codecs-in-one-playlist.md)
- [Two drains close together stopped the picture](two-drains-stop-the-picture.md)
- [Two home edges that fail together overfilled the third](two-home-edges-fail.md)
- [Two origins with one name both took senders, and edges got only one's streams](two-origins-with-one-name.md)
- [A viewer who is being handed over gets frames from two edges](two-sessions-send-the-same-frames.md)
- [Two stuttering edges are both emptied, where only one may be](two-stuttering-edges-both-leave.md)
- [Positions were trusted across timelines](two-timelines.md)
- [A sender without a priority showed pictures twice as it took over](two-ways-on-air.md)
- [After an edge's death, the new edge sent repairs that nobody had asked for](unasked-repair-repeats-a-frame.md)
- [`no-repair` blamed a sender that was never asked](unasked-sender-blamed.md)
- [Doors say `unavailable` for `full` just after an edge has died](unavailable-for-full-after-a-death.md)
- [A fresh ticket needed no connection](unconnected-ticket.md)
- [A browser test read the player's state too soon](undecodable-test-read-the-state-too-soon.md)
- [An undo called a holder let in while a file refused it](undo-beside-a-file.md)
- [Nothing warned of uneven audio timestamps](uneven-audio-unnoticed.md)
- [A log that nobody read stopped the node](unread-log.md)
- [Unsent webhooks are replaced by another origin's later ones](unsent-webhooks-are-replaced.md)
- [An unwatched stream whose video has not started can be listed first](unwatched-stream-without-video-listed-first.md)
- [`up` kills its nodes](up-kills-its-nodes.md)
- [`up` left files behind and ignored the log flags](up-leftovers.md)
- [`up` waited for a node that had ended](up-waits-for-an-ended-node.md)
- [The changelog's upgrade step closed the doors of the release before](upgrade-step-closes-old-doors.md)
- [The steps of an upgrade left viewers dark](upgrade-steps.md)
- [A node that had been upgraded was still called old](upgraded-node-is-called-old.md)
- [`drain` counted on a standby that could give no picture](useless-standby.md)
- [Valid H.265 is taken for malformed](valid-h265-taken-for-malformed.md)
- [Valid streams lost frames at the origin](valid-streams-dropped.md)
- [The session log calls a vanished viewer `closed`](vanished-viewer-logged-as-closed.md)
- [On a very long path, a page doubted a sound handshake at once](very-long-path-doubts-a-sound-handshake.md)
- [`revoke` names a node that was drained while a voter was down](voter-misses-a-drain.md)
- [Revocations are lost with the voters' disks, though other nodes hold them](voters-lose-their-disks.md)
- [Voters that were restarted in a row granted no permit](voters-restarted-in-a-row.md)
- [A VP8 frame that was never sent went unnoticed](vp8-picture-ids.md)
- [Viewers who waited for the start drifted into other zones while the fleet might be split](waiters-drift-in-a-split.md)
- [A crowd that waits for one broadcast keeps another's newcomers out](waiters-use-up-the-join-credits.md)
- [The keyframe that a change of layer asked for was not used](wasted-keyframe.md)
- [`Watch` returned a dead door's error in place of the refusal](watch-lost-the-reason.md)
- [The watch page gives false reasons, and refuses a documented setting](watch-page-gives-false-reasons.md)
- [Watch time turns negative](watch-time-turns-negative.md)
- [An end had a false reason or time, or came while the audio played](webhook-end-was-false.md)
- [A webhook was sent before it was stored](webhook-sent-before-it-was-stored.md)
- [Origins forgot an ended stream after an hour, and sent wrong webhooks](webhooks-forget-after-an-hour.md)
- [Two origins sent webhooks that cannot follow each other](webhooks-that-cannot-follow-each-other.md)
- [The webhooks of feeds and recordings bypassed their stream's queue](webhooks-took-three-paths.md)
- [An answer with an empty `unreached` lacked an edge's part](whole-answers-lack-an-edge.md)
- [Wide pixels were shown squeezed](wide-pixels-are-squeezed.md)
- [`WriteVideo` blocked on a narrow interface](write-blocks.md)
- [A node was taken for the one that had its address before](wrong-node-at-an-address.md)
- [A publish page put the wrong sender on air](wrong-sender-on-air.md)
- [A session that migrates just after it connects is missing from the broadcast's total](young-session-is-not-counted.md)
- [Zero bytes in a secret file were taken for a secret](zeros-for-a-secret.md)
- [Zeros in a playlist pass as a comment](zeros-in-a-playlist-pass-as-a-comment.md)
- [The loss of a zone with most of the voters was called survived](zone-with-most-voters-called-survived.md)
