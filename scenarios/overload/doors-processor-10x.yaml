about: >
  This is processor-10x with the front doors apart. None of the first viewers may freeze for over 1 s. Set --viewers
  by what this machine's core carries.
duration: 46s
viewers: 2200
offload: false
fleet: {edges: 1, doors: 2, seats: 100%, edge_cores: 1, unsegmented: true}

senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 6Mbit}]}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game}], link: {delay: 20ms, loss: 0.2%}}

arrivals:
  - {from: 0s, to: 5s, share: 7%}
  - {from: 12s, to: 17s, share: 92%, leave: 28s, vanish: true}
  - {from: 38s, to: 41s, share: 1%}

thresholds:
  clean: none # most are refused
  kept_picture: 100%
  frames_held: 90%
  admits_again: 10s
  clean_before_surge: 99%
  needless_moves: 0
