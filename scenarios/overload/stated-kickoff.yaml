about: >
  A large event's surge, which is 75 viewers a second for each edge, comes to edges that have just started. The front
  doors are apart, and the edges are told their paths. Nobody may be queued or refused.
duration: 20s
viewers: 1500
offload: false
fleet: {relays: 2, edges: 2, doors: 2, edge_rate: 200Mbit, edge_packets: 40000, edge_cores: 1, edge_path: {rate: 200Mbit, packets: 40000, queue: 20ms}}

senders:
  - {stream: game, frame_rate: 10, layers: [{rate: 32kbit}, {rate: 48kbit}, {rate: 64kbit}], keyframes: {every: 2s, phase: 250ms, ratio: 3}}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game, layer: 2}], link: {delay: 20ms, loss: 0.2%}, feedback: 400ms}

arrivals:
  - {from: 0s, to: 10s, share: 100%}

thresholds:
  refused: 0
  first_frame_p99: 1s
