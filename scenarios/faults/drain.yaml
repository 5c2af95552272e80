about: >
  One edge is drained, and another gets SIGTERM.
duration: 50s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 34%}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: drain, target: the busiest edge}
  - {at: 32s, do: terminate, target: the busiest edge}

thresholds:
  drain_gap_p99: 500ms
