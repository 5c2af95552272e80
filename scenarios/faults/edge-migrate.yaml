about: >
  Edges back each other up, and a third of the viewers are stock clients that never ask again.
  One edge is killed, and then another is paused.
duration: 32s
viewers: 300
fleet: {origins: 2, edges: 5, seats: 60%}

senders:
  - {stream: game, frame_rate: 30, layers: [{rate: 200kbit}, {rate: 600kbit}], audio: 48kbit, keyframes: {every: 2s}}
  - {stream: cam, frame_rate: 15, layers: [{rate: 100kbit}], keyframes: {only_asked: true}}
groups:
  - {name: witnesses, share: 17%, witness: true, watch: &both [{stream: game, layer: 1}, {stream: cam}], link: {delay: 20ms}}
  - {name: ours, share: 50%, watch: *both, link: &home {delay: 20ms, loss: 0.2%}}
  - {name: stock, share: 33%, conduct: stock, watch: [{stream: game, layer: 1}], link: *home}
arrivals:
  - {from: 1s, to: 5s, share: 100%}

faults:
  - {at: 12s, do: kill, target: edge-1}
  - {at: 22s, do: pause, target: edge-2, for: 4s}

thresholds:
  edge_gap_p99: 1s
  edge_audio_gap_p99: 500ms
  asked_again: 1%
