about: >
  The breadth test's faults on four edges and about ten machines. Each fault moves a quarter of the audience
  or more, where the breadth test moves a tenth at most. A third of the viewers never ask again.
duration: 125s
viewers: 17000
stock: 33.4%
offload: false

fleet: {origins: 2, relays: 2, edges: 4, doors: 2, seats: 35%, edge_rate: 900Mbit}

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
    share: 99%
    watch: &thin [{stream: thin, layer: 2}]
    link: {delay: 20ms, loss: 0.2%}
    feedback: 400ms
  # A witness needs a link that loses nothing. Between machines only TCP gives it one.
  - name: thin-witnesses
    share: 1%
    witness: true
    tcp: true
    watch: *thin
    link: {delay: 20ms}
    feedback: 400ms
  - name: full-mix
    count: 12
    edge: each
    witness: true
    tcp: true
    watch: [{stream: game, layer: 2}, {stream: cam1}, {stream: cam2}, {stream: cam3}]
    link: {delay: 20ms}

arrivals:
  - {from: 0s, to: 20s, share: 60%}
  - {from: 25s, to: 35s, share: 40%}

faults:
  - {at: 26s, do: kill, target: edge-1, for: 2s}
  - {at: 46s, do: loss, loss: 2%, burst: 4, for: 10s}
  - {at: 46s, do: ask-keyframes, every: 2s, for: 10s}
  - {at: 60s, do: degrade, target: all edges, from: parents, link: {loss: 1%}, for: 8s}
  - {at: 72s, do: pause, target: edge-2, for: 8s}
  - {at: 86s, do: cut, target: edge-3, from: viewers, for: 10s}
  - {at: 86s, do: cut, target: edge-3, from: parents, for: 10s}
  - {at: 103s, do: kill, target: relay-1}
  - {at: 114s, do: kill, target: origin-1}

thresholds:
  clean: none # it allows a viewer one failover, and here many have two or three
  bitrate: 85%
  frozen: 10% # 2.5 s for the origin's death, and the failovers
  surge_first_frame_p99: 1s
  edge_gap_p99: 2.5s
