about: >
  An edge restarts cold just as most of the audience arrives.
duration: 44s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

arrivals:
  - {from: 0s, to: 6s, share: 30%}
  - {from: 18s, to: 28s, share: 70%}

faults:
  - {at: 18s, do: restart, target: the busiest edge}

thresholds:
  surge_first_frame_p99: 500ms
  edge_gap_p99: 2.5s
