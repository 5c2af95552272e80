about: >
  2,000 viewers of the Tidewater mix are watching on one edge when 1,000 more join in each of three seconds.
duration: 26s
viewers: 5000
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 8}

arrivals:
  - {from: 0s, to: 6s, share: 40%}
  - {from: 16s, to: 19s, share: 60%}
