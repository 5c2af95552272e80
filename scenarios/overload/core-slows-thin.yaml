about: >
  A full edge loses a third of its speed twice, the second time in a loss burst with a keyframe storm. Viewers on
  thin links must stay within 1 s of live. Set --viewers to a little more than this machine's core carries.
duration: 40s
viewers: 300
offload: false
fleet: {edges: 1, doors: 1, seats: 100%, edge_cores: 1, unsegmented: true}
senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 600kbit}, {rate: 2Mbit}, {rate: 6Mbit}], audio: 96kbit}
groups:
  - {name: viewers, share: 70%, watch: [{stream: game, layer: 2}], link: {delay: 20ms, loss: 0.2%}}
  - {name: thin, share: 30%, watch: [{stream: game, layer: 2}], link: {delay: 20ms, rate: 3.5Mbit, queue: 200ms, loss: 1%, burst: 4}}
arrivals:
  - {from: 0s, to: 6s, share: 100%}
faults:
  - {at: 19.3s, do: slow, target: edge-1, for: 4s}
  - {at: 31s, do: loss, loss: 2%, burst: 4, for: 8s}
  - {at: 31s, do: ask-keyframes, every: 2s, for: 8s}
  - {at: 33s, do: slow, target: edge-1, for: 5s}
thresholds: {clean: none, bitrate: 30%}
