about: >
  Two and a half times the viewers come to paths that cannot carry their packets, and leave again. The front doors
  are apart, and the edges are told their paths. None of the first viewers may freeze for over 1 s.
duration: 50s
viewers: 1080
offload: false
fleet: {relays: 2, edges: 2, doors: 2, edge_cores: 1, edge_packets: 8000, edge_path: {packets: 8000, queue: 60ms}}

senders:
  - {stream: game, frame_rate: 10, layers: [{rate: 32kbit}, {rate: 48kbit}, {rate: 64kbit}], keyframes: {every: 2s, phase: 250ms, ratio: 3}}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game, layer: 2}], link: {delay: 20ms, loss: 0.2%}, feedback: 400ms}

arrivals:
  - {from: 0s, to: 10s, share: 41%}
  - {from: 16s, to: 21s, share: 59%, leave: 36s}

thresholds:
  clean: none # newcomers are refused
  bitrate: 45% # the lowest layer is a half
  kept_picture: 100%
  needless_moves: 0
