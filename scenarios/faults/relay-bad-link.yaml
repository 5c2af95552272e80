about: >
  The links into an edge, and then those into the relays, lose 6% in bursts, reorder and duplicate.
duration: 44s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%, link: {delay: 5ms}}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: degrade, target: the busiest edge, from: parents, for: 10s, link: &bad {loss: 6%, burst: 4, reorder: 2%, duplicate: 2%}}
  - {at: 30s, do: degrade, target: all relays, from: parents, for: 10s, link: *bad}

thresholds:
  link_drops: 100
  witness_frames_lost: 0
  moves: 0
