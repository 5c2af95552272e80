about: >
  400,000 viewers of a thin stream on 80 edges, with three of the full mix on each, through the faults of
  scale/event. A third never ask again. It is meant for a list of machines with an edge and a front door each. Here
  failovers cross machines: half of a failing edge's viewers sit on the other machines, and all migrate to those.
duration: 130s
viewers: 400000
stock: 33.4%
offload: false

fleet: {origins: 2, relays: 8, edges: 80, doors: 80, seats: 7500, edge_cores: 3}
layout: {visitors: 50%}

senders:
  - stream: thin
    origin: origin-1
    frame_rate: 10
    layers: [{rate: 32kbit}, {rate: 48kbit}, {rate: 64kbit}]
    keyframes: {every: 2s, phase: 250ms, ratio: 3}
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

groups:
  # A browser reports 17 times a second, which would be more packets than the thin stream has.
  - name: thin
    share: 98.94%
    watch: &thin [{stream: thin, layer: 2}]
    link: {delay: 20ms, loss: 0.2%}
    feedback: 400ms
  # A witness needs a link that loses nothing, which no network between machines is.
  - name: thin-witnesses
    share: 1%
    witness: true
    local: true
    watch: *thin
    link: {delay: 20ms}
    feedback: 400ms
  - name: full-mix
    share: 0.06%
    witness: true
    local: true
    watch: [{stream: game, layer: 2}, {stream: cam1}, {stream: cam2}, {stream: cam3}]
    link: {delay: 20ms}

arrivals:
  - {from: 0s, to: 60s, share: 85%}
  - {from: 62s, to: 72s, share: 15%}

faults:
  - {at: 63s, do: kill, target: up to 2 edges, for: 2s}
  - {at: 66s, do: restart, target: up to 2 edges}
  - {at: 76s, do: loss, loss: 2%, burst: 4, for: 10s}
  - {at: 76s, do: ask-keyframes, every: 2s, for: 10s}
  - {at: 86s, do: degrade, target: all edges, from: parents, link: {loss: 1%}, for: 8s}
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
  imbalance: 15%
