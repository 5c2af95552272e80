about: The audience beside the browsers of the random faults.
duration: 20m
viewers: 500
fleet: {origins: 2, relays: 2, edges: 4}

senders:
  - {stream: game, layers: [{rate: 100kbit, height: 90}, {rate: 250kbit, height: 180}]}
groups:
  - {name: viewers, share: 100%, watch: [{stream: game, layer: 0}], link: {delay: 20ms}, feedback: 250ms}
arrivals:
  - {from: 0s, to: 5s, share: 100%}
