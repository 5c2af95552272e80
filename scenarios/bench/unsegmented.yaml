about: >
  One 6 Mbit/s stream from an edge that sends packet by packet, as it does where the kernel refuses segmented sends.
duration: 16s
viewers: 400
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 4, unsegmented: true}

senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 6Mbit}], keyframes: {deaf: true}}
groups:
  - {name: viewers, share: 100%, witness: true, watch: [{stream: game}]}
