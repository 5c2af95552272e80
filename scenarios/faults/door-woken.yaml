about: >
  Two edges stop for 12 s in turn, in a nearly full fleet whose viewers come and go. The offers that waited
  at their doors must not take the free seats.
duration: 45s
viewers: 1000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

senders:
  - {stream: game, frame_rate: 15, layers: [{rate: 100kbit}]}
groups:
  - {name: witnesses, share: 100%, witness: true, watch: [{stream: game}], link: {delay: 20ms}, feedback: 250ms}

churn: {share: 30%, stay: 4s}
arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 8s, do: pause, target: edge-1, for: 12s}
  - {at: 28s, do: pause, target: edge-2, for: 12s}

thresholds:
  refused: 0
  clean: none # some viewers meet both pauses, and a clean one fails over once
  edge_gap_p99: 2.5s
  needless_moves: 0
