about: >
  240 of 400 viewers lose 45% of their packets, both ways, for 30 s. Their pictures must keep
  coming, and the others must notice nothing.
duration: 50s
viewers: 400
fleet: {origins: 1, relays: 0, edges: 2}

groups:
  - {name: witnesses, share: 10%, witness: true, watch: &everything [{stream: game, layer: 2}, {stream: cam1}, {stream: cam2}, {stream: cam3}], link: &fast {delay: 20ms}}
  - {name: others, share: 30%, watch: &game [{stream: game, layer: 2}], link: {delay: 20ms, loss: 0.2%}}
  - {name: lossy, share: 30%, watch: *game, link: *fast}
  - {name: lossy-with-thumbnails, share: 30%, watch: *everything, link: *fast}

arrivals:
  - {from: 0s, to: 6s, share: 100%}

faults:
  - {at: 12s, do: degrade-viewers, group: lossy, link: &lossy {delay: 20ms, loss: 45%}, for: 30s}
  - {at: 12s, do: degrade-viewers, group: lossy-with-thumbnails, link: *lossy, for: 30s}

thresholds:
  audio_lost: 8%
  clean: none # the promises are what must hold
  bitrate: 40% # that of the viewers who lose nothing
  frozen: 50% # the others, for as long as the loss lasts and 5 s more
  witness_frames_lost: 0
