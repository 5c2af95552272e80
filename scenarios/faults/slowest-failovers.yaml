about: >
  Thousands of viewers on mixed links come and go, with a camera and two slow side streams. The busiest edge
  is paused, and cut from its viewers each way, twice just after an origin has failed. It fits four cores.
duration: 75s
viewers: 2000
stock: 10%
fleet: {origins: 2, relays: 2, edges: 5, seats: 50%, edge_shards: 1, link: {delay: 10ms}}
senders:
  - {stream: camera, frame_rate: 15, layers: [{rate: 60kbit}, {rate: 150kbit}], keyframes: {every: 2s, ratio: 3}}
  - {stream: slides, frame_rate: 1, layers: [{rate: 20kbit}], keyframes: {every: 20s, ratio: 3, answer_after: 40ms}}
  - {stream: board, frame_rate: 4, layers: [{rate: 20kbit}], keyframes: {every: 10s, ratio: 3, answer_after: 100ms}}
groups:
  - {name: witnesses, share: 5%, witness: true, watch: &all [{stream: camera, layer: 1}, {stream: slides}, {stream: board}], link: {delay: 10ms}}
  - {name: near, share: 35%, watch: *all, link: {delay: 15ms, loss: 0.2%}}
  - {name: far, share: 20%, watch: *all, link: {delay: 90ms, jitter: 10ms, loss: 0.5%}}
  - {name: phones, share: 20%, watch: *all, link: {delay: 40ms, loss: 1%, burst: 3, rate: 1Mbit, queue: 200ms}}
  - {name: slides, share: 20%, watch: [{stream: slides}, {stream: board}], link: {delay: 30ms, loss: 0.2%}}
arrivals:
  - {from: 0s, to: 12s, share: 100%}
churn: {share: 100%, stay: 25s}
faults:
  - {at: 16s, do: pause, target: the busiest edge, for: 6s}
  - {at: 29s, do: kill, target: the active origin, for: 8s}
  - {at: 30.5s, do: cut, target: the busiest edge, from: viewers, way: down, for: 7s}
  - {at: 45s, do: cut, target: the busiest edge, from: viewers, way: up, for: 7s}
  - {at: 60s, do: kill, target: the active origin}
  - {at: 61s, do: pause, target: the busiest edge, for: 8s}
thresholds:
  clean: none # an origin's death freezes everybody
  bitrate: 80%
