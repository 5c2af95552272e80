about: >
  The whole audience has the page open before the senders start, and comes in when its looks find them live.
  The stream is thin, so that the front doors are the limit. It fits four cores.
duration: 45s
viewers: 2000
kickoff: 20s

fleet: {origins: 2, relays: 2, edges: 3, doors: 2, seats: 50%, edge_shards: 1}

senders:
  - {stream: game, frame_rate: 15, layers: [{rate: 60kbit}, {rate: 150kbit}], keyframes: {ratio: 3}}

groups:
  - {name: witnesses, share: 5%, witness: true, watch: [{stream: game, layer: 1}], link: {delay: 20ms}}
  - {name: others, share: 95%, watch: [{stream: game, layer: 1}], link: {delay: 20ms, loss: 0.2%}}

arrivals:
  - {from: 0s, to: 12s, share: 100%}

thresholds:
  kickoff_wait_max: 8s # up to 4 s between looks, the senders' start, and P4
  waiting_requests: 0.5
