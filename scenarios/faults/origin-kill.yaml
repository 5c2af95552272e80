about: >
  The active origin dies during a keyframe storm. The request limit must hold across the change.
duration: 40s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 600kbit}, {rate: 2Mbit}, {rate: 6Mbit}], audio: 96kbit}
  - {stream: cam1, layers: &caster [{rate: 300kbit}, {rate: 1.5Mbit}, {rate: 6Mbit}], keyframes: {only_asked: true}}
  - {stream: cam2, layers: *caster, keyframes: {only_asked: true}}
  - {stream: cam3, layers: *caster, keyframes: {only_asked: true}}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 14s, do: ask-keyframes, every: 500ms, for: 14s}
  - {at: 20s, do: kill, target: the active origin}

thresholds:
  origin_gap_p99: 2.5s
  moves: 0
  request_gap_min: 2s
