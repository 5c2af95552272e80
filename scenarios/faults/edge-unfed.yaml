about: >
  An edge loses its feed but goes on answering viewers, and joiners keep coming.
duration: 40s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

churn: {share: 10%, stay: 8s} # so that somebody is always joining

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: cut, target: the busiest edge, from: parents, for: 12s}

thresholds:
  edge_gap_p99: 2.5s
