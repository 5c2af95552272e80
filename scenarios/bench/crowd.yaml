about: >
  One 300 kbit/s stream to an audience of any size up to 15,000, which arrives slowly enough
  that its handshakes trouble neither the edge nor the lab.
duration: 28s
viewers: 500
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 1}

senders:
  - {stream: game, frame_rate: 30, layers: [{rate: 300kbit}], keyframes: {deaf: true}}
groups:
  - {name: witnesses, share: 10%, witness: true, watch: [{stream: game}], link: {delay: 20ms}}
  - {name: viewers, share: 90%, watch: [{stream: game}], link: {delay: 20ms}}
arrivals:
  - {from: 0s, to: 20s, share: 100%}
