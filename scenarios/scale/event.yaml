about: >
  The whole Tidewater Cup: 400,000 viewers of the mix, of whom a third never ask again. 60,000 join in 10 s
  while edges crash; then come a loss burst with a keyframe storm, loss on the links into every edge, a
  paused edge, eight edges lost at once, a relay's death and the active origin's. It is meant for a list of
  machines with two edges and a front door each. A viewer's edge and its backup are on its own machine.
duration: 130s
viewers: 400000
stock: 33.4%

fleet:
  origins: 2 # a list of machines replaces these four
  relays: 2
  edges: 4
  doors: 2
  seats: 10000 # the processor is the limit
  edge_rate: 50Gbit # stated, as the manual asks of a large event; the path is loopback
  edge_shards: 4 # on 8 cores that it shares with the other edge and the audience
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
  - {at: 63s, do: kill, target: up to 2 edges, for: 2s}
  - {at: 66s, do: restart, target: up to 2 edges}
  - {at: 76s, do: loss, loss: 2%, burst: 4, for: 8s}
  - {at: 76s, do: ask-keyframes, every: 2s, for: 8s}
  - {at: 86s, do: degrade, target: all edges, from: parents, link: {loss: 1%}, for: 6s}
  - {at: 94s, do: pause, target: an edge, for: 8s}
  # They fall silent for good, as when their machines are lost: not even a closed port tells their viewers.
  - {at: 102.5s, do: pause, target: up to 8 edges}
  - {at: 113s, do: kill, target: a relay}
  - {at: 121s, do: kill, target: origin-1}

thresholds:
  clean: 99%
  surge_first_frame_p99: 1s
  edge_gap_p99: 2.5s
  left_healthy_edge: 0.1%
