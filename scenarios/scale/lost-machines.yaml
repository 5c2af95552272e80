about: >
  Whole machines lose power or are cut off, which whoever controls them has to do. A third of the viewers never ask
  again, and two crowds come faster than the edges give credit. It is meant for ten machines in two zones: each
  zone has one with an origin and a relay, two with an edge, one with a front door, and one with viewers.
duration: 95s
viewers: 2400
stock: 33.4%
offload: false

fleet: {origins: 2, relays: 2, edges: 4, doors: 2, seats: 60%, edge_rate: 150Mbit, edge_packets: 36000}

senders:
  - stream: thin
    origin: origin-1
    frame_rate: 10
    layers: [{rate: 32kbit}, {rate: 48kbit}, {rate: 64kbit}]
    keyframes: {every: 2s, phase: 250ms, ratio: 3}
groups:
  - {name: thin, share: 100%, watch: [{stream: thin, layer: 2}], link: {delay: 20ms, loss: 0.2%}, feedback: 400ms}

arrivals:
  - {from: 0s, to: 10s, share: 30%}
  - {from: 14s, to: 14.5s, share: 35%}
  - {from: 40s, to: 40.5s, share: 35%}

faults:
  - {at: 22s, do: isolate, target: edge-3, for: 10s}
  - {at: 40.2s, do: power-off, target: door-2}
  - {at: 55s, do: power-off, target: edge-1}
  - {at: 72s, do: isolate, target: relay-2, for: 10s}

thresholds:
  clean: none # the crowds are queued, and many viewers fail over two or three times
  bitrate: 85%
  edge_gap_p99: 2.5s
  left_healthy_edge: 0.1%
