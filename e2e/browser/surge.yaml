about: More viewers at once than the fleet page's test has seats for.
duration: 2m
viewers: 70
fleet: {origins: 2, relays: 2, edges: 4}

senders:
  - {stream: game, layers: [{rate: 100kbit, height: 90}, {rate: 250kbit, height: 180}]}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game}]}
arrivals:
  - {from: 0s, to: 3s, share: 100%}
