about: >
  An edge crashes every 3 s, and is each time the emptiest when it returns.
duration: 50s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

churn: {share: 10%, stay: 8s} # so that somebody is always joining

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: crash-loop, target: edge-1, every: 3s, for: 18s}

thresholds:
  clean: none # a viewer may fail over more than once
  full_bitrate: 99%
  edge_gap_p99: 2.5s
