about: >
  One front door dies and another hangs while viewers join through all of them. A bad door may cost
  a join a second.
duration: 36s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 34%}

arrivals:
  - {from: 3.1s, to: 20s, share: 100%}

faults:
  - {at: 3s, do: kill, target: edge-1}
  - {at: 3s, do: pause, target: edge-2}

thresholds:
  first_frame_p99: 1.5s
  moves: 0
