about: >
  Most of the audience arrives in the 10 s after kickoff, and some of it keeps coming and going.
  Meanwhile one edge crashes and returns cold, and then another crashes for good.
duration: 60s
viewers: 5000
fleet: {origins: 2, relays: 2, edges: 5, seats: 34%} # three edges can seat everyone

arrivals:
  - {from: 0s, to: 8s, share: 30%}
  - {from: 20s, to: 30s, share: 70%}
churn: {share: 10%, stay: 20s}

faults:
  - {at: 23s, do: kill, target: edge-1, for: 2s}
  - {at: 28s, do: kill, target: edge-2}

thresholds:
  # One failover is allowed a clean viewer, and a quarter of edge-1's viewers have two.
  clean: 95%
  full_bitrate: 99%
  no_picture: 0
  refused: 0
  surge_first_frame_p99: 1s
  edge_gap_p99: 2.5s
