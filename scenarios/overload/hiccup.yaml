about: >
  An edge stands still for 0.6 s, as when its host is busy. That is no reason to move.
duration: 16s
viewers: 200
fleet: {edges: 3}

senders:
  - {stream: game, frame_rate: 30, layers: [{rate: 600kbit}], keyframes: {every: 4s}}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game}], link: {delay: 5ms}}

arrivals:
  - {from: 0s, to: 3s, share: 100%}

faults:
  - {at: 9s, do: pause, target: the busiest edge, for: 600ms}

thresholds:
  clean: none
  frozen: 2% # 0.6 s for a third of the viewers
  bitrate: 90%
  moved: 5%
