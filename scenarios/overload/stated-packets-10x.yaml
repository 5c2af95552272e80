about: >
  Ten times as many come as an edge's path carries in packets, and leave without a word. The front doors are apart,
  and the edges are told their paths. None of the first viewers may freeze for over 1 s.
duration: 46s
viewers: 1500
fleet: {edges: 1, doors: 2, edge_cores: 1, edge_packets: 8000, edge_path: {packets: 8000, queue: 100ms}}

senders:
  - {stream: game, frame_rate: 30, layers: [{rate: 150kbit}], keyframes: {ratio: 3}}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game}], link: {delay: 20ms, loss: 0.2%}}

arrivals:
  - {from: 0s, to: 5s, share: 7%}
  - {from: 12s, to: 17s, share: 92%, leave: 28s, vanish: true}
  - {from: 38s, to: 41s, share: 1%}

thresholds:
  clean: none # most are refused
  clean_before_surge: 99%
  kept_picture: 100%
  frames_held: 90%
  admits_again: 10s
  needless_moves: 0
