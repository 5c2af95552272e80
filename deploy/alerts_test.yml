# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a recording that cannot be written pages, and so does one that has lost segments or frames between two scrapes
    interval: 5s
    input_series:
      - {series: 'spillway_recording_failing{instance="a"}', values: 0x5 1x5}
      - {series: 'spillway_recording_dropped_segments_total{instance="b"}', values: 0x5 3x5}
      - {series: 'spillway_recording_lost_frames_total{instance="c"}', values: 0x5 1x5}
    alert_rule_test:
      - {alertname: SpillwayRecordingFailing, eval_time: 20s}
      - alertname: SpillwayRecordingFailing
        eval_time: 40s
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "A recording on a has lost frames, or its disk is full, failing or too slow."}
          - exp_labels: {severity: page, instance: b}
            exp_annotations: {summary: "A recording on b has lost frames, or its disk is full, failing or too slow."}
          - exp_labels: {severity: page, instance: c}
            exp_annotations: {summary: "A recording on c has lost frames, or its disk is full, failing or too slow."}

  - name: a refused feed warns once for all origins, and a converted one does not
    interval: 5s
    input_series:
      - {series: 'spillway_gateway_feeds{instance="a", state="refused"}', values: 0x2 1x10}
      - {series: 'spillway_gateway_feeds{instance="b", state="refused"}', values: 0x2 1x10}
      - {series: 'spillway_gateway_feeds{instance="a", state="converting"}', values: 1x12}
    alert_rule_test:
      - alertname: SpillwayFeedInTrouble
        eval_time: 40s
        exp_alerts:
          - exp_labels: {severity: warn, state: refused}
            exp_annotations: {summary: "An encoder's feed at a gateway is refused. `spillway status` says which, and what to change."}

  - name: an edge to which no viewer connects pages
    interval: 5s
    input_series:
      - {series: 'spillway_sessions_unconnected{instance="a"}', values: 0x2 5x10}
      - {series: 'spillway_sessions_unconnected{instance="b"}', values: 0x2 5x2 0x8}
    alert_rule_test:
      - alertname: SpillwayEdgeUnreachable
        eval_time: 50s
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "Viewers cannot connect to a."}

  - name: a stream that ends is off air, and one that only loses an edge is not
    interval: 5s
    input_series:
      - {series: 'spillway_stream_live{instance="a", stream="cup/game"}', values: 1x11 stale}
      - {series: 'spillway_stream_live{instance="b", stream="cup/game"}', values: 1x240}
      - {series: 'spillway_stream_live{instance="b", stream="cup/cam1"}', values: 1x11 stale}
      - {series: 'spillway_stream_live{instance="b", stream="cup/cam2"}', values: 1x11 stale 1x227}
    alert_rule_test:
      - {alertname: SpillwayStreamOffAir, eval_time: 55s}
      - alertname: SpillwayStreamOffAir
        eval_time: 70s
        exp_alerts:
          - exp_labels: {severity: page, stream: cup/cam1}
            exp_annotations: {summary: cup/cam1 is off the air.}
      - {alertname: SpillwayStreamOffAir, eval_time: 17m}

  - name: a stream that is ended on purpose pages nobody, unless another sender had taken it over
    interval: 5s
    input_series:
      - {series: 'spillway_stream_live{instance="edge", stream="cup/game"}', values: 1x11 stale}
      - {series: 'spillway_stream_ended_timestamp_seconds{instance="a", stream="cup/game"}', values: _x12 57 stale}
      - {series: 'spillway_stream_live{instance="edge", stream="cup/cam1"}', values: 1x11 stale}
      - {series: 'spillway_stream_ended_timestamp_seconds{instance="a", stream="cup/cam1"}', values: _x9 42x24 stale}
    alert_rule_test:
      - {alertname: SpillwayStreamOffAir, eval_time: 70s, exp_alerts: &lost [{exp_labels: {severity: page, stream: cup/cam1}, exp_annotations: {summary: cup/cam1 is off the air.}}]}
      - {alertname: SpillwayStreamOffAir, eval_time: 15m50s, exp_alerts: *lost}

  - name: a picture that stops beside its sound pages, unless it is a standby's or the whole stream has ended
    interval: 5s
    input_series:
      - {series: 'spillway_stream_live{instance="edge", stream="cup/cam1"}', values: 1x20}
      - {series: 'spillway_sender_stalled{instance="a", stream="cup/cam1"}', values: 0x5 1x15}
      - {series: 'spillway_sender_on_air{instance="a", stream="cup/cam1"}', values: 1x5 0x15}
      - {series: 'spillway_stream_live{instance="edge", stream="cup/game"}', values: 1x20}
      - {series: 'spillway_sender_on_air{instance="a", stream="cup/game"}', values: 1x20}
      - {series: 'spillway_sender_stalled{instance="b", stream="cup/game"}', values: 1x20}
      - {series: 'spillway_stream_live{instance="edge", stream="cup/cam2"}', values: 1x5 stale}
      - {series: 'spillway_sender_stalled{instance="a", stream="cup/cam2"}', values: 0x5 1x15}
    alert_rule_test:
      - {alertname: SpillwayPictureStopped, eval_time: 35s}
      - alertname: SpillwayPictureStopped
        eval_time: 45s
        exp_alerts:
          - exp_labels: {severity: page, stream: cup/cam1}
            exp_annotations: {summary: "The picture of cup/cam1 has stopped, while its sound goes on."}

  - name: a fleet with a reserve runs out of room before it runs out of seats
    interval: 5s
    input_series:
      - {series: 'spillway_state{instance="edge", state="ready"}', values: 1x40}
      - {series: 'spillway_seats{instance="edge"}', values: 60x40}
      - {series: 'spillway_room{instance="edge"}', values: 40x40}
      - {series: 'spillway_viewers{instance="edge"}', values: 36x40}
    alert_rule_test:
      - alertname: SpillwaySeatsRunningOut
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations: {summary: "90% of the room for newcomers is taken. Add edges."}

  - name: each zone has its own demand, which neither lower layers nor a drain nor an older edge hide
    interval: 1m
    input_series:
      - {series: 'spillway_state{instance="a1", zone="a", state="ready"}', values: 1x20}
      - {series: 'spillway_seats{instance="a1", zone="a"}', values: 100x20}
      - {series: 'spillway_viewers{instance="a1", zone="a"}', values: 20x20}
      - {series: 'spillway_demand_ratio{instance="a1", zone="a"}', values: 2x4 0x15}
      - {series: 'spillway_state{instance="a2", zone="a", state="ready"}', values: 0x20}
      - {series: 'spillway_seats{instance="a2", zone="a"}', values: 100x20}
      - {series: 'spillway_viewers{instance="a2", zone="a"}', values: 5x20}
      - {series: 'spillway_demand_ratio{instance="a2", zone="a"}', values: 0.5x4 0x15}
      - {series: 'spillway_state{instance="b1", zone="b", state="ready"}', values: 1x20}
      - {series: 'spillway_seats{instance="b1", zone="b"}', values: 200x20}
      - {series: 'spillway_viewers{instance="b1", zone="b"}', values: 180x20}
    promql_expr_test:
      - expr: spillway:zone_demand:ratio
        eval_time: 2m
        exp_samples:
          - {labels: 'spillway:zone_demand:ratio{zone="a"}', value: 2.5}
          - {labels: 'spillway:zone_demand:ratio{zone="b"}', value: 0.9}
      - expr: spillway:zone_edges_wanted{zone="a"}
        eval_time: 14m
        exp_samples: [{labels: 'spillway:zone_edges_wanted{zone="a"}', value: 4}]
      - expr: spillway:zone_edges_wanted{zone="a"}
        eval_time: 16m
        exp_samples: [{labels: 'spillway:zone_edges_wanted{zone="a"}', value: 2}]
    alert_rule_test:
      - alertname: SpillwaySeatsRunningOut
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warn, zone: b}
            exp_annotations: {summary: "90% of the room for newcomers is taken in b. Add edges."}

  - name: a standby beside its primary is named, and one at another origin is not
    interval: 5s
    input_series:
      - {series: 'spillway_senders{instance="a"}', values: 3x40}
      - {series: 'spillway_senders{instance="b"}', values: 1x40}
      - {series: 'spillway_sender_on_air{instance="a", stream="cup/game"}', values: 1x40}
      - {series: 'spillway_standby_senders{instance="a", stream="cup/game"}', values: 1x40}
      - {series: 'spillway_sender_on_air{instance="a", stream="cup/cam1"}', values: 1x40}
      - {series: 'spillway_standby_senders{instance="a", stream="cup/cam1"}', values: 0x40}
      - {series: 'spillway_standby_senders{instance="b", stream="cup/cam1"}', values: 1x40}
    alert_rule_test:
      - alertname: SpillwayStandbySharesOrigin
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warn, instance: a, stream: cup/game}
            exp_annotations: {summary: "a has both the sender and the standby of cup/game."}

  - name: a standby that was closed for want of a trail is reported
    interval: 5s
    input_series:
      - {series: 'spillway_standbys_without_trail_total{instance="a"}', values: 0x10 1x30}
      - {series: 'spillway_standbys_without_trail_total{instance="b"}', values: 0x40}
    alert_rule_test:
      - alertname: SpillwayStandbyNeedsTrail
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: "a has closed a standby that states no trail=. `spillway status` names it."}

  - name: a standby that goes is missed, unless its stream never had one
    interval: 5s
    input_series:
      - {series: 'spillway_stream_live{instance="edge", stream="cup/game"}', values: 1x40}
      - {series: 'spillway_stream_live{instance="edge", stream="cup/cam1"}', values: 1x40}
      - {series: 'spillway_standby_senders{instance="a", stream="cup/game"}', values: 0x11 stale}
      - {series: 'spillway_standby_senders{instance="b", stream="cup/game"}', values: 1x11 0x28}
      - {series: 'spillway_standby_senders{instance="b", stream="cup/cam1"}', values: 0x40}
    alert_rule_test:
      - {alertname: SpillwayStandbyGone, eval_time: 55s}
      - alertname: SpillwayStandbyGone
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warn, stream: cup/game}
            exp_annotations: {summary: "cup/game had a standby sender, and has none now."}

  - name: a spare encoder that goes is missed, although a gateway's second session still stands by
    interval: 5s
    input_series:
      - {series: 'spillway_stream_live{instance="edge", stream="cup/game"}', values: 1x40}
      - {series: 'spillway_standby_senders{instance="b", stream="cup/game"}', values: 2x11 1x28}
      - {series: 'spillway_spare_senders{instance="b", stream="cup/game"}', values: 1x11 0x28}
    alert_rule_test:
      - {alertname: SpillwayStandbyGone, eval_time: 55s}
      - alertname: SpillwayStandbyGone
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warn, stream: cup/game}
            exp_annotations: {summary: "cup/game had a standby sender, and has none now."}

  - name: a standby at an origin that counts no spares is not missed
    interval: 5s
    input_series:
      - {series: 'spillway_stream_live{instance="edge", stream="cup/game"}', values: 1x40}
      - {series: 'spillway_standby_senders{instance="a", stream="cup/game"}', values: 1x2 0x37}
      - {series: 'spillway_spare_senders{instance="a", stream="cup/game"}', values: 1x2 0x37}
      - {series: 'spillway_standby_senders{instance="b", stream="cup/game"}', values: 0x2 1x37}
    alert_rule_test:
      - {alertname: SpillwayStandbyGone, eval_time: 90s}

  - name: a zone that shrinks keeps a whole edge as its reserve
    interval: 1m
    input_series:
      - {series: 'spillway_state{instance="x", zone="a", state="ready"}', values: 1x3}
      - {series: 'spillway_seats{instance="x", zone="a"}', values: 100x3}
      - {series: 'spillway_demand_ratio{instance="x", zone="a"}', values: 0.45x3}
      - {series: 'spillway_reserve_ratio{instance="x", zone="a"}', values: 0.3333x3}
      - {series: 'spillway_state{instance="y", zone="a", state="ready"}', values: 1x3}
      - {series: 'spillway_seats{instance="y", zone="a"}', values: 100x3}
      - {series: 'spillway_demand_ratio{instance="y", zone="a"}', values: 0.45x3}
      - {series: 'spillway_reserve_ratio{instance="y", zone="a"}', values: 0.3333x3}
      - {series: 'spillway_state{instance="z", zone="a", state="ready"}', values: 1x3}
      - {series: 'spillway_seats{instance="z", zone="a"}', values: 100x3}
      - {series: 'spillway_demand_ratio{instance="z", zone="a"}', values: 0.45x3}
      - {series: 'spillway_reserve_ratio{instance="z", zone="a"}', values: 0.3333x3}
    promql_expr_test:
      - expr: spillway:zone_edges_needed
        eval_time: 2m
        exp_samples: [{labels: 'spillway:zone_edges_needed{zone="a"}', value: 3}]

  - name: many frozen viewers page, and a few do not
    interval: 5s
    input_series:
      - {series: 'spillway_viewers{instance="many"}', values: 1000x20}
      - {series: 'spillway_viewers_frozen{instance="many"}', values: 0x5 400 0 400 0 400 0 400 0 400 0 400 0 400 0}
      - {series: 'spillway_viewers{instance="few"}', values: 1000x20}
      - {series: 'spillway_viewers_frozen{instance="few"}', values: 30x20}
      - {series: 'spillway_viewers{instance="rehearsal"}', values: 2x20}
      - {series: 'spillway_viewers_frozen{instance="rehearsal"}', values: 1x20}
    alert_rule_test:
      - {alertname: SpillwayViewersFrozen, eval_time: 35s}
      - alertname: SpillwayViewersFrozen
        eval_time: 60s
        exp_alerts:
          - exp_labels: {severity: page, instance: many}
            exp_annotations: {summary: 229 viewers of many have a frozen picture.}

  - name: many links that are too thin page
    interval: 5s
    input_series:
      - {series: 'spillway_viewers{instance="a"}', values: 1000x20}
      - {series: 'spillway_viewers{instance="b"}', values: 1000x20}
      - {series: 'spillway_viewers_too_thin{instance="a"}', values: 20x9 100x10}
      - {series: 'spillway_viewers_too_thin{instance="b"}', values: 20x9 50x10}
    alert_rule_test:
      - {alertname: SpillwayLowestLayerTooHigh, eval_time: 45s}
      - alertname: SpillwayLowestLayerTooHigh
        eval_time: 65s
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "150 viewers' links cannot carry even the lowest layers."}

  - name: a node that lacks a revocation is named, though its file is the newest
    interval: 5s
    input_series:
      - {series: 'spillway_revocations{instance="a"}', values: 0x3 1x16}
      - {series: 'spillway_revocations_digest{instance="a"}', values: 0x3 55x16}
      - {series: 'spillway_revocations_modified_timestamp_seconds{instance="a"}', values: 1x3 20x16}
      - {series: 'spillway_revocations{instance="soon"}', values: 0x5 1x14}
      - {series: 'spillway_revocations_digest{instance="soon"}', values: 0x5 55x14}
      - {series: 'spillway_revocations_modified_timestamp_seconds{instance="soon"}', values: 2x5 30x14}
      - {series: 'spillway_revocations{instance="never"}', values: 0x20}
      - {series: 'spillway_revocations_digest{instance="never"}', values: 0x20}
      - {series: 'spillway_revocations_modified_timestamp_seconds{instance="never"}', values: 3x7 40x12}
    alert_rule_test:
      - alertname: SpillwayRevocationsNotInForce
        eval_time: 60s
        exp_alerts:
          - exp_labels: {severity: warn, instance: never}
            exp_annotations: {summary: The file of revocations on never is bad or out of date.}

  - name: a node that a removal has missed is named
    interval: 5s
    input_series:
      - {series: 'spillway_revocations{instance="a"}', values: 2x3 1x16}
      - {series: 'spillway_revocations{instance="soon"}', values: 2x5 1x14}
      - {series: 'spillway_revocations{instance="never"}', values: 2x20}
      - {series: 'spillway_revocations_digest{instance="a"}', values: 77x3 55x16}
      - {series: 'spillway_revocations_modified_timestamp_seconds{instance="a"}', values: 1x3 20x16}
      - {series: 'spillway_revocations_digest{instance="soon"}', values: 77x5 55x14}
      - {series: 'spillway_revocations_modified_timestamp_seconds{instance="soon"}', values: 2x5 30x14}
      - {series: 'spillway_revocations_digest{instance="never"}', values: 77x20}
      - {series: 'spillway_revocations_modified_timestamp_seconds{instance="never"}', values: 3x20}
    alert_rule_test:
      - alertname: SpillwayRevocationsNotInForce
        eval_time: 60s
        exp_alerts:
          - exp_labels: {severity: warn, instance: never}
            exp_annotations: {summary: The file of revocations on never is bad or out of date.}

  - name: a crowd that is refused before a node's first scrape pages, and an old count does not
    interval: 5s
    input_series:
      - {series: 'process_start_time_seconds{instance="new"}', values: _x20 98x30}
      - {series: 'spillway_refusals_total{instance="new", reason="full"}', values: _x20 200x30}
      - {series: 'process_start_time_seconds{instance="old"}', values: -9000x50}
      - {series: 'spillway_refusals_total{instance="old", reason="unfed"}', values: 5000x50}
    alert_rule_test:
      - {alertname: SpillwayRefusingViewers, eval_time: 10s}
      - alertname: SpillwayRefusingViewers
        eval_time: 105s
        exp_alerts:
          - exp_labels: {severity: page, reason: full}
            exp_annotations: {summary: Viewers are being refused as full.}
      - {alertname: SpillwayRefusingViewers, eval_time: 180s}

  - name: only the uplink of the sender on air pages, and a refused sender only warns
    interval: 5s
    input_series:
      - {series: 'spillway_sender_skipped_frames_total{instance="a", stream="cup/game", layer="0"}', values: 0+50x40}
      - {series: 'spillway_sender_on_air{instance="a", stream="cup/game"}', values: 0x20 1x20}
      - {series: 'spillway_sender_refusals_total{instance="a", reason="unavailable"}', values: 0+10x40}
    alert_rule_test:
      - {alertname: SpillwaySenderLosingFrames, eval_time: 90s}
      - {alertname: SpillwayRefusingViewers, eval_time: 90s}
      - alertname: SpillwayStandbyLosingFrames
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warn, instance: a, stream: cup/game, layer: "0"}
            exp_annotations: {summary: The standby of cup/game loses frames on its uplink to a. Viewers do not get it now.}
      - alertname: SpillwaySenderLosingFrames
        eval_time: 110s
        exp_alerts:
          - exp_labels: {severity: page, instance: a, stream: cup/game, layer: "0"}
            exp_annotations: {summary: "Layer 0 of cup/game loses frames on its uplink to a, for every viewer."}
      - alertname: SpillwayRefusingSenders
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warn, reason: unavailable}
            exp_annotations: {summary: A sender keeps being refused as unavailable.}

  - name: a standby's losses beside its primary only warn
    interval: 5s
    input_series:
      - {series: 'spillway_sender_skipped_frames_total{instance="a", stream="cup/game", priority="1", layer="0"}', values: 0+50x40}
      - {series: 'spillway_sender_on_air{instance="a", stream="cup/game", priority="1"}', values: 0x40}
      - {series: 'spillway_sender_on_air{instance="a", stream="cup/game", priority="2"}', values: 1x40}
    alert_rule_test:
      - {alertname: SpillwaySenderLosingFrames, eval_time: 90s}
      - alertname: SpillwayStandbyLosingFrames
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warn, instance: a, stream: cup/game, priority: "1", layer: "0"}
            exp_annotations: {summary: The standby of cup/game loses frames on its uplink to a. Viewers do not get it now.}

  - name: an edge that has been degraded warns for some minutes
    interval: 5s
    input_series:
      - {series: 'spillway_edge_degraded{instance="a"}', values: 0 1 1 0x80}
      - {series: 'spillway_edge_degraded{instance="b"}', values: 0x83}
    alert_rule_test:
      - alertname: SpillwayEdgeDegraded
        eval_time: 60s
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: Viewers of a have fared clearly worse than those of other edges.}
      - {alertname: SpillwayEdgeDegraded, eval_time: 6m}

  - name: an edge that is slow to start viewers warns while it has any, and a busy relay warns
    interval: 5s
    input_series:
      - {series: 'spillway_first_frame_seconds{instance="slow", quantile="0.99"}', values: 3x40}
      - {series: 'spillway_viewers{instance="slow"}', values: 9x40}
      - {series: 'spillway_first_frame_seconds{instance="empty", quantile="0.99"}', values: 3x40}
      - {series: 'spillway_viewers{instance="empty"}', values: 0x40}
      - {series: 'spillway_link_busy_seconds_total{instance="busy", role="relay"}', values: 0+4.5x40}
      - {series: 'spillway_link_busy_seconds_total{instance="calm", role="relay"}', values: 0+2x40}
    alert_rule_test:
      - alertname: SpillwaySlowFirstFrames
        eval_time: 70s
        exp_alerts:
          - exp_labels: {severity: warn, instance: slow, quantile: "0.99"}
            exp_annotations: {summary: The slowest joins on slow take 3s.}
      - alertname: SpillwayLinksOverloaded
        eval_time: 130s
        exp_alerts:
          - exp_labels: {severity: warn, instance: busy, role: relay}
            exp_annotations: {summary: busy can feed no more children. Add relays.}

  - name: trouble with webhooks, the session log and stored revocations warns
    interval: 5s
    input_series:
      - {series: 'spillway_webhooks_pending{instance="failing"}', values: 1x40}
      - {series: 'spillway_webhook_failures_total{instance="failing"}', values: 0+1x40}
      - {series: 'spillway_webhooks_pending{instance="busy"}', values: 1x40}
      - {series: 'spillway_webhook_failures_total{instance="busy"}', values: 3x40}
      - {series: 'spillway_webhooks_withheld{instance="apart"}', values: 2x40}
      - {series: 'spillway_webhooks_withheld{instance="busy"}', values: 0x40}
      - {series: 'spillway_session_log_lost_lines_total{instance="failing"}', values: 0+1x40}
      - {series: 'spillway_revocation_store_bad{instance="failing"}', values: 1x40}
    alert_rule_test:
      - alertname: SpillwayWebhooksFailing
        eval_time: 130s
        exp_alerts:
          - exp_labels: {severity: warn, instance: failing}
            exp_annotations: {summary: "failing cannot deliver its webhooks."}
      - alertname: SpillwayWebhooksWithheld
        eval_time: 130s
        exp_alerts:
          - exp_labels: {severity: warn, instance: apart}
            exp_annotations: {summary: "apart sends no webhooks, since it reaches too few nodes to rule out a split."}
      - alertname: SpillwaySessionLogLosingLines
        eval_time: 130s
        exp_alerts:
          - exp_labels: {severity: warn, instance: failing}
            exp_annotations: {summary: "failing cannot write its session log."}
      - alertname: SpillwayRevocationStoreBad
        eval_time: 130s
        exp_alerts:
          - exp_labels: {severity: warn, instance: failing}
            exp_annotations: {summary: "failing cannot learn who is revoked, or cannot keep that on disk. It refuses new holders of tokens, or will within a day. See spillway status."}
