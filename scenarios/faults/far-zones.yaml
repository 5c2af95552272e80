about: >
  Three zones are a round trip of 300 ms apart, with 1% loss, for media, calls and gossip alike. The relays of
  the third lose their parents for a while. Then the whole first zone is lost, with the origin that has the senders.
duration: 70s
viewers: 300
fleet: {origins: 2, relays: 6, edges: 6, zones: [a, b, c], zone_link: {delay: 150ms, loss: 1%}}

arrivals:
  - {from: 4s, to: 10s, share: 100%}

faults:
  - {at: 22s, do: cut, target: all relays in c, from: parents, for: 8s}
  - {at: 48s, do: pause, target: all origins in a}
  - {at: 48s, do: pause, target: all relays in a}
  - {at: 48s, do: pause, target: all edges in a}

thresholds:
  clean: none # the third zone freezes twice
  bitrate: 90%
  edge_gap_p99: 3s
