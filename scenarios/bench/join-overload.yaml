about: >
  One core is offered about 730 joins a second, more than it can shake hands with. It may refuse
  them, but those whom it admits must keep their picture.
duration: 11s
viewers: 2000
fleet: {origins: 1, edges: 1, seats: 100%, edge_cores: 1}

senders:
  - {stream: game, frame_rate: 30, layers: [{rate: 300kbit}], keyframes: {deaf: true}}
groups:
  - {name: viewers, share: 100%, witness: true, watch: [{stream: game}]}
