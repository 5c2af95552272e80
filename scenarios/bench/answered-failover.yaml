about: >
  An edge dies, and the sender makes keyframes only when asked. Nobody has asked lately, so its window is open.
duration: 24s
viewers: 2000
fleet: {origins: 2, relays: 2, edges: 5, seats: 26%}

senders:
  - {stream: game, frame_rate: 60, layers: [{rate: 6Mbit}], audio: 96kbit, keyframes: {only_asked: true}}
groups:
  - {name: witnesses, share: 10%, witness: true, watch: [{stream: game}], link: {delay: 20ms}}
  - {name: game, share: 90%, watch: [{stream: game}], link: {delay: 20ms, loss: 0.2%}}
arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 17s, do: kill, target: the busiest edge}
