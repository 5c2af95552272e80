about: >
  The active origin still has its senders, but reaches no other node.
duration: 44s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: block-gossip, for: 10s}
  - {at: 18s, do: cut, target: the active origin, from: children, for: 10s}

thresholds:
  origin_gap_p99: 5s # the senders are not cut off, so the origin must first notice
  moves: 0
