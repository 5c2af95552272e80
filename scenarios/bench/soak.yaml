about: >
  The Tidewater mix for half an hour through three tiers, while half of the audience keeps coming and going.
duration: 30m
viewers: 2000
fleet: {origins: 1, relays: 1, edges: 1, edge_cores: 4}

arrivals:
  - {from: 0s, to: 10s, share: 100%}
churn: {share: 50%, stay: 30s}
