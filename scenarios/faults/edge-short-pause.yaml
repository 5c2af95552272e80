about: >
  An edge stops for half a second. Few of its viewers should move.
duration: 28s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: pause, target: the busiest edge, for: 500ms}

thresholds:
  moved: 10%
  edge_gap_p99: 2.5s
