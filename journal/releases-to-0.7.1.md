# What changed in each release up to 0.7.1

This is the changelog as it stood before it was cut to its upgrade steps and main changes.

## 0.7.1

This release only fixes bugs. An edge core still keeps 750 viewers of the Tidewater mix clean. They may cost it more: the median of [eight alternating runs](../docs/reference/performance.md#the-tidewater-mix) took about 8% more processor time than 0.7.0's, which is within the spread of those runs.

### Frames and senders

- The gateway no longer puts RTMP's first SPS and PPS back over newer ones.
- The gateway takes ffmpeg's `-f tee` and `-f fifo`, AAC in LATM or with a layout such as 5.1(side), and large Opus packets. A commentary that it cannot take no longer ends an RTMP feed.
- Two SRT encoders with a long latency no longer displace each other, and a restarted one is not refused. A session that broke a limit, or that a proxy refused, is opened again while the other lives.
- The gateway no longer loses SRT frames of 1.5 MB or more. A ladder no longer holds three slides back, and freezes briefly when its source turns to slides.
- An SRT feed with a high bitrate and a long latency no longer overflows its buffer. Cost: one feed can now hold 85 MB, where it was 12.
- A feed that stalls for over 2 s no longer gets a healthy ffmpeg replaced.
- AAC in 5.1(side), quad or 2.1 comes back after an outage of an SRT link.
- A ladder keeps all captions, comes back after a loss in H.264 with intra refresh, and follows a change of the source's size or aspect ratio, or a rise of its frame rate. **Cost: each such change freezes the video briefly.**
- The gateway's `/readyz` is 503 if a door's URL is wrong. Plain RTMP at the RTMPS port, and SRT handshakes that fail, are logged and counted as `bad-request`.
- The PPS of a dropped frame never reaches viewers. If it changed one in use, and the encoder never repeats its sets, the session is closed after 10 s.
- Nor does the SPS of a damaged packet that looks like a keyframe. With an encoder that never repeats its sets, such a packet now usually costs only the rest of its group.
- A second encoder is no longer taken for a restart of the first, which repeated up to 2.5 s. **A quick restart of an encoder that states no trail now freezes the video for up to 3 s plus its keyframe interval.** So does the drain of its origin.
  Give `trail=0`, or the gateway `--trail 0`, if the stream has no earlier encoder.
- Two encoders whose video comes later than their audio repeat nothing when a partition heals. **Cost: a takeover also skips that time, less 0.2 s.**
- A connection that was overtaken by an earlier one of its encoder repeats nothing when it returns. Neither does a standby whose uplink was slow from the start, or has long been slower.
  A sender that takes no keyframe requests, and whose clock runs slow, has that drift skipped at a takeover, up to 2.5 s.
- An encoder that reconnects in a later round of a looped clip no longer stays off the air for a round. Nor does one that states a trail, and is away as the first round ends.
- A takeover between a gateway's own two sessions skips no trail. They say so with the new `twins=` in their WHIP URLs.
- A client that crosses a split with `after=` alone sees nothing twice. It waits out the sender's trail during a suspected split, within 3 s of a takeover, and if its timestamp is that of no frame, as just after a join.
- An encoder with one connection without a priority gets keyframe requests 2 s apart in any split, once the voters are upgraded.
  **Cost: a lone sender other than a browser is not asked while most voters are silent, as when an only voter's machine is lost. To upgrade,** list three `--voters`, or add `encoder=own`.
  A sender with a priority that connects after a lone sender's origin has failed is not asked for up to 62 s.
- A restarted origin asks whether a sender was replaced before it puts that sender back on air. This holds once the relays and edges are upgraded too.
- A standby with a trail takes over from an origin whose uplink has narrowed. A primary that brings no whole frames no longer delays its standby.
- Origins that share no relay no longer take a stream from each other, and a far zone without a sender no longer slows takeovers.
- A layer that pauses while its uplink's queue drains comes back in step with the others.
- A browser no longer freezes a second time when a keyframe comes just after an encoder's stall. The first freeze is about 0.15 s longer.
- An edge asks for the keyframe of a still picture whose audio goes on. If none comes in 3 s, it serves the audio.
- A sender that stays seconds behind after an outage can take a vacant stream after 4 s and a keyframe, where it took 30 s.
- Audio goes on when an encoder's video stops and its standby connection trails.
- A draining node refuses senders at once, and one door lets all of an origin's senders publish again with `resume=`.
- A killed node that had another list of voters blocks keyframe requests for about 40 s, where it was an hour.
- With over 8 streams, a new relay is `ready` only once it has its children's streams, so a rolling restart freezes nobody. That takes 2.5 to 12 s longer.

### Room and refusals

- A viewer rises sooner to a layer that just fits its link.
- An edge counts each viewer at the rate of its own streams when it admits, takes over or sends away. Viewers of a thin stream are no longer refused or ended beside those of a thick one. Front doors find such room once they are upgraded too.
- A crowd that waits for a broadcast no longer keeps the newcomers of another waiting.
- A viewer who fails over during a rush goes before the newcomers at every door.
- A crowd that closes its connections at once holds media back for 200 ms at most on a stated path.
- An edge that has shed viewers for want of processor time sheds more only if it is still late.
- A newcomer who was seated at an edge that it cannot reach hears the reason sooner. The new header `Spillway-Held` keeps the Go client from taking its time in line for a long path.
- An offer with `replaces=` can be repeated at a full edge.
- Doors no longer say `unavailable` for `full` just after an edge has died. They hold the answer for up to 0.5 s instead.
- An edge whose path narrows behind a deep queue finds the new rate in about a second, where it took 10 s and could collapse again and again. A far overstated path is limited before it overflows. It can still take 10 s or more if the lowest layers have small packets and, at 600 bytes for each, seem not to fit.
- Fewer viewers freeze again after a path has narrowed, and a path that widens again is found sooner. The cost is that higher layers fill only about 70% of a narrowed path, where they filled 89%.
- A narrowing behind a short queue seldom sends viewers away whose lowest layers fit. Cost: if it is the path's packets that are short, about a sixth more are sent away.
- If a narrowing leaves an edge 12 to 49 viewers, it goes on measuring its path. It used to raise their layers again, and freeze them for up to 20 s at a time. Cost: it can take a bad link that most of them share for its own.
- A sudden crowd overflows an unmeasured path less often, and a door no longer says `full` for an edge whose estimate leaves room for just under one viewer.
- An edge that wakes from a pause no longer overflows a stated path with answers to old ICE checks.
- Our clients outlast a rolling restart after a rotation of the secret. Tickets of a removed secret keep their right to the failover seats until the door restarts, but extend no token.
- A node of the role `door` becomes ready at a round trip of 500 to 600 ms from the tree.
- Viewers return within seconds to the only edge with room, once they can reach it again. A viewer who is refused in a failover is no longer told to wait behind a crowd of newcomers.
- A session that migrates in its first 10 s still counts as a newcomer's, so its higher layers no longer keep others out of a half-empty edge.
- Our clients that reconnect to a busy edge get their backups a few seconds later, where they got none. A viewer who fails over is no longer given a doubtful seat while another edge has a sure one.
- At an edge that admits slowly, viewers who fail over get the next join ahead of newcomers.

### Recordings and HLS

- A stock hls.js that plays a commentary no longer freezes for 3 s, or stops, at a quick change of the main sender. A cache may keep two more files of each layer for such a change.
- A disk that is unmounted for a while, or a folder that is moved back or restored from a copy, no longer cuts or damages a recording. A live packager writes to a new, empty disk only once you create `.lock` there.
- A stream is recorded after a restart on an earlier timeline. A picture that cannot be read costs only its group. After a loss, the recording goes on at the first keyframe.
- Retention frees a full disk. A replay at the very start of such a recording may then get 404.
- A packager starts on a read-only, full or hanging disk, and raises the alert. An ffmpeg that cannot start holds up only its own AAC.
- Frames that are not stored count in `spillway_recording_lost_frames_total`, and so does a stream that began and ended while the packager was cut off. **To upgrade,** load the new `deploy/alerts.yml`.
- `export` fills a stopped layer from another, chooses `--from` and `--to` by the clock after a fast sender, names a damaged playlist, and takes a copy of a live directory.
- The replay of a recording of days is no longer slow or refused. The packager keeps about 150 bytes of memory for each segment of a recording that is in use.
- A packager that goes on from a backup lists only the segments that it has. `export` fails on a missing playlist. A recording whose disk or packager is away is called unavailable.
- Chromium's own HLS player can join a stream whose keyframes are up to 17 s apart. If they are over 2 s apart, it plays up to one keyframe interval further behind, and a break between senders freezes it about twice as long.
- A replay no longer repeats pictures when its cache changes packager, once all packagers have this release. A stock player now gets 404 there, and must load the source again.
- Packagers with one `--hls-url` redirect a replay to the fullest recording. That can delay its start by 6 s when one of them begins to hang, and then by 1 s for each of two requests. The list of recordings gives their lengths.
- A packager that restarts within one group of pictures, or in a sender's break, loses no frame. Retention leaves a young recording alone while it is restored, and removes no symbolic link.
- A pause that ends with a keyframe inside a segment no longer freezes an export, or costs a replay the group after it. `export --from` begins at a keyframe after a long break too. A break no longer counts as recorded time. Cost: slides without audio that are over 4 s apart count for less time than they play.
- Stored entries have a checksum, which 0.7.0 ignores, and `export` names a segment whose frames are damaged. An ffmpeg that makes no AAC for 10 s raises `SpillwayRecordingFailing`, and `export --audio aac` says how much is missing.
- If a sender's video pauses within its first segment, a growing replay's audio waits for it too. The segment before a break of 6 to 10 s is listed about one segment later, so that its entry never changes.
- A backup that is copied over a recording hides no newer take. Opening a recording now lists its folder, and reads the newer files that its playlists lack. The stream's replay and its new segments wait for that.
- A replay starts although its audio or video began late or is missing, and goes on when a layer stops. Silence fills the holes in a replay's and an export's audio. A connected sender's long break takes no time, and retention keeps a replay's numbers. So does a pause from which the sound returns before the video.
- A packager that is cut off or restarted no longer ends a live event's replay. A rotation of the secret stops no HLS player. A live layer that has stopped for 6 s answers 404, so that players leave it.
- A packager that restarts between two senders stops no HLS player. Live playlists give the time of day after a sender that was faster than real time, except with `continuous=1`.
- While `game` is not live, the list of streams names `game.fr` as a commentary of `game.es`, so the player no longer plays both at once.
- Chromium's own HLS player can join in a sender's first seconds. A sender's pause of over 2 s no longer empties the live playlist of AAC.
- AAC is cut where the video is, which keeps Chromium's own player in step. An index with only AAC takes up to 2 s longer.
- The Varnish rules take Bearer tokens, and serve replays while no origin runs. **To upgrade,** load them only once the nodes have this release, since they probe the new `/hls/readyz`.
- `up` and `demo` let their nodes store open segments and session-log lines. A node drains at SIGHUP as it does at SIGTERM.
- The Varnish rules no longer share a refusal that one viewer's headers have caused. **To upgrade,** load the new `deploy/varnish.vcl`, or give your CDN [the rule](../docs/watch/hls.md#behind-a-cdn).

### The audience's figures and the operator's tools

- With several origins, a broadcast's `refusals` no longer grow by themselves. The same bug mixed up the renditions in what packagers tell each other.
- A rolling restart, or a pause of one origin, no longer loses the audience's peak and totals. An origin is ready once it has copied them, and a drain hands them over. Cost: while another origin hangs, each takes a few seconds longer.
- The peak and the trend also outlast a restart of the only origin, since one other node keeps a copy. Cost: those two call each other as two origins do, and that node can delay the origin's start or drain likewise.
- Edges keep an idle broadcast's totals for 6 hours. Two edges of one name are each counted once, watch time no longer turns negative after 292 years of it, and the chart falls to 0 while nobody watches.
- A stream that was ended on purpose raises no alert if its origin is drained just afterwards. Any node may now report `spillway_stream_ended_timestamp_seconds`.
- `status` still shows a lost node after a rolling restart of the others.
- An origin with 1,000 senders no longer shows as `unreachable`.
- `drain` and `Edge deaths survived` take `--max-packets` and a measured path into account. `drain` warns of the last packager, and of a broadcast's only working recorder.
- A door or packager with no other role is not `ready` while it accepts no token, and `up` waits until all nodes accept them. Such a node raises `SpillwayRevocationStoreBad`, and no longer `SpillwayNodeDown`.
- The session log says `moved` only if other edges had room and the viewer then ended the session. A stock player that a drain disconnects is now `closed`. After an edge's death, a line has its first frame and its layers.
- The session log says `timed-out`, and not `closed`, for a viewer who had fallen silent before a drain ended its session.
- A stock player that joins during a rolling restart keeps its session at the next step. Cost: if its backup does not come back, the drain takes 3 s longer.

### Timed messages

- The origin on air alone takes and numbers a stream's messages. Posts that overlap are no longer lost, and a refused one is not delivered later. With several origins, a post takes one more round trip.
- Origins compare their messages four times a second, so an old one no longer becomes the latest after a cut or a pause. The latest now outlives its origin at any age. That costs one call per pair of origins and direction each time, while any stream has a message.
- The latest message outlasts all origins, since two other nodes keep it. That costs each origin two more calls each time, and each post one more round trip, of at most 0.2 s. An origin with `--state-dir` also keeps it in `messages.json` while it restarts.
- A post that waited over 2.5 s at a paused door or origin gets 503, and is not taken.
- A post that is repeated with the same `Idempotency-Key` reaches viewers once. **To upgrade,** load the new `deploy/haproxy.cfg`, which adds one for its own retries.
- While another origin does not answer, a post is confirmed only once a frame has taken it into the tree. That takes about 0.1 s, or up to 1 s with over 8 streams. A stream with no frame in 2 s gets 503 then.
- An export that is sent again without encoding no longer brings its old messages to the new stream's viewers.
- A post that is repeated on both sides of a split no longer comes again at the heal.
- A slow stream carries every confirmed message. A post gets 429 while 64 wait for a frame.
- A change of layer or of sender loses no message. Some keyframes repeat more than the latest for that. Our clients still show a newcomer only the latest. A client of your own that joins at such a keyframe gets the others first, unless it takes only the last message of its first frame.
- In a fleet that is being upgraded, these hold once the doors and the origins have this release.

### The tree

- A tree with thousands of streams no longer keeps itself busy once its cores have been saturated. Origins close fewer senders then, and losses in a busy relay's own socket no longer cost it its seat.
  **Cost: with 200 streams or more, an overworked origin that has a relay feeds no edge directly.** If all its relays die, a takeover can take 1.25 s longer.
- One origin's narrow uplink no longer freezes other origins' streams. An edge leaves a relay whose uplink has narrowed before its viewers are 1 s behind live.
- A live stream is no longer unlisted or `not-live` at an edge that is cut from its origin, during a takeover, or in a split that comes in two steps. Ended streams leave the list. A list that may lack streams has `"partial":true`, and an empty one is `unavailable` while an origin is silent.
- An offer for a stream that has only just begun waits up to 200 ms for its first keyframe, before it is refused.
- A door is ready while it reaches any fed edge. One that has not met its fleet says `unavailable` in place of `no-session`.
- With over 8 streams, an edge that cannot fetch one of a viewer's streams leaves the viewer to an edge that can.
- New streams go on air however many have come and gone. After 8,192 names, senders that started together never did.
- With over 8 streams, an edge whose relays both die resumes where it left off, once it and its new relay have this release. The relay then fetches a little more than the latest groups.
- A busy node catches up after a change of relay at twice its live rate or more, which its link must carry for that moment. A recent queue on the link no longer slows it to the pace of an idle node. A packager with no edge skips nothing that its parent still has, and its HLS may run late meanwhile.

### Deployment

- `status` warns of a standby at its primary's origin, a certificate that is out of date or lacks the host of `--url`, an HLS address that leads to doors, and an address from 100.64.0.0/10. An expired renewal does not replace a good certificate.
- `SpillwaySeatsRunningOut` takes the reserve, the path and the processor into account. `SpillwayStandbySharesOrigin` and `SpillwayCertificateBad` are new. **To upgrade,** load the new `deploy/alerts.yml`.
- On Kubernetes, an update waits for ffmpeg to return, doors tell viewers why while every origin is down, and the admin commands work inside a pod. Cost: each node of an update takes 35 s longer. **To upgrade,** apply the new `node.yaml`.
- A voter knows its own host name although `/etc/hosts` gives it a loopback address. The Go client and the gateway wait 0.25 s, and not 15 s, for a dead address of a name.

### Revocation and tokens

- A confirmed revocation holds at every node that the command does not name. That now includes a node that has not caught up or has just started. A node that starts learns of absent members, so `revoke` and `sessions` name them, and it sends no false `stream.ended`. Cost: each change makes two calls to every node. An edge that has not caught up turns away a holder whose undo it has missed.
- A node without `--state-dir` learns from any other that there are revocations, and accepts no token until it has them.
- A voter that is restored from a backup no longer admits revoked holders. **Cost: with `--state-dir`, an only voter, or a whole fleet, accepts tokens 3 s later after every start.**
- Adding `--state-dir` to some or all nodes of a running fleet no longer closes the other doors. **Doors of 0.7.0 still close, so give a fleet its first state directory only after the upgrade.**
- A node that is started into a fleet of 0.5.0 stays out of service, as with any other release that shares no protocol.
- A node that returns fetches only those parts of a long list that differ.
- A webhook is stored on disk and at the other origins before it is sent, so a stream that has started for the receiver also ends. Origins that counted an outage differently no longer send two ends, or a takeover after an end. **Cost: an origin with `--webhook` writes its file and calls the other origins every 2 s while a stream is live.**
- An origin sends no `origin-lost` for another that is alive and only out of its reach. Cost: such an end waits for the sender's own origin. Until the edges are upgraded, every end comes 15 s late while an origin is dead.
- An origin with `--webhook` and no `--state-dir` keeps its events under `~/.config/spillway`. **If it cannot make that directory, it does not start. Before you upgrade such an origin, install the new systemd unit, or in a container set `XDG_CONFIG_HOME` to a volume.**
- A sender that goes on after over an hour of silence gets a new `stream.started`, and an origin that returns after over an hour ends no stream again. Cost: origins keep the last event of 512 ended streams, which adds about 300 kB to their file.
- An origin that is back from a cut no longer ends a session that was taken over meanwhile. Cost: while origins reach edges but not each other, an end takes up to 15 s longer.
- `stream.ended` has the right time after an outage of the only origin, and the right reason after a pause of an origin or 2,048 goodbyes. It does not come while the audio goes on. A dead idle origin does not delay it, and a second origin's delay does not grow with each event.
- `revocations.json` and `webhooks.json` have a checksum. Files of 0.7.0 open, and 0.7.0 opens the new ones. A file that was edited by hand now counts as damaged. A write that hangs for 5 s is reported.
- `revoke` refuses a name with anything around it, such as `ann#1234` or `ann,`, where it used to revoke `ann`. `revoke --undo` fails, and names the nodes, if a `--revoked-file` still has the holder.
- After a renewal, `status` shows a sender's new holder, and a viewer gets a new ticket. Renewals take a `serial`, and a late one no longer undoes a newer one. A client of your own should take the `Spillway-Ticket` of the reply.
- A numeric `sub` is revoked however it is written, a claim such as `Stream` no longer replaces `stream`, and a huge `exp` does not overflow. If you revoked a holder as `1.2345678E7`, revoke `12345678`.
- The ticket of a session that has not connected gives no failover seat.

### Migration

- A session keeps its backups for life. It no longer loses them after a cut, a moment on TCP, a renewal, an ICE restart, or a join while the only other edge restarts. An answer may now list an edge that is away.
- An edge hands a session over only once the backup has confirmed a seat, a path to the viewer and the streams. A hand-over takes a round trip to the viewer longer, and a drain can wait up to 8 s for a backup's streams. An edge that begins to drain still takes the sessions to which it has promised seats, and waits up to 1 s for them.
  A backup of 0.7.0 confirms only that it is alive.
- Backups follow a viewer whose address changes. A stock viewer migrates from an edge that reaches only other viewers, and both sessions of a `replaces=` overlap fit on a backup's last seat.
- A session with a muted or idle track survives any number of edge failures, once all edges are upgraded.
- A broadcast's total of `sessions` includes those that migrated in their first second.
- The Go viewer no longer misses a standby's first keyframe when a drain moves it at that moment.
- A backup that cannot reach a viewer hands the session on. A viewer who takes only audio is given back from an interim edge.
- A stock player whose feedback is lost keeps its video while its edge has room. One that has vanished is therefore sent media for 7 s instead of 1.2 s.
- A request about a migrating session no longer gets 404. A door looks for it for up to 1.3 s, and then answers 503. Only the session's present edge confirms an ICE restart, which costs two more round trips to its backups.
- A viewer counts as covered only if a backup has room and a feed, and reaches its arbiters. **Stock players that only an interim edge could serve are now counted apart,** in `spillway_viewers_covered_in_interim` and `covered_in_interim`.
- An edge's death no longer uncovers the sessions that it backed up for 0.25 s. Cost: a killed arbiter is replaced after 1 s, like a silent one, if the others can still elect the backup.
- A backup that is cut from an arbiter gets another panel. An edge that is cut off with two relays no longer keeps its sessions from backups that have two origins.
- An edge that viewers cannot reach gets one newcomer at a time, and a stock player's handshake with it fails within 3 s. `status` warns of it. **To upgrade,** load the alert `SpillwayEdgeUnreachable`.
- A stock session with several streams goes to a backup that has them all. An outage of a lone viewer's own link no longer moves its session.
- A drain keeps a viewer without transport-cc on its layer, and sends a newcomer its first frame before it hands it over. An interim edge sends no higher layer than the viewer had.
- In a zone far from the origins, a backup's failure no longer ends a healthy edge's sessions, and the zone's own relays decide migrations.
- A session that ends during a short pause of its edge gets its line in the session log.
- A session that was replaced ends after 25 s even if it has migrated.
- The session log has no `edge-failed` line for a session that an interim edge serves. Cost: if such a backup has failed with its arbiters instead, a stock player hears of it after 20 s, not 1 s.
- A Pion player behind a NAT close to its edge no longer connects before it has checked its backups. Cost: its join can take 200 ms longer at a round trip of over 150 ms.
- A session that only its second backup reaches migrates although the first gives it up just as its edge fails.
- A brief split no longer ends the stock sessions that migrate during it. Cost: they have no backup until it heals.
- A recent Pion player selects an interim edge, so it gets repairs there and does not end its session.
- A session stays covered during an ICE restart. A stock player that sends no transport-cc feedback, or has only just joined, is handed over from an edge that it cannot hear.
- A restarted edge's first viewers get backups that are over 45 ms away too.
- An edge that is cut from the fleet aborts a stock player's handshake even if it found no backup for it.

### Nodes and pages

- The player can start HLS, a replay or captions after the node that served it has gone. It opens a replay while no edge or origin runs.
- A player whose token has expired no longer says `unauthorized` after an outage of its media.
- A renewal, a mute, a choice of layer or an ICE restart that was held up no longer undoes a later one. An ICE restart, or a `PATCH` without a `serial`, takes one more round trip between its door and its node, and five more if it follows another at once through a farther door.
- Live HLS players of `--public` packagers outlast a rotation of the secret and a restart. Such packagers sign addresses with a fixed key, which 0.7.0 refuses. So during the upgrade, a stock player that falls back from a new packager to an old one must load its source again.
- Timed messages reach viewers who enter a new publication at a later keyframe, and the keys of posts outlast a rolling restart. Keyframes in the 5 s after a takeover are larger by those messages.
- An origin that is given `--state-dir` keeps its unsent webhooks. A node starts on a read-only state directory. One whose directory is unmounted or replaced stores no revocation until that is back, or until it is restarted.
- A packager without a cache no longer breaks its viewers' connections before it reaches its limit of requests. Its connections can take 336 MB more memory.
- A proxy's 404, or another refusal without a reason, no longer ends a Go viewer, a Go publisher or a gateway's feed that has had a session. They go on asking, unless the status is 401 or 403.
- The Go publisher publishes again at once after a drain, also when one follows another.
- The player loses no timed message when a drain moves it to a new session.
- The player keeps its commentaries while their stream is away, and its `state` during a replay is that of the replay. The fleet page lists broadcasts that nobody has watched.
- `revoke` names a node that was lost without a drain for a week, and after a restart of the whole fleet. Voters keep those names in `members.json` in their state directory.
- A viewer who is failing over goes before newcomers at a saturated edge.
- A rush of requests at an empty edge no longer stops its media and takes a whole core.
- The Go client reports a refusal that comes after its silent edge has spoken again, if it has had no picture yet.
- The player replays each stream from the packager that has most of it, and shows no old frame at **Go live**.
- A sender's status says `revoked` or `draining` for a minute after it was closed for that. Pages can read `Spillway-Origins`, and a sender's offer is answered within 2.5 s. The manual named the wrong reasons for a door's own limits: they are `busy` and `rate-limited`.
- The Go client's senders say goodbye even if their door has gone. `Watch` returns the last refusal in place of a later door's connection error.
- Two relays of one name no longer hang the others. A stuck node fails `/healthz`, and ends at SIGTERM.
- The player shows no old frame around HLS, and returns from a replay as a newcomer.
- A replaced sender stays off the air when its paused origin wakes. Our publishers repeat a first offer that takes over 0.3 s, so that it displaces no newer sender.
- During HLS, a live stream stands in for one that has ended, and no old message is shown. A chosen commentary that ends gives way to the original audio. Captions leave out XDS and the text service.
- A replay obeys `sound.muted` and `sound.volume`. A volume outside 0 to 1 throws the documented `RangeError`, where it was clamped.
- The player's controls wrap on a phone, and a setting that is added to the fragment applies at once. The fleet page's chart follows its filter.
- The publish page keeps its working token when a new one is refused.

## 0.7.0

### Gains

**Frames and order**

- An H.264 picture leaves the origin as soon as its slices prove it whole, and one with a missing or damaged slice is dropped. With one slice at 60 frames a second, the median delay falls from 23 to 6 ms, and p99 from 28 to 12 ms.
  `markers=exact` in the WHIP URL spares the origin that reading. Our own publishers add it.
- Two separate encoders repeat no picture at a takeover, whichever is later. A sender states how late it may be with [`trail=`](../docs/publish/standby.md#the-trail), and `status` says beforehand what a takeover will cost.
  One encoder's connections are measured up to 10 minutes apart, also if the standby has only the audio.
- A failover or a drain between the sides of a split fleet repeats nothing in the player and the Go client. Other clients get the same with [`a=spillway-names`](../docs/reference/http.md#moving).
- Nothing repeats when a stalled sender publishes again without the watched layer, when a late layer has keyframes of its own, or when a sender with a backlog takes over.
- These valid streams are now carried: H.264 that restarts `frame_num` or has filler beside allowed gaps in it, a whole picture that lacks its marker, and Opus packets of several frames over 1,154 bytes.

**Senders**

- An encoder with several connections gets at most one keyframe request in 2 s, also in a split fleet and when a path delays a request. Each request needs a permit from a majority of the [voters](../docs/run/fleet.md#voters), unless the sender says `encoder=own`.
  `status` warns if the loss of one voter would stop requests.
- A standby that makes keyframes only when asked takes over in 0.7 to 2.2 s in the simulation, where it took 3.1 s. Viewers of slow slides fail over within two frames.
- A retry of the publish page or the Go publisher displaces no newer sender, and a replaced sender stays off the air.
- An origin no longer loses frames from about 32 senders. Four cores carry 128 senders of 8 Mbit/s, even if all make a keyframe at once. From 75% of its processor time it refuses the next with `full`; watch `spillway_sender_load_ratio`.
- [`spillway ingest`](../docs/publish/rtmp-and-srt.md) takes RTMP, RTMPS, enhanced RTMP and SRT, with a publish token as the stream key. H.264 and Opus pass untouched, and ffmpeg converts AAC. `--ladder` encodes three layers from B-frames, HEVC or interlaced video.
  `--monitor` serves its health probes and metrics. `spillway demo` prints an RTMP address and key for OBS.
- ffmpeg can publish to an origin with several addresses. The Go client stamps audio by counting samples.
- Senders can give `label=` and `apart-from=`, and can check a token with `GET /whip/...?check`.

**Viewers**

- A session [outlives its edge](../docs/watch/migration.md): a backup edge takes it over with no request and no handshake. Stock Chromium, Firefox, GStreamer, Pion and libdatachannel play on, also behind a symmetric NAT. `--no-migration` turns that off.
  Each session has two backups, so it also survives the loss of its edge together with one of them. A client whose edge fails during its handshake learns that within 2 s, not 15. A fleet needs three nodes for this. With two, sessions survive only a drain.
- A drain hands sessions over between two frames, so no viewer loses a frame or needs a keyframe. A stock browser's gap is about 0.1 s, where it was 16 s. A rolling restart keeps the sessions that have backups, if each edge is back within 15 s at the same address.
- [Lost audio is repaired](../docs/watch/delay.md). While a link loses 0.5% or more, Chromium and our clients get RED, and Firefox gets duplicate packets. NACKs for Opus are answered.
- Each viewer's playout delay follows its link and its edge's load. Camera to screen on a clean, near link is about 100 ms in Chromium, where it was 213 by the same method. `playout-delay=` fixes the delay, so that viewers are in step.
- A lightly loaded fleet adds 3 ms at the median and 6 ms at p99, where it added 36 and 45. At 750 viewers a core the median is 28 ms, where it was 57.
- When an edge dies at 850 viewers a core, the p99 of the gap in video is 0.7 to 1.2 s, where it was 1.8 to 2.4 s.
- A viewer on a thin link stays within a second of live also when its edge is busy. A link that suddenly falls to its lowest layer's rate freezes far less often.
- Our clients say `packet-loss` when video arrives but cannot be repaired.
- A stock Chromium player learns within 3 s, not 16 s, that its session has ended.
- The player plays one commentary, chosen by the browser's language, and changes it within a second. Audio that is not heard is not sent.
- A back end can post [timed messages](../docs/integrate/timed-data.md), such as a score. The player and the Go client yield them, and an encoder's SEI, with the frame that carried them. The player shows a feed's [CEA-608 captions](../docs/integrate/timed-data.md#captions).
- GStreamer can watch with H.264 caps that state no `packetization-mode`. `OPTIONS` names the TURN servers. As WHEP requires, `HEAD` names the profile, answers have `rtcp-mux-only`, and a link announces Spillway's extensions.
- The watch page gives true reasons when it is offline, has no WebRTC or has a token for something else. The player works in a shadow root, under a site's own styles, and at 320 px.
- The publish page keeps its settings through a reload. It says what its priority will do, that its camera has frozen, and that its media is blocked.
- The player is one compressed script that browsers may cache, in place of over 30 modules.

**HLS and recording**

- `spillway node --role packager` serves every H.264 stream as [low-latency HLS](../docs/watch/hls.md), with its layers and commentaries. Any two packagers give the same bytes for the same address, so either can die.
- The player falls back to HLS if the browser has no WebRTC, the media is blocked, or there is no seat. It says that it is behind live, and returns when it can. `fallback: false` turns that off.
- A packager's `--record DIR` [keeps the segments](../docs/watch/recording.md) for rewinding and replay, and `spillway export` makes one MP4 of them. The player has `rewind` and `replay`. `--record-for` deletes old segments, and `--record-only` shares broadcasts out between packagers. `up` and `demo` have `--packagers` and `--record`.

**The fleet**

- From this release on, adjacent releases share a fleet, so you can [upgrade or roll back](../docs/run/upgrading.md#upgrading) one node at a time during an event. `status` and the fleet page show the mix.
- Once more than 8 streams are live, each goes only where it is watched. With 200 small streams, an edge without viewers takes under 0.1 Mbit/s, where it took 309. A small audience stays on its three [home edges](../docs/contributing/tree.md#home-edges), and spreads as it grows.
- A fleet takes 4,096 live streams, and an origin up to 1,024. The limits were 256 and 64.
- Edges spread evenly over their zone's relays, whatever their names.
- Relays and origins use all their cores. One relay core feeds over 10 Gbit/s, where it fed about 5. A relay that runs out of processor time goes on feeding as many children as fit.
- `status`, `/fleet.json`, `/metrics` and the fleet page show [each broadcast's audience](../docs/integrate/audience.md): viewers, peak, watch time, first-frame time, freezes, layers and refusals.
- `spillway sessions HOLDER` shows a viewer's edge, round trip, loss and layer, and why it has that layer. `--session-log` writes a JSON line for each ended session.
- `--webhook` reports each stream's start, end and takeover, [signed and with retries](../docs/integrate/webhooks.md).
- In a large fleet, `status` and the fleet page list the senders and nodes that most need attention. `status --find` and the page's filter show the others.
- Zones may be [far apart](../docs/contributing/tree.md#far-zones): links with a round trip of 600 ms come up, and gossip gives up no living node across them. Long links have forward error correction: at a round trip of 300 ms with 1% loss, a simulated zone runs 0.18 s behind live.
- Health probes need no token. A node that was stopped cleanly shows as `stopped`, and a stream that its sender ends on purpose pages nobody.
- [`spillway watch-key`](../docs/integrate/tokens.md#watch-key) prints a key with which a ticketing site can sign only watch tokens.
- Viewers behind [strict firewalls](../docs/watch/firewalls.md) can be served on port 443, or through `turns:` with passwords that expire (`--turn-secret`).
- `deploy/` has a Grafana dashboard and [Kubernetes manifests](../docs/start/kubernetes.md). Both are validated, but neither has been run.

**Access**

- A ticket admits only the client that got it, as its DTLS certificate shows.
- Offers that never connect no longer make an edge say `full`, or cost an admitted viewer its seat.
- `spillway revoke` shuts out a holder or a token. If the nodes have `--state-dir`, it reaches all of them through the admin API, and survives a restart of them all. Voters that have lost their disks take the list back from any other node. A revocation file that is still being copied revokes nobody by half a name, and lets nobody back in.
- A renewed token counts for the running session, so revoking it stops the player.
- A token is valid from a minute before its `nbf`, and its `sub` and `jti` may be numbers.
- A node behind a firewall no longer says `not-live` falsely, and nodes with an old secret no longer answer good tokens with 401.

**Load**

- `--role door` runs a front door that carries no media, and `--no-door` closes an edge's own. The runbook and `deploy/haproxy.cfg` use that layout.
- `--max-packets` states the packets a second of an edge's path. `spillway calibrate` measures bits and packets, and prints the flags. `status` names the edges whose capacity is unknown.
- Edges give front doors credits for joins. A viewer who must wait hears `queued`, and the player shows for how long. A node says `busy` or `measuring` where it does not know that the fleet is full.
- On a stated path, joins, catching up, upgrades and migrations book their room before they send.
- An offer waits only at its front door, for at most 1.6 s. When joins fill a core, viewers who are failing over go first. Doors pace requests about sessions, so a flood of `DELETE` harms no viewer.
- A full edge that loses a third of its speed freezes no video for over 1 s, if lower layers fit. Some viewers on thin links are a known exception. If lower layers do not fit, it hands its newest viewers to their backups. On a full path, keyframes reach all viewers sooner.
- An edge pads packets only from half of its processor time, and never when bits are short. Until then it sends 1.067 bytes for each byte of media, where it sent 1.10 to 1.146.
- `--reserve-edges N` keeps room for the viewers of a zone's N largest edges. `status` says how many deaths the fleet would survive.
- The host check asks the network card whether it has UDP segmentation. `udp_send_drops_total{port="interface"}` counts what the machine's send queues drop.
- The fleet page counts a viewer once during a drain, shows nodes that were lost before its own node started, and warns before the last edge or origin is drained.
- Scenarios have `doors`, `edge_packets`, `fleet.no_migration`, `conduct: stock`, and the faults `slow`, `upgrade` and `roll-back`. Reports show lost audio, the playout delay, the audio gap at a failover, and who was covered by a backup edge.
- `spillway-lab together` plays a scenario on many machines, with one command on each. Scenarios also have `stock`, `matches`, and the faults `power-off` and `isolate`. `tournament`, `scale/share` and `scale/lost-machines` are new.

### Upgrading

Nodes of 0.6.0 and 0.7.0 cannot share a fleet. Secrets, tokens, revocation files, scenarios and lab records stay valid.
Tickets of 0.6.0 give no rights, so upgrade while viewers' tokens are still valid. This is the last release that needs a second fleet:

1. Start the new fleet beside the old, with other node names and its own `--join`.
2. Move the balancer to it, and at once stop all the old **origins**, with SIGKILL if they are edges too. Senders and viewers then ask the balancer again, and the video freezes for about 2 s after the senders are back.
   An old edge keeps its viewers for as long as an old origin lives, and draining it can show them pictures twice. To avoid waiting for ffmpeg, have the encoders feed both fleets first.
3. Stop the other old nodes.

**The fleet**

- **Give every node the same `--voters`: the gossip addresses of three or five nodes.** The default is `--join`, which will do if it already is such a list. The runbook of 0.6.0 listed only the two origins, and the death of either would now stop keyframe requests.
- Install the new `deploy/alerts.yml` and `deploy/spillway.service`. The unit adds `CAP_LEASE`, with which a node sees that root's revocation file is still being written.
- Scrape the origins as well as the edges. With more than 8 streams, only origins export `spillway_stream_live` for one that nobody watches.
- A script that reads the table of `spillway status` needs `--all` in a fleet with over 60 nodes or senders. `--json` still lists them all.
- Add `option forwardfor` to your haproxy configuration, so that an ffmpeg inside your network is given an origin's private address. Your old `haproxy.cfg` and `prometheus.yml` otherwise keep working with combined nodes.
- An edge whose card has no UDP segmentation, as in EC2, or that has `--unsegmented`, now has 380 seats a core by default in place of 900, or 320 in place of 600 without VAES. For thin streams, give `--seats`.
- Allow each edge at least 512 MB of memory, or set `GOMEMLIMIT`.
- Remove `--shards 1` from relays and origins. They now use every core by default, and that flag limits them. Without `--announce`, a node lists its public addresses first.
- Once a player has renewed its token, revoking the old one no longer ends its session. Revoke the holder, or the new token.

**Senders**

- Measure each redundant encoder's lag, and add `trail=` to its URL. Add `trail=0` to a sender that captures the picture itself, and to each connection of a single encoder. Give two encoders of one stream different priorities, or state their trails.
- Add `encoder=own` to every sender with a `priority` whose encoder feeds only that connection. Any other value of `encoder=` gets 400. Give all connections of a shared encoder a `priority`, and that encoder a keyframe every 2 s.
- Add `markers=exact` to ffmpeg's WHIP URL, or allow an origin one core for each 30 Mbit/s of CABAC.
- **`feed.py` is gone.** It lost 38% of RTMP's audio in Chromium, never reopened a lost session, and checked no stream key. Run [`spillway ingest --ladder DOOR_URL`](../docs/publish/rtmp-and-srt.md) in its place, and give each encoder its token as the stream key.
  If you take the new `whip.py`, give its `publish` one URL in place of a list.
- A stream of audio alone that is named for a language (`es`, `pt-BR`), or for another live stream and a suffix (`game.es`, `game.mic`, `game.2`), is now a commentary, of which the player plays one. To hear it beside the others, rename it or give the player `streams`.

**Clients and scripts of your own**

- **A client that shows `ticket=` must keep one DTLS certificate for all its sessions.** In a browser or Pion, generate one and give it to each peer connection as `certificates`. Otherwise it fails over as a newcomer, cannot use `replaces=`, and needs a token that has not expired. Update any copy of the player that you bundle.
- `Spillway-Apart`, the even and odd timestamps, `a=spillway-match-keys` and the RTCP packet `next` are gone. A client that relies on them, as 0.6.0's Go client and player do, still plays and is drained without a gap, but can repeat pictures when it is drained across a split. Update it, or follow [the rules for moving](../docs/reference/http.md#moving).
- Code that lists every case needs the reasons `queued`, `measuring` and `busy`, the limit `reserve`, the node state `stopped`, and the new [warnings](../docs/publish/limits.md#warnings). The three reasons are 503 with `Retry-After`; treat them like `full`. The limits `joins` and `rush` now come with `busy`.
- A viewer that asks again when its session is ended should add `a=spillway-asks-again` to its offers.
- A sender that publishes again with `resume=` must close its old session as it begins to send on the new one. To stay off the air after a successor that has gone, it should send the answer's `Spillway-Resume` as `resume=`, and `waited=` on retries.
- A `PATCH` of SDP gets 422 `unexpected-sdp` in place of 415. `totals.viewers` in `/fleet.json` leaves out viewers who are leaving a draining edge. A player without a network is `reconnecting`, with the reason `offline` or `unreachable`, where it was `busy`.
- The lab reads P5 more strictly, so a scenario or a stored record that passed may fail: a reason excuses a wait only while the surviving edges have no room for the lowest layers.
- In a scenario, `moved` counts migrations too; `asked_again` counts only viewers who made a request. Scenarios default to `audio_lost: 1%` and `playout_p50: 500ms`, so one with very heavy loss must set its own. `frozen` uses the playout delay that the server asked for.
- A site that relies on its viewers being in step should add `playout-delay=200ms`. A client that offers `red/48000/2` must be able to receive it.
- A request about a session can get 429 `rate-limited`. Session IDs are 8 characters longer.
- For the fallback to HLS, a content security policy must allow the packagers or their CDN in `connect-src`, and those and `blob:` in `media-src`.

### Costs

| Where | Cost |
|---|---|
| A takeover by a second encoder that states no trail | Video freezes 2.5 s longer: 3.1 to 4.8 s with a keyframe every 2 s. The primary's return, and a replacement by a sender without `priority`, freeze it for about 2.9 s, where they took 0.4 s. When a split between two such encoders heals, all viewers freeze for up to 5.5 s. |
| A client that fails over with `after=` alone | It starts at the first keyframe after its request, which can take one keyframe interval longer. |
| An encoder that stalls for over 2.5 s and does not catch up, as ffmpeg with `-re` | Its standby stays on air until it has caught up or is restarted. `status` warns `behind`. |
| A layer that begins alone, and never has a keyframe on the same picture as the others | Viewers stay on their layer. `status` warns `unaligned-layers`. |
| A sender with a `priority` and without `encoder=own` | It is not asked for keyframes while its origin reaches no majority of the voters. Nor is it for up to 33 s after an origin or connection fails between a request and its receipt (8 of 500 simulated deaths under constant requests), or after a majority of the voters restart together. Each request takes two or three round trips longer. |
| A sender that answers neither ICE checks nor NACKs by RTX | It is asked for a keyframe only every 32 s, or never if it needs a permit. |
| H.264 without `markers=exact` | Reading takes about 1.2% of an origin's core for each Mbit/s of CAVLC, and 2.3% for CABAC. |
| More senders at once than an origin has time for | It closes the newest, and in a flood of packets about a fifth more than it must. They can publish again after 5 s. |
| A layer that stops | Its viewers change to another up to 0.1 s later. |
| A node that reaches no majority of the voters | It says `unavailable` in place of 401, and in place of `not-live` unless it saw those voters stop. Several nodes with an old secret can become ready, and then say the same. |
| A flood of offers that never connect | A viewer starts up to 1.6 s later, or 2.2 s if the flood has a ticket. A flood that is faster than the edges admit viewers delays newcomers more. Others' clients that share its token and address compete with it, and may hear `busy` while it lasts. |
| An edge with a stated path and `--no-door` | It admits at most 4 viewers a second for each Mbit/s, and 10 for each 1,000 packets a second. Clients of 0.6.0 ask two more doors before they wait. |
| A drain of an edge | With stock clients, it lasts up to 3 s longer. If the sender changes meanwhile, a session that cannot migrate takes one more join. |
| A crowd on a path that is not stated | It is admitted more slowly for 6 s after most viewers have met a queue or loss. |
| Other programs take an edge's cores for long | It seats about 15% more viewers, on the lowest layers, before it says `full`. In return, a stall of a second or two refuses nobody. |
| Migration | Backups take about 4% of an edge's processor time, and 8% in a rush of joins. A viewer takes 83 kB, where it took 67 by the same method. Two other edges hold each session's keys. A plain page in Chromium joins about 0.1 s later. If a session's backups have gone, our clients fail over 0.5 s later. The player and Go client of 0.6.0 do not migrate, and fail over as before. |
| A pause of an edge's process | Backups wait 0.8 s for it, so a short one moves nobody. After a longer one, audio and video are back in about 0.9 s. |
| A change of layer or audio, a renewed token, or a `DELETE` | It is confirmed only once the backups have it. One that meets its edge's failure gets 503, and should be sent again. |
| A relay that spends over a tenth of a core on sending | It holds media for up to 10 ms. On a link that loses under 1%, a lost packet takes two repairs. |
| An origin with over 32 senders fails | Our publishers return in turn. A stream that is not among the 32 most watched freezes for up to 2.5 s longer. |
| `--state-dir` | A front door that starts accepts no token until it has read a majority of voters that have caught up. After most voters have been down at once, that takes all of them. A fleet whose state directories are empty is ready 3 s later. |
| A sender with keyframes over 3 s apart | A new viewer catches up at three times real time for up to 5 s, where it asked for a keyframe. That keeps the sender free for viewers who are failing over. |
| A lossy link | Audio takes two or three times its bitrate, and in Firefox as many packets. A viewer who keeps freezing is asked to buffer up to 400 ms. The Go client waits up to 130 ms for a lost audio packet. |
| A small edge that is over 40% busy | It takes up to 300 MB, where it took about 130, so that it collects garbage less often. |
| An edge that is under half busy | It uses more processor time: 0.42 of a core for 300 viewers, where it used 0.26. |
| A full edge that slows down | All its viewers run up to 0.8 s late until the next keyframe. Evening out between edges is slower, and leaves about a sixth of the emptier edge's room unused. |
| More than 8 streams | An edge holds its first offer for a little-watched stream while it fetches that, for at most 1 s. The first HLS viewer of a stream in a minute waits up to 4 s. |
| Migration with more than 8 streams | Migrated sessions may fill an edge to 3.75 times its `--seats`, if its processor and path carry them. A stream with stock players reaches more than three edges once its home edges use 20 to 40% of their capacity. |
| A thin link on an edge that is short of processor time | The edge may fill up to 160 ms of the link's queue. If the queue is shorter, or the client is not a browser, the video may freeze for 1 to 2 s instead of running late. |
| A burst of keyframes at an origin that is not also an edge | It takes up to 20 MB for each shard. |
| Zones | A link with a round trip of 160 ms or more carries 10 to 16% more traffic while it loses packets. One of over 225 ms sends each repair twice. An edge whose other zones are over 160 ms away keeps a third link. With `--zone`, gossip gives a dead node up a second or two later. In the lab, `zone_link` also delays calls and gossip. |
| Packagers and the player | While a packager runs, a sender that makes keyframes only on request is asked about every 2.3 s. The binary is about 7 MB larger. After an upgrade, a site may use the old player for ten minutes. |
| The lab's viewers | They use 3 to 14% more processor time, to check that no key and packet index is used twice. A machine with viewers takes up to 3 GB more memory. |
| Our clients | A Go publisher without a priority offers again if its first offer took over a second. A player that is told `full` also asks for the list of streams. |

## 0.6.0

This release (commit 0f49a61) fixes about 200 bugs.

### Gains

- **Frames.** Viewers no longer get frames that a sender cut short, delta frames after a missing frame, or keyframes with the wrong parameter sets.
  A change of sender, layer or edge skips forward. One encoder's connections may lag each other by up to 5 s.
- **Senders.** A standby no longer displaces its primary, and `apart` keeps the two at different origins. A sender that reconnects says `resume=`, and does not displace a newer one.
  Video returns after an uplink outage of any length. ffmpeg 8.0 no longer fails half of its handshakes. A session that yields no frames is closed with the cause.
- **Network partitions.** When a fleet is [cut in two](../docs/contributing/tree.md#when-the-fleet-is-cut-in-two), viewers resume on the side that has their stream. A node is ready only once it knows the fleet's streams.
- **Load.** A few bad viewers no longer slow an edge's others. An edge keeps room on its path for a crowd's requests. Viewers that vanish free their seats within 2 s.
- **Drains** lose no audio, and `drain` warns if a stream or viewers would be lost.
- **Reasons.** Our clients say `no-connection` when no media port answers. `full`, `draining` and `unfed` are given only after the whole fleet has been searched.
- **Operating.** A truncated secret or certificate leaves the good one in use. Revoking one token affects no other. `status` names nodes whose revocation lists differ, and senders that have stalled.
  A new alert pages when a stream's video stops while its audio goes on.

### Upgrading

- Nodes of 0.5.0 and 0.6.0 cannot share a fleet. Start the new fleet beside the old, move the balancer, and stop the old origins, [in that order](#upgrading).
  Secrets, tokens, revocation files, scenarios and lab records stay valid.
- A node does not start with a bad line in `--revoked-file`, with an unfinished block in its certificate, or with only one of `--tls-cert` and `--tls-key`. Correct any line that `status` names. To drop an intermediate certificate, restart the node.
- Load the new `deploy/alerts.yml`. `spillway_refusals_total` now counts only viewers, and `spillway_sender_refusals_total` counts senders. An origin's `sender_*` series have the label `priority` if the sender has one.
- From `deploy/haproxy.cfg`, copy the end of `defaults`, `balance leastconn`, the `use_backend` line and the `any_door` backend.
- A `--zone-only` door is ready only while an edge in its own zone has a feed. Leave the flag off doors that serve only senders.
- In scripts, `drain` exits with 2 at its timeout, and an interrupted `drain` or `status` does not exit with 0. `up` removes its state file when it ends. With `SPILLWAY_SECRET` on Linux, that file's `secret_file` is under `/proc`.
- Code that lists every case needs the new ones: the limit `rush`, the sender state `stalled`, the warning `behind`, and the clients' own reasons `no-connection` and `no-picture`. The player says `no-picture` where it used to take missing video for `not-live`.
- A client of your own that overlaps sessions in a drain should stop the old session's audio once the new one's arrives, and follow [the rules for moving](../docs/reference/http.md#moving). With `a=spillway-overlap` in its offer, it keeps the old audio for 5 s.
  Upgrade the fleet before Go clients, or a drain may cost them one keyframe interval.
- Take the new [commands](../docs/publish/encoders.md) for ffmpeg's loop and for `tee`, and the new `whip.py` and `feed.py`. Add `&apart` to the URLs of a primary and its standby. ffmpeg's TLS library needs the extended master secret (RFC 7627).
- A VP8 encoder must set the RTP marker on the last packet of every frame, or of none. An H.264 encoder should send SPS and PPS before every keyframe. If it does not, an unrepaired loss that may have held the start of a keyframe closes its session.
- The lab is stricter, so a scenario or a stored record that passed may now fail. A crash counts after a drain or SIGTERM, a stated threshold must be measured, and witnesses must get their audio (`sound: 95%`).
  It forgives less of a false `full`, and judges a witness's packets after a cut too. An unfinished restart, a cut that cannot be aimed and a damaged record give no verdict. In a fleet with more viewers than seats, `random` strikes edges too.

### Costs

These are relative to 0.5.0.

| Where | Cost |
|---|---|
| H.264 with one slice a picture | Each frame waits for the next, 60 ms at most. At 60 frames a second the median delay rose from 6 to 22 ms. |
| `tidewater` at 3,750 viewers on five edge cores of an AMD EPYC guest, in three alternating runs | The median delay rose from 32 to 58 ms, and p99 from 77-88 to 100-105 ms, so two runs missed the threshold of 100. Every promise was kept. |
| Reading H.264 slices | It takes about 0.5% of an origin's core for each Mbit/s of CAVLC, and 2% for CABAC. |
| An uplink outage of over 250 ms | It is repaired only if the uplink can resend it within 700 ms. A large repair takes one more round trip. After an outage of a second on a distant uplink with 1% loss, 79% of the frames arrived, where 91% did. |
| A keyframe request that brings no keyframe | If the sender answers no ICE checks, the next request follows after 4 s, not 2.25 s. An encoder that has never answered is asked as seldom as once in 32 s. |
| The loss of a primary or standby, or a split fleet | A requested keyframe can come 1 to 5 s later. A takeover that needs a request can be up to 10 s later while moving viewers keep asking the sender on air. |
| A takeover from a sender that crashed | It takes 50 ms and a round trip longer. A takeover of audio alone skips the standby's lag. |
| A sender whose media is over 2.5 s late | It does not go on air until it has caught up or connected again. |
| An encoder whose clock stops for over 2 s, as ffmpeg's does in a stall | Media returns about 1.5 s after the encoder does. |
| A sender without `priority` that replaces another | Its handshake takes about 0.3 s longer, and ffmpeg goes on air only at its second keyframe. Until then viewers are about 0.4 s further behind. |
| `whip.py` with a source that is already encoded | Video begins at the first keyframe after it has connected. |
| A viewer who moves to an edge that has just started | It waits for the next keyframe. |
| Layers that may be over 1 s out of step | A viewer does not change between them. If their keyframes never fall on one picture, each change skips 250 ms or more. |
| An origin's death | A stream without a sender is `unavailable` for about 6 s. If an edge goes silent at the same moment, that lasts until the origin is back, for up to an hour. Stop a node before its machine. |
| Telling a partition from a stopped node | Each node keeps an idle connection to every origin and to eight edges. |
| A node that starts beside a seed with another secret | It is not ready until it meets a node that has joined, or that seed is corrected or stopped. |
| Over 512 requests at once about one node's sessions, at one door | The rest are `unavailable`, and their seats are freed by timeout. |
| A lossy link with little room | It has more short freezes in place of late frames. `links/snug` was 93% clean in one run, where it was about 96%. |
| A drain across a split, or during a change of sender | It loses 0.5 s of audio, and up to a keyframe interval and 0.5 s of video. A drain of a stream without audio begins a frame later, 1.5 s at most. |
| A viewer that is silent for 0.4 s in its handshake | It is sent up to 20 ICE checks. On a round trip of over 0.5 s GStreamer then connects up to one round trip later, and from 1.2 s not at all. |
| A full fleet | With over 24 edges, `full` may take half a second. A busy door holds a newcomer for up to 0.3 s. With a hung first door, `Watch` returns after 2.1 s, not 0.5 s. |
| A crowd that keeps asking | A small path seats about a quarter fewer viewers. Without `--max-mbit`, an answer can take 1.6 s, and part of a sudden crowd may be refused for some seconds. |
| An audience of mostly plain players | Its edge learns its path late or never. Give it `--max-mbit`. |
| Memory | Origins and relays hold up to 32 MB for each long group of pictures. About 2,300 watch pages keep their connection to one door, where 4,000 did. |
| Go clients | Each viewer has its own HTTP connections, unless you give them one `HTTPClient`. One that has lost its server and is refused another ends up to 10 s later, or 30 s for a sender. |

## 0.5.0

### Upgrading

- The link protocol is now version 2, and nodes of the two versions refuse each other by name. Upgrade between events, or start
  a new fleet beside the old one and move the senders and the front doors' address to it. Secrets and tokens stay good.
- `--seats` defaults to 900 a core, or 600 on a processor without VAES; it was 500. If the old default kept an edge within its link, give `--max-mbit` or `--seats`.
- Give each edge [its cores to itself](../docs/run/capacity.md#an-edges-machine): once it is busy, most of its threads yield to other programs.
- A viewer whose H.264 has no `packetization-mode=1` is refused with `unsupported-codec`. Add the parameter to
  its offer: in GStreamer, `packetization-mode=(string)1` in the transceiver's caps.
- Code that lists every case needs the new ones: the refusal `revoked`, the limits `joins` and `packets`, and the player's states `busy` and `too-thin`.
- The fleet's `seats` count only edges that are ready, and only edges have the metric `send_limit_bits_per_second`. Load the new `deploy/alerts.yml`.
- The lab judges more strictly, so a scenario that passed may fail. `own-link` excuses only the time that the link explains, and nothing in older records.
  Viewers with no picture count in the percentiles. There are [four new default thresholds](../docs/contributing/lab.md#thresholds), which `none` lifts.
  Its viewers now connect as browsers do, so do not compare figures for joins and moves with earlier ones.
- The scenarios `scale/tree-10`, `-100`, `-1000` and `scale/breadth-43`, and the script `tree.sh`, are gone. Run `scale/tree` or `scale/breadth` with
  [a list of machines](../docs/contributing/machines.md) of that size. `scale/breadth` now keeps most viewers on their edge's machine.
- `spillway-lab bench` has new targets, and shows a rival or a ceiling only if one is given. The rows `mix` and `lab` are now costs for each viewer.
  `held` and `thin` run only if `--only` names them or `extras`.

### Speed

- [An edge core forwards 1.9 times as much](../docs/reference/performance.md) of one stream with offload, and 1.4 times without. It encrypts with vector instructions (VAES, on AVX2 or AVX-512), plans on runs of packets,
  makes fewer sends and keeps its heap on huge pages.
- A busy edge gives its media's threads priority over joins and garbage collection, and adds less delay after a keyframe. One with few cores may take about 60 MB more memory, ready for a rush.
- [A join](../docs/reference/performance.md#joins) takes about a fifth less processor time over HTTP. In a rush, an edge may use the memory of its empty seats early.
- A viewer of several streams has its last picture about 20 ms sooner.

### Overload

- `--zone-only` keeps a front door from seating viewers in other zones. The lab sets it for a `confined` audience.
- An edge measures what its processor carries, measures its path in bits and packets by its keyframes' bursts, and [responds to all three in one order](../docs/run/overload.md).
  One that is short hands viewers to one with room. New metrics show each step.
- A door checks the token before it reads a body, bounds the memory of unfinished requests, and paces new HTTPS connections.
- Joins wait in one queue for the time that media leaves, newcomers first. A dead edge's viewers move in turn: the answer's new header
  [`Spillway-Stagger`](../docs/reference/http.md#retrying) tells each how long to wait, and the player and the Go client heed it.
- An origin or relay [whose link is full](../docs/contributing/tree.md#when-a-parents-link-is-full) feeds as many children as fit, relays first. It used to starve them all, for good.
- Viewers who have vanished keep no newcomer out for over 2 s.

### Senders

- [Standby senders](../docs/publish/standby.md): with `?priority=`, a second encoder or connection stays connected, and takes over within its keyframe period and a second.
- Sound alone can be published and listened to. `examples/gstreamer/feed.py` turns an SRT or RTMP feed into three layers.
- `spillway publish` and the publish page keep sending until their next session is up, and stop with the reason when they have been replaced.
  The command and the Go client give up a silent origin after 400 ms.
  The page has a preview, a choice of camera and microphone, and the origin's warnings.
- Origins take H.264 however a sender marks, stamps or wraps its slices, and one bad packet costs no more than the rest of its group.
  New warnings: `bad-repairs`, `frames-too-large` and `pixel-format`. A sender that passes a limit is told which.
- ffmpeg publishes over a long round trip, and when a packet of its handshake is lost.
- Keyframe requests stay 2 s apart when the delay to a sender falls, and a sender on a tight uplink gets none beside its periodic keyframes.

### Viewers

- Links with jitter get the layer that they carry, and those with little to spare freeze less. A long burst of loss is repaired on one request,
  the Go client asks for longer on a long path, and a sender with a long keyframe period is asked for fewer keyframes.
- The player and the Go client follow [one retry policy](../docs/reference/http.md#retrying), and say `door-busy` or `link-too-thin` themselves within 3 s. The Go client has `OnRefusal`.
  They stay with an edge that stands still for 0.6 s, and ask as movers only once they have played.
- The player takes a new token without a reload, finds new streams in a sold-out fleet or after its token has expired, and frees its seat when its page closes.
  It says when a link is mangled, expired or revoked. A live stream stands in for a main one that has ended, and the controls fit small phones.
- No picture comes twice after a change between layers that are out of step, after a late first packet, or in Firefox on a long path.
- libdatachannel plays the sound cleanly, and GStreamer keeps it in sync. Answers state only the H.264 parameters and RTCP options that were offered.
- An edge no longer crashes when a sender leaves at the wrong moment, and a drain tells every viewer, however many they are.

### Operating

- `spillway token` has `--stream`, `--holder` and `--action metrics`. [`--revoked-file`](../docs/run/access.md#revoking) shuts a holder or a token out within 2 s.
- `spillway status` and the fleet page show each sender's holder and address, who is on air, and when a drain is finished. A drain first warns of what it would take off the air.
- New alerts: a stream is off air or has lost its standby, many viewers are frozen or cannot carry the lowest layers, a node lacks a revocation.
- [Behind a load balancer](../docs/reference/http.md#behind-a-load-balancer): `GET /readyz` on the front door, a path prefix in `--url`, and no plain doors for a client on HTTPS.
  [A runbook](../docs/runbook.md) sets one up, with `deploy/haproxy.cfg` and `deploy/prometheus.yml`.
- Replies leave from the address that was called, so a floating IP works. A host with a small MTU plays, and the host check names it.
  A route that refuses segmented sends no longer turns them off for other viewers.

### The lab

- `spillway-lab machine` plays a scenario on [a list of machines](../docs/contributing/machines.md).
- Scenarios can limit an edge's path, have a crowd leave, use a fleet's own node names, and draw links from ranges for 4G, 5G and Wi-Fi.
  `overload/*`, `links/*` and `scale/event` are new.
- The report counts long waits whatever their excuse, has figures for overload and each machine's load, and explains its terms. `seated` counts a mover once.
- The benchmark gives a viewer's cost as a multiple of the floor, also through a stand-in network card, and measures another build with `--baseline`.
- A viewer costs the lab a third less processor time, and a thin one half.
- `edge_shards` lets edges and audience share a machine's cores, as `scale/event` now does. `spillway-lab speed` measures a real edge and audience, and needs `spillway`.

## 0.4.0

- Neither the player nor the Go client steps back when two sessions overlap, however long the new one takes to connect.
- Timestamps keep time through a pause of every origin, and a prompt mover waits 0.7 s more at most, not 5 s, after a whole fleet restarts with slow clocks.
- A door that is cut off from other edges says `unavailable` and names their doors. It no longer says `full`, `unfed` or `draining` of the fleet.
- Viewers are not sent again and again to an edge that they cannot reach, and a mover may return to its restarted edge.
- A seat is free at once when a Go client on TCP leaves, and within 7 s when a viewer vanishes as it joins.
- An edge that is short of processor time no longer gives layers back until it falls behind again, and gives a surge no layers that it would have to take back.
- Viewers with good links no longer freeze or are sent away because many others on their edge have bad ones.
- An edge finds a narrowed path's rate within a second, from its queue's delay, and its repairs keep within that rate.
- An edge whose link is full lowers layers and refuses movers before it sends anyone away.
- A lowered viewer keeps a moving picture under a sender that ignores requests.
- The Go client's handshake survives longer bursts of loss.
- A starting node no longer calls itself ready before it has every origin's streams.
- The lab can cut the calls between nodes (`from: peers`). Its random mode does so too, so a seed draws other faults than before.
- The lab plots nodes' repairs, and has the figures `clean_before_surge`, `edge_return_max` and `flood_memory`. It judges each refusal by its own
  moment and door, so a run that passed with a false reason now fails. It no longer blames the server for packets that its own cut dropped.

## 0.3.0

- A viewer who changes edge no longer sees a picture twice after its sender has published again at once, or an old picture from an origin that was cut off.
- Timestamps keep rising when the whole fleet restarts with slow clocks.
- The Go client and the player no longer step back when they are drained on a slow link.
- A viewer on a thin link skips frames that would arrive late, and links down to 140 kbit/s play.
- Keyframes come through heavy loss, and a repair that is still queued is not repeated.
- One burst of loss on a sparse stream rarely moves a viewer.
- An edge at its `--max-mbit` sends the oldest frames first, and keeps room for a surge: far fewer freezes, and more viewers fit.
- A join asks the sender for a keyframe only if the cached group is old.
- One keyframe that follows a request by chance no longer clears the warning `ignores-requests`.
- The player no longer repeats a frame when a stream is added.
- `/streams` lists a stream only once it can be watched.
- A short pause no longer makes an origin forget that it is cut off.
- Links between nodes repair sooner under bursty loss, and seeding adapts to a thin link.
- In Firefox the player could stop watching over its session during a move, and then stay `reconnecting` for good at the next fault.
- Thousands of viewers who move at once make far fewer repeated offers and handshakes, and disturb those already watching less. For a few seconds of
  such a rush a node lets its heap grow to four times what is live, unless `GOGC` is set; `GOMEMLIMIT` bounds that.
- A crowd that is told `full` or `unfed` costs the edges far less: a door searches the fleet ten times a second, not once for each offer.
- A viewer who leaves an unfed or draining edge for a full fleet is told `full`.
- A door says `unavailable`, not `full`, if the only edge with room has just stopped answering.
- The offers that waited at a paused door no longer take every free seat when it wakes.
- Viewers enter a new publication on the layer that they were watching, so a sender that is back at once cannot show them an older picture.
- An origin's load no longer grows with the fleet. Of more than six relays, only about six feed from the origins, and the others from those. While releases are
  mixed, old relays log that they refuse new ones, which then feed from elsewhere. Relays need no new port, but stay on the origins if they cannot reach each other's `--link`.
- An origin that feeds two relays takes eight edges that have lost theirs, and beyond those only the ones that another origin has taken. With fewer relays it takes 512, as before.
- The lab has `zone_pairs`, and the tree scenarios carry their own delays. Upgrade: if your network adds those delays, remove `zone_pairs` from your copy.
- In a drain, two edges no longer send the same frames to a viewer that was waiting for a keyframe, or whose layer had stopped.
- A burst of loss on a viewer's link is less likely to make it move while an origin is being replaced.
- With every origin down, the Go client and the player ask three doors and then wait as they are told.
- A viewer whose new edge fails too, before its first picture there, still has one within 3 s. It is no longer sent to the doors of the edges that it has just left.
- An origin that is cut off sends its senders away 0.25 s sooner, and 1 s sooner if it still hears its children.
- The lab accepts a refusal for want of `bitrate` if the record bears it out, and any refusal as `full` only with a `Retry-After`. Its new figures are `seated`,
  `needless_moves`, `behind_max`, `outage_offers` and `outage_cpu`. A viewer costs it about 7% more processor time.
- On an overloaded edge it is the newest viewers whose pictures skip, and a frame that would be shown a second late is no longer repaired.
- An edge at its `--max-mbit` refuses newcomers while its link is jammed, gives lower layers time before it sends anyone away, and no longer blames its `processor`.
- Viewers who lose very many packets reach the lowest layer sooner, and have their keyframes repaired first.

## 0.2.0

- A viewer costs an edge about 7% less processor time, and Chromium's first picture comes 30 ms sooner.
- Media moves to another host only once that host has answered a STUN check, so a forged address gets no stream.
- One host can no longer keep TCP viewers, or nodes' links, from connecting.
- Viewers leave an edge that is unfed, or that hears none of them, about 0.6 s sooner.
- A node that is origin and edge and has lost the rest of its fleet stays `unfed`, and fails `/readyz`, until a node or a sender
  comes back. Upgrade: if senders reach such nodes only through a balancer that follows `/readyz`, give them the nodes' own doors too.
- A sender's pause no longer raises `ignores-requests`.
- An overloaded edge lowers fewer viewers, skips to a keyframe rather than run late, and refuses newcomers sooner. A refusal as `full` has a `limit`: `seats`, `processor` or `bitrate`.
- A viewer whose first packets are lost gets its picture without waiting for another keyframe, even if its reports are lost too.
- An edge that has just started or woken no longer takes an idle origin for the whole fleet, and so sends no stale picture and no false `not-live`.
- The Go client loses no frame when its edge drains.
- A congested link is tried again with filler, not with a higher layer: fewer freezes, and the layer is back within 20 s. A viewer whose process
  stalled gets its layers back as soon as it has recovered.
- Thousands of viewers moving onto an edge no longer push out those who are there, or keep the fleet busy for good. A door seats a viewer on its own
  edge when that is about as empty, and lists eight other doors. The Go client and the player give up an unreachable edge sooner, and limit their offers.
- An edge learns the rate of a path that drops its packets, and shows it as `send_limit_bits_per_second`. If its viewers do not fit that rate, or
  `--max-mbit`, it closes the newest sessions. A stock client must then ask again by itself.
- `--max-mbit` counts a datagram as 600 bytes at least. Upgrade: if most packets are smaller and your path limits only bits, raise it.
- `spillway demo` prints its address once all four streams are live, so the page opens on the game.
- `--unsegmented` turns segmented sends off.
- The lab lags less in surges, for about 200 kB more memory a viewer, and the records of a large audience are bounded, unless `audience` is given `--whole`. The benchmark
  has the new rows `unsegmented` and `relay`; `cores` and `viewers` have lighter loads, so do not compare them with earlier results.

## 0.1.0

The first release.

- `spillway`: origins, relays and edges; WHIP and WHEP over UDP and TCP; H.264 and VP8 simulcast with Opus; signed tokens;
  draining; a player, a publishing page and a fleet page.
- `spillway-lab`: scenarios with faults, a checker of the promises, and the benchmark.
- A Go client, `spillway.example/spillway/client`, and an embeddable player module.

Nodes store nothing on disk.
