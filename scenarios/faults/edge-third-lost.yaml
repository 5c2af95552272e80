about: >
  A third of the edges die at once. Their viewers fit only into the quarter kept for movers.
duration: 36s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 6, seats: 21%}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: kill, target: a third of the edges}

thresholds:
  edge_gap_p99: 2.5s
  refused: 0
