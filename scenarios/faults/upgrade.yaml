about: >
  Every node is upgraded in turn during the event, and then rolled back. --upgrade-to names the other program.
  The game has a standby at the second origin, and the camera has none.
duration: 75s
viewers: 120
fleet: {origins: 2, relays: 2, edges: 3, doors: 2}
senders:
  - stream: game
    origin: origin-1
    priority: 1
    layers: &layers [{rate: 100kbit}, {rate: 400kbit}]
    audio: 48kbit
    standbys: [{origin: origin-2, priority: 1}]
  - {stream: camera, origin: origin-2, layers: *layers}
groups:
  - {name: witnesses, share: 25%, witness: true, watch: &both [{stream: game, layer: 1}, {stream: camera, layer: 0}], link: {delay: 15ms}}
  - {name: homes, share: 50%, watch: *both, link: {delay: 25ms, loss: 0.5%}}
  - {name: stock, share: 25%, conduct: stock, watch: *both, link: {delay: 25ms}}
arrivals: [{from: 0s, to: 2s, share: 100%}]
churn: {share: 20%, stay: 8s}
faults:
  - {at: 4s, do: upgrade, target: all nodes, every: 250ms}
  - {at: 20s, do: roll-back, target: all nodes, every: 250ms}
thresholds:
  clean: none # each origin's restart is a takeover
  bitrate: 85%
  drain_gap_p99: 1s
  origin_gap_p99: 2.5s
