about: >
  One of two edges is down for 2 s, and the other's path cannot carry all the packets. The front doors are apart, and
  the edges are told their paths. No viewer of the other edge may freeze for over 1 s.
duration: 44s
viewers: 1400
offload: false
fleet: {relays: 2, edges: 2, doors: 2, seats: 1750, edge_rate: 105Mbit, edge_packets: 23000, edge_cores: 1, edge_path: {packets: 23000, queue: 20ms}}

senders:
  - {stream: game, frame_rate: 10, layers: [{rate: 32kbit}, {rate: 48kbit}, {rate: 64kbit}], keyframes: {every: 2s, phase: 250ms, ratio: 3}}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game, layer: 2}], link: {delay: 20ms, loss: 0.2%}, feedback: 400ms}

arrivals:
  - {from: 0s, to: 10s, share: 100%}

faults:
  - {at: 16s, do: kill, target: edge-1, for: 2s}

thresholds:
  clean: none # layers may be lowered
  bitrate: 45% # the lowest layer is a half
  bystanders_frozen: 0%
  left_healthy_edge: 0%
  needless_moves: 0
