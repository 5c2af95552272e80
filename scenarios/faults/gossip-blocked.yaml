about: >
  Gossip is blocked until every node thinks that it is alone. Media flows on, joins work, and a
  relay's death is still survived.
duration: 60s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

churn: {share: 10%, stay: 8s} # so that somebody is always joining

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 10s, do: block-gossip, for: 42s}
  - {at: 44s, do: kill, target: the busiest relay}

thresholds:
  relay_frames_lost: 0
  relay_stall_max: 600ms
  moves: 0
  refused: 0
