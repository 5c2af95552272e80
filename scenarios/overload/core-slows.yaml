about: >
  An edge that is full loses a third of its speed for 10 s. No picture may freeze for over 1 s. Sending packet by
  packet keeps the audience small. Set --viewers to about what this machine's core carries at the top layer.
duration: 44s
viewers: 260
offload: false
fleet: {edges: 1, doors: 1, seats: 100%, edge_cores: 1, unsegmented: true}

senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 800kbit}, {rate: 2500kbit}, {rate: 6Mbit}]}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game, layer: 2}], link: {delay: 20ms, loss: 0.2%}}

arrivals:
  - {from: 0s, to: 10s, share: 100%}

faults:
  - {at: 25s, do: slow, target: edge-1, for: 10s}

thresholds:
  clean: none # layers are lowered
  bitrate: 30%
  bystanders_frozen: 0%
  needless_moves: 0
