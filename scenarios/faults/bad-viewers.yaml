about: >
  Viewers flood the edges with NACKs, PLIs, garbage and half-finished handshakes. Nobody else may
  notice.
duration: 48s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 40%}

churn: {share: 10%, stay: 8s} # so that somebody is always joining

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: misbehave, conduct: flood-nacks, count: 40, for: 24s}
  - {at: 22s, do: misbehave, conduct: flood-plis, count: 40, for: 20s}
  - {at: 26s, do: misbehave, conduct: garbage, count: 40, for: 16s}
  - {at: 30s, do: misbehave, conduct: half-handshake, count: 40, for: 12s}

thresholds:
  witness_frames_lost: 0
  delay_p99: 100ms
  sender_uplink: 1.15
  moves: 0
  flood_memory: 1.2 # they are 160 more sessions
