about: >
  Twelve relays in three zones, of which six feed from the origins: 1 and 10, 5 and 8, 6 and 9. The one above
  both of edge-1's relays dies. Another loses the origins, both of one zone hang, and then the active origin dies.
duration: 64s
viewers: 2000
fleet: {origins: 2, relays: 12, edges: 6, seats: 26%, zones: [a, b, c], zone_link: {delay: 20ms}}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 18s, do: kill, target: relay-10, for: 4s}
  - {at: 28s, do: cut, target: relay-9, from: parents, for: 4s}
  - {at: 38s, do: pause, target: "relay-5, relay-8", for: 4s}
  - {at: 52s, do: kill, target: the active origin}

thresholds:
  relay_frames_lost: 0
  relay_stall_max: 600ms
  origin_gap_p99: 2.5s
  moves: 0
