about: >
  500,000 viewers of a thin stream in three zones, of whom a third never ask again. 75,000 join in 10 s. Then some edges and
  relays lose a third of their time. The zone of the active origin falls silent, with its doors, and wakes 30 s later.
  It is meant for a list of machines with an edge and a front door each, and real delays between the zones.
duration: 150s
viewers: 500000
stock: 33.4%
offload: false

fleet: {origins: 3, relays: 6, edges: 240, doors: 240, zones: [a, b, c], seats: 7500, edge_shards: 2}
layout: {beside: true}

senders:
  - stream: thin
    origin: origin-1
    frame_rate: 10
    layers: [{rate: 32kbit}, {rate: 48kbit}, {rate: 64kbit}]
    keyframes: {every: 2s, phase: 250ms, ratio: 3}

groups:
  # A browser reports 17 times a second, which would be more packets than the thin stream has.
  - name: thin
    share: 99%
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

arrivals:
  - {from: 0s, to: 60s, share: 85%}
  - {from: 62s, to: 72s, share: 15%}

faults:
  - {at: 76s, do: slow, target: a tenth of the edges, for: 30s}
  - {at: 76s, do: slow, target: 2 relays, for: 10s}
  - {at: 90s, do: pause, target: all origins in a, for: 30s}
  - {at: 90s, do: pause, target: all relays in a, for: 30s}
  - {at: 90s, do: pause, target: all edges in a, for: 30s}
  - {at: 90s, do: pause, target: all doors in a, for: 30s}

thresholds:
  clean: 99%
  surge_first_frame_p99: 1s
  edge_gap_p99: 3s
  left_healthy_edge: 0.1%
