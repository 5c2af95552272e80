about: >
  One 6 Mbit/s stream to viewers who have no AES-GCM.
duration: 16s
viewers: 400
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 4}

senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 6Mbit}], keyframes: {deaf: true}}
groups:
  - {name: viewers, share: 100%, witness: true, watch: [{stream: game}], aes_cm: true}
