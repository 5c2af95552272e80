about: >
  Five edges of one core back each other up under a steady audience of the Tidewater mix.
  The same run without migration shows what the backups cost in processor time and memory.
duration: 42s
viewers: 4000
fleet: {origins: 2, edges: 5, seats: 30%, edge_cores: 1}

arrivals:
  - {from: 6s, to: 16s, share: 100%}
