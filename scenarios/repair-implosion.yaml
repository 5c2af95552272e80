about: >
  Single packets are lost on the links into full edges, and then on those into the relays.
  Each loss must be repaired on its own link, and no witness may notice.
duration: 45s
viewers: 5000
fleet: {origins: 2, relays: 2, edges: 5, seats: 21%, link: {delay: 2ms}}

arrivals:
  - {from: 0s, to: 15s, share: 100%}

faults:
  - {at: 27s, do: degrade, target: the busiest edge, from: parents, for: 2s, link: &one {drop: [1], drop_over: 600, only: down}}
  - {at: 31s, do: degrade, target: all edges, from: parents, for: 2s, link: *one}
  - {at: 35s, do: degrade, target: all relays, from: parents, for: 2s, link: *one}
  - {at: 39s, do: degrade, target: all edges, from: parents, for: 2s, link: {drop: [1, 500, 501, 2000], drop_over: 600, only: down}}

thresholds:
  link_drops: 20 # the losses did happen
  repairs_per_drop: 2 # each is a request and a resend, so at most 4 extra packets
  witness_nacks: 0
  witness_frames_lost: 0
  sender_nacks: 0
