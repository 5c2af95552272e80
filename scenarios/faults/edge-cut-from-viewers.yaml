about: >
  One edge cannot be heard by its viewers; later another cannot hear them.
duration: 52s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: cut, target: edge-1, from: viewers, way: down, for: 8s}
  - {at: 38s, do: cut, target: edge-2, from: viewers, way: up, for: 8s}

thresholds:
  clean: none # a viewer may fail over more than once
  full_bitrate: 99%
  edge_gap_p99: 2.5s
