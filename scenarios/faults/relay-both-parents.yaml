about: >
  An edge's feeding relay and its standby die together. A third relay remains.
duration: 32s
viewers: 2000
fleet: {origins: 2, relays: 3, edges: 5, seats: 26%}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: kill, target: the parents of edge-1}

thresholds:
  relay_frames_lost: 0
  moves: 0
