about: >
  Half of the audience comes late in a long group, and fills the edge's link while it catches up. A refusal
  must name the link, not the idle processor. The link's rate does not scale with --viewers.
duration: 30s
viewers: 140
fleet: {origins: 1, edges: 1, seats: 200, edge_rate: 180Mbit}

senders:
  - {stream: game, layers: [{rate: 1Mbit}], keyframes: {every: 10s, deaf: true}}
groups:
  - {name: witnesses, share: 100%, witness: true, watch: [{stream: game}], link: {delay: 20ms}}

arrivals:
  - {from: 0s, to: 4s, share: 50%}
  - {from: 14s, to: 15s, share: 50%}

thresholds:
  clean: none # not all fit
  clean_admitted: 99%
