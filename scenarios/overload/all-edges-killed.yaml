about: >
  Every edge is killed at once and started again 3 s later, so the whole audience joins in the same moment. 99% must
  watch again within 10 s of the restart.
duration: 36s
viewers: 1500
fleet: {relays: 2, edges: 2, seats: 70%, edge_cores: 1, edges_share_cores: true}

senders:
  - {stream: game, frame_rate: 30, layers: [{rate: 300kbit}]}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game}], link: {delay: 20ms, loss: 0.2%}}

arrivals:
  - {from: 0s, to: 8s, share: 100%}

faults:
  - {at: 14s, do: kill, target: all edges, for: 3s}

thresholds:
  clean: none
  bitrate: 90%
  frozen: 45% # 13 s of 32
  edge_gap_p99: 13s
