about: >
  One 6 Mbit/s stream, 300 viewers to each of the edge's cores. With 16 of 32 cores given to
  the edge, that is as many as the lab can verify on the rest without lagging at keyframes.
duration: 20s
viewers: 300
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 1}

senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 6Mbit}], keyframes: {deaf: true}}
groups:
  - {name: witnesses, share: 10%, witness: true, watch: [{stream: game}], link: {delay: 20ms}}
  - {name: viewers, share: 90%, watch: [{stream: game}], link: {delay: 20ms}}
arrivals:
  - {from: 0s, to: 12s, share: 100%}
