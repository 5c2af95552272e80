about: >
  One 300 kbit/s stream to clean links, where the cost is all in the number of sends.
duration: 14s
viewers: 2400
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 2}

senders:
  - {stream: game, frame_rate: 30, layers: [{rate: 300kbit}], keyframes: {deaf: true}}
groups:
  - {name: viewers, share: 100%, witness: true, watch: [{stream: game}]}
arrivals:
  - {from: 0s, to: 6s, share: 100%}
