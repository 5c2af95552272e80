about: >
  The faults of faults/standby, with one encoder that states no trail, and two that state 2.5 s.
  Each takeover between those skips that much, so this fails P6, which is a known issue.
duration: 56s
viewers: 60
fleet: {origins: 2, relays: 2, edges: 2}
groups:
  - {name: one, share: 50%, witness: true, watch: [{stream: one, layer: 1}], link: {delay: 15ms}}
  - {name: two, share: 50%, witness: true, watch: [{stream: two, layer: 1}], link: {delay: 15ms}}
arrivals: [{from: 0s, to: 4s, share: 100%}]
senders:
  - stream: one
    origin: origin-1
    priority: 2
    default_trail: true
    layers: &layers [{rate: 200kbit}, {rate: 700kbit}]
    audio: 48kbit
    keyframes: {deaf: true}
    standbys: [{origin: origin-2, priority: 1, link: {delay: 300ms}}]
  - stream: two
    origin: origin-1
    priority: 2
    trail: 2500ms
    layers: *layers
    keyframes: {deaf: true}
    link: {delay: 150ms}
    standbys: [{origin: origin-2, priority: 1, phase: 700ms}]
faults:
  - {at: 10s, do: pause-sender, for: 5s}
  - {at: 27s, do: restart-sender, for: 5s}
  - {at: 45s, do: kill, target: origin-1}
thresholds: {clean: none, bitrate: 50%, moves: 0, witness_gap_max: 3s}
