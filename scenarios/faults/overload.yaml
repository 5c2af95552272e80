about: >
  Twice as many come as there are seats, and then an edge dies. Refusals must be true, those seated
  stay clean, and movers come before newcomers.
duration: 50s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 6, seats: 8.5%}

arrivals:
  - {from: 0s, to: 20s, share: 100%}

faults:
  - {at: 30s, do: kill, target: the busiest edge}

thresholds:
  clean: none # half are refused
  clean_admitted: 99%
  edge_gap_p99: 2.5s
