about: >
  An edge stops for 20 s. Woken, it must send nothing stale and serve again within 10 s, for the
  late arrivals need its seats.
duration: 62s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 21%}

arrivals:
  - {from: 0s, to: 6s, share: 75%}
  - {from: 48s, to: 52s, share: 25%}

faults:
  - {at: 18s, do: pause, target: the busiest edge, for: 20s}

thresholds:
  edge_gap_p99: 2.5s
  refused: 0
