about: >
  One edge carries the whole Tidewater mix. It first runs empty, so that what the frame cache
  and the garbage collector hold without viewers is not charged to them.
duration: 38s
viewers: 5000
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 8}

arrivals:
  - {from: 10s, to: 22s, share: 100%}
