about: >
  One core meets what a surviving edge of the Tidewater Cup meets: over half of its audience joins in 10 s.
  It has no backups. The headline would be four fifths of this audience.
duration: 36s
viewers: 1250
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 1}

arrivals:
  - {from: 0s, to: 12s, share: 48%}
  - {from: 16s, to: 26s, share: 52%}

thresholds:
  clean: 99%
  first_frame_p99: 500ms
  delay_p99: 100ms
