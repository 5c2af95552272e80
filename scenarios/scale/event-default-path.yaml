about: >
  The streams, faults and limits of scale/event on one machine, with edges whose path is not stated, which is the default.
  All faults on edges strike the same one, as in scale/share.
duration: 130s
viewers: 3080
stock: 33.4%

fleet: {origins: 2, relays: 2, edges: 2, doors: 1, seats: 10000, edge_shards: 4}
layout: {confined: true}

senders:
  - stream: game
    origin: origin-1
    frame_rate: 60
    layers: [{rate: 600kbit}, {rate: 2Mbit}, {rate: 6Mbit}]
    audio: 96kbit
  - stream: cam1
    origin: origin-1
    layers: &caster [{rate: 300kbit}, {rate: 1.5Mbit}, {rate: 6Mbit}]
    keyframes: {phase: 500ms}
  - {stream: cam2, origin: origin-1, layers: *caster, keyframes: {phase: 1s}}
  - {stream: cam3, origin: origin-1, layers: *caster, keyframes: {phase: 1.5s}}

arrivals:
  - {from: 0s, to: 60s, share: 85%}
  - {from: 62s, to: 72s, share: 15%}

faults:
  - {at: 63s, do: kill, target: edge-1, for: 2s}
  - {at: 66s, do: restart, target: edge-1}
  - {at: 76s, do: loss, loss: 2%, burst: 4, for: 8s}
  - {at: 76s, do: ask-keyframes, every: 2s, for: 8s}
  - {at: 86s, do: degrade, target: all edges, from: parents, link: {loss: 1%}, for: 6s}
  - {at: 94s, do: pause, target: edge-1, for: 8s}
  - {at: 102.5s, do: pause, target: edge-1}
  - {at: 113s, do: kill, target: a relay}
  - {at: 121s, do: kill, target: origin-1}

thresholds:
  clean: 99%
  surge_first_frame_p99: 1s
  edge_gap_p99: 2.5s
  left_healthy_edge: 0.1%
