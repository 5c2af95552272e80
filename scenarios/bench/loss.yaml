about: >
  The Tidewater mix, with 2% bursty loss from first to last for everyone but the witnesses.
duration: 28s
viewers: 1500
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 4}

faults:
  - {at: 0s, do: loss, loss: 2%, burst: 4}
