about: >
  An edge stops for 20 s while viewers keep coming. Woken, it is the emptiest, so they go there as soon as
  it says that it is ready. None may start on a picture from before the last group.
duration: 50s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

churn: {share: 30%, stay: 5s}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: pause, target: the busiest edge, for: 20s}

thresholds:
  behind_max: 3s # a group of 2 s, and the second that any picture may lag
  edge_return_max: 10s
  needless_moves: 0
  refused: 0
