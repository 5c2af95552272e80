# Prometheus alert rules. They expect every node's admin listener to be scraped
# as the job "spillway", every 15 s or more often.
groups:
  - name: spillway-audience
    rules:
      # A node that has just started may refuse a crowd before its first scrape, so all that it has counted is new.
      - alert: SpillwayRefusingViewers
        expr: >
          sum by (reason) (
            (spillway_refusals_total{reason=~"full|measuring|busy|unfed|draining|unavailable"} / 60 and on (instance) time() - process_start_time_seconds < 60)
            or rate(spillway_refusals_total{reason=~"full|measuring|busy|unfed|draining|unavailable"}[1m])
          ) > 1
        labels: {severity: page}
        annotations:
          summary: "Viewers are being refused as {{ $labels.reason }}."
      # An edge of 0.7.0 exports only its seats.
      - alert: SpillwaySeatsRunningOut
        expr: sum by (zone) (spillway_viewers) / sum by (zone) ((spillway_room or spillway_seats) and on (instance) spillway_state{state="ready"} == 1) > 0.85
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the room for newcomers is taken{{ with $labels.zone }} in {{ . }}{{ end }}. Add edges."
      # The figure for an autoscaler. The viewers of an edge that drains count, and its seats do not.
      - record: spillway:zone_demand:ratio
        expr: >
          sum by (zone) (spillway_demand_ratio * spillway_seats or spillway_viewers)
          / sum by (zone) (spillway_seats and on (instance) spillway_state{state="ready"} == 1)
      # A zone's edges for a demand of 70%. It rises at once, and falls only 10 minutes after the demand has.
      # The reserve is as many edges in a smaller zone, so it is left out of what shrinks. An edge of 0.8.0 does not export it.
      - record: spillway:zone_edges_needed
        expr: >
          clamp_min(ceil(
            spillway:zone_demand:ratio * count by (zone) (spillway_seats and on (instance) spillway_state{state="ready"} == 1) / 0.7
            + clamp_min(1 - spillway:zone_demand:ratio / 0.7, 0)
            * sum by (zone) ((spillway_reserve_ratio or 0 * spillway_seats) and on (instance) spillway_state{state="ready"} == 1)
          ), 2)
      - record: spillway:zone_edges_wanted
        expr: max_over_time(spillway:zone_edges_needed[10m])
      # The counts keep one bad link in a rehearsal from paging anybody. Viewers thaw together at
      # each keyframe, so one scrape may see none.
      - alert: SpillwayViewersFrozen
        expr: (round(avg_over_time(spillway_viewers_frozen[30s])) >= 5) > 0.05 * spillway_viewers
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} viewers of {{ $labels.instance }} have a frozen picture."
      # The fleet may take the edge back within seconds, and its fault may return.
      - alert: SpillwayEdgeDegraded
        expr: max_over_time(spillway_edge_degraded[5m]) == 1
        labels: {severity: warn}
        annotations:
          summary: "Viewers of {{ $labels.instance }} have fared clearly worse than those of other edges."
      - alert: SpillwayLowestLayerTooHigh
        expr: sum(spillway_viewers_too_thin) >= 5 and sum(spillway_viewers_too_thin) / sum(spillway_viewers) > 0.05
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} viewers' links cannot carry even the lowest layers."
      - alert: SpillwaySlowFirstFrames
        expr: spillway_first_frame_seconds{quantile="0.99"} > 2 and on (instance) spillway_viewers > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "The slowest joins on {{ $labels.instance }} take {{ $value | humanizeDuration }}."

  - name: spillway-recording
    rules:
      - alert: SpillwayRecordingFailing
        expr: spillway_recording_failing == 1 or increase(spillway_recording_dropped_segments_total[5m]) > 0 or increase(spillway_recording_lost_frames_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A recording on {{ $labels.instance }} has lost frames, or its disk is full, failing or too slow."

  - name: spillway-senders
    rules:
      - record: spillway:stream_live_timestamp_seconds
        expr: max by (stream) (timestamp(spillway_stream_live))
      # It goes by the edges, since an origin that has died reports nothing. It leaves out a stream whose sender
      # signed off in its last 5 s, and clears once the stream has been gone for 15 minutes.
      - alert: SpillwayStreamOffAir
        expr: >
          max_over_time(spillway:stream_live_timestamp_seconds[15m]) unless on (stream) spillway_stream_live unless on (stream)
          max_over_time(spillway:stream_live_timestamp_seconds[15m]) - max by (stream) (max_over_time(spillway_stream_ended_timestamp_seconds[20m])) < 5
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.stream }} is off the air."
      # Its sound keeps such a stream live at the edges.
      - alert: SpillwayPictureStopped
        expr: >
          max by (stream) (spillway_sender_stalled) == 1
          and on (stream) spillway_stream_live unless on (stream) spillway_sender_on_air == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "The picture of {{ $labels.stream }} has stopped, while its sound goes on."
      # A gateway's second session stands by too, and is no spare for its encoder. An origin of 0.8.0 counts no spares.
      - alert: SpillwayStandbyGone
        expr: >
          (
            (max by (stream) (max_over_time(spillway_standby_senders[15m])) > 0 unless on (stream) spillway_standby_senders > 0)
            or (max by (stream) (max_over_time(spillway_spare_senders[15m])) > 0 unless on (stream) (spillway_spare_senders or spillway_standby_senders) > 0)
          ) and on (stream) spillway_stream_live
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.stream }} had a standby sender, and has none now."
      - alert: SpillwayStandbySharesOrigin
        expr: >
          spillway_standby_senders > 0 and on (instance, stream) spillway_sender_on_air == 1
          and on (stream) count by (stream) (spillway_standby_senders > 0) == 1 and on () count(spillway_senders) > 1
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has both the sender and the standby of {{ $labels.stream }}."
      - alert: SpillwayStandbyNeedsTrail
        expr: increase(spillway_standbys_without_trail_total[15m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has closed a standby that states no trail=. `spillway status` names it."
      - alert: SpillwaySenderSetting
        expr: spillway_sender_warnings > 0
        for: 15s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.stream }}: {{ $labels.problem }}. `spillway status` says what to change."
      - alert: SpillwayFeedInTrouble
        expr: max by (state) (spillway_gateway_feeds{state=~"impaired|refused|lost"}) > 0
        for: 15s
        labels: {severity: warn}
        annotations:
          summary: "An encoder's feed at a gateway is {{ $labels.state }}. `spillway status` says which, and what to change."
      - alert: SpillwaySenderLosingFrames
        expr: rate(spillway_sender_skipped_frames_total[1m]) > 1 and on (instance, stream, priority) max_over_time(spillway_sender_on_air[1m]) == 1
        labels: {severity: page}
        annotations:
          summary: "Layer {{ $labels.layer }} of {{ $labels.stream }} loses frames on its uplink to {{ $labels.instance }}, for every viewer."
      - alert: SpillwayStandbyLosingFrames
        expr: rate(spillway_sender_skipped_frames_total[1m]) > 1 and on (instance, stream, priority) max_over_time(spillway_sender_on_air[1m]) == 0
        labels: {severity: warn}
        annotations:
          summary: "The standby of {{ $labels.stream }} loses frames on its uplink to {{ $labels.instance }}. Viewers do not get it now."
      - alert: SpillwayRefusingSenders
        expr: sum by (reason) (rate(spillway_sender_refusals_total{reason=~"full|unavailable"}[1m])) > 0.1
        for: 15s
        labels: {severity: warn}
        annotations:
          summary: "A sender keeps being refused as {{ $labels.reason }}."

  - name: spillway-nodes
    rules:
      - alert: SpillwayNodeDown
        expr: up{job="spillway"} == 0
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: SpillwayNodeUnfed
        expr: spillway_state{state="unfed"} == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is cut off from the origins, is an origin cut off from the fleet, or is a door that accepts no token."
      - alert: SpillwayRevocationsNotInForce
        expr: >
          spillway_revocation_file_bad == 1 or spillway_revocations_digest != scalar(spillway_revocations_digest
          and topk(1, spillway_revocations_modified_timestamp_seconds and spillway_revocations >= scalar(quantile(0.5, spillway_revocations))))
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "The file of revocations on {{ $labels.instance }} is bad or out of date."
      - alert: SpillwayRevocationStoreBad
        expr: spillway_revocation_store_bad == 1
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} cannot learn who is revoked, or cannot keep that on disk. It refuses new holders of tokens, or will within a day. See spillway status."
      - alert: SpillwayCertificateBad
        expr: spillway_certificate_bad == 1
        labels: {severity: warn}
        annotations:
          summary: "Clients reject the certificate of {{ $labels.instance }}. See spillway status."
      - alert: SpillwayWebhooksFailing
        expr: spillway_webhooks_pending > 0 and increase(spillway_webhook_failures_total[2m]) > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver its webhooks."
      - alert: SpillwayWebhooksWithheld
        expr: spillway_webhooks_withheld > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} sends no webhooks, since it reaches too few nodes to rule out a split."
      - alert: SpillwaySessionLogLosingLines
        expr: increase(spillway_session_log_lost_lines_total[5m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} cannot write its session log."
      - alert: SpillwayLinkSkipping
        expr: increase(spillway_link_skips_total[1m]) > 3
        labels: {severity: warn}
        annotations:
          summary: "The link into {{ $labels.instance }} loses more than it can repair."
      - alert: SpillwayEdgeUnreachable
        expr: spillway_sessions_unconnected > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Viewers cannot connect to {{ $labels.instance }}."
      - alert: SpillwayShardOverloaded
        expr: spillway_shard_busy_ratio > 0.9 or spillway_shard_lag_seconds > 0.1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is out of processor time."
      - alert: SpillwayLinksOverloaded
        expr: rate(spillway_link_busy_seconds_total[1m]) > 0.8
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} can feed no more children. Add relays."
      - alert: SpillwaySocketDrops
        expr: rate(spillway_udp_receive_drops_total[1m]) > 5 or rate(spillway_udp_send_drops_total[1m]) > 5
        labels: {severity: warn}
        annotations:
          summary: "The {{ $labels.port }} port of {{ $labels.instance }} drops packets. Check its socket buffers, or for `interface` the output of tc -s qdisc."
      - alert: SpillwayNoSegmentation
        expr: spillway_udp_unsegmented{port="media"} == 1
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} sends packet by packet, and can serve far fewer viewers."
