about: >
  An edge has far more seats than its one core carries, and a surge comes to take them. Refusals must be
  true, and those already watching stay clean. Set --viewers so that a quarter of them fit with ease.
duration: 45s
viewers: 2000
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 1}

arrivals:
  - {from: 0s, to: 6s, share: 25%}
  - {from: 18s, to: 23s, share: 75%}

thresholds:
  clean: none # most are refused
  clean_before_surge: 99%
  needless_moves: 0
