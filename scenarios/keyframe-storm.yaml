about: >
  A 2% loss burst hits the whole audience, and every viewer asks for keyframes twice a second.
  The casters send keyframes only when asked, as browsers do, so the gate has to let some through.
duration: 50s
viewers: 5000
# The edges are confined, or their bursts of keyframes leave the lab too little of a 32-core machine.
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%, edge_cores: 2}

senders:
  - stream: game
    frame_rate: 60
    layers: [{rate: 600kbit}, {rate: 2Mbit}, {rate: 6Mbit}]
    audio: 96kbit
  - stream: cam1
    layers: &caster [{rate: 300kbit}, {rate: 1.5Mbit}, {rate: 6Mbit}]
    keyframes: {only_asked: true}
  - {stream: cam2, layers: *caster, keyframes: {only_asked: true}}
  - {stream: cam3, layers: *caster, keyframes: {only_asked: true}}

arrivals:
  - {from: 0s, to: 15s, share: 100%}

faults:
  - {at: 28s, do: loss, loss: 2%, burst: 4, for: 12s}
  - {at: 28s, do: ask-keyframes, every: 500ms, for: 12s}

thresholds:
  request_gap_min: 2s
  sender_uplink: 1.15
  frozen: 0.5%
