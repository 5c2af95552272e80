about: >
  The busiest edge dies without a word.
duration: 36s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: kill, target: the busiest edge}

thresholds:
  edge_gap_p99: 2.5s
  needless_moves: 0 # its front door dies too, by which others had come
