about: >
  An edge of one core has the default seats and a card without offload, so that its processor is full long before
  its seats are. A surge must not cost the first viewers their picture or their layers.
duration: 45s
viewers: 1000
offload: false
fleet: {origins: 1, edges: 1, edge_cores: 1}

arrivals:
  - {from: 0s, to: 6s, share: 20%}
  - {from: 18s, to: 23s, share: 80%}

thresholds:
  clean: none # newcomers are lowered or refused
  clean_before_surge: 99%
  needless_moves: 0
