about: >
  One 6 Mbit/s stream to clean links, from a sender that ignores requests. It suits any
  WHIP and WHEP server, and measures verified Gbit/s per core.
duration: 28s
viewers: 1000
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 4}

senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 6Mbit}], keyframes: {deaf: true}}
groups:
  - {name: viewers, share: 100%, witness: true, watch: [{stream: game}]}

thresholds:
  delay_p99: 100ms
