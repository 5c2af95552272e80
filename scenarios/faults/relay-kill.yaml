about: >
  The relay that feeds the most edges dies and returns; later one hangs.
duration: 42s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: kill, target: the busiest relay, for: 4s}
  - {at: 32s, do: pause, target: the busiest relay, for: 4s}

thresholds:
  relay_frames_lost: 0
  relay_stall_max: 600ms
  moves: 0
