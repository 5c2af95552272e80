about: >
  Every node restarts at once with its clock behind, so that the timeline of the viewers' cursors is forgotten.
duration: 32s
viewers: 300
fleet: {origins: 1, relays: 0, edges: 2}
senders:
  - {stream: game, frame_rate: 30, layers: [{rate: 300kbit}, {rate: 1Mbit}]}
groups:
  - {name: witnesses, share: 100%, witness: true, watch: [{stream: game, layer: 1}], link: {delay: 20ms}}
arrivals:
  - {from: 0s, to: 5s, share: 100%}
faults:
  - {at: 14s, do: restart, target: edge-1, clock: -5s}
  - {at: 14s, do: restart, target: edge-2, clock: -5s}
  - {at: 14s, do: restart, target: origin-1, clock: -5s}
thresholds:
  clean: none
  bitrate: 90%
  frozen: 20% # 5 s of 29
