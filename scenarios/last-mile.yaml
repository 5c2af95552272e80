about: >
  Viewers on nine kinds of last mile. Each must settle on the best layer that its link
  carries, and loss that is not congestion must neither lower that layer nor freeze it.
  One group's link narrows for 15 s: it must step down, and be back up within 20 s.
duration: 75s
viewers: 400

fleet: {origins: 1, relays: 0, edges: 1}

groups:
  - name: witnesses
    share: 10%
    witness: true
    watch: &everything [{stream: game, layer: 2}, {stream: cam1}, {stream: cam2}, {stream: cam3}]
    link: {delay: 20ms}
  - name: bursty
    share: 20%
    watch: *everything
    link: {delay: 20ms, loss: 2%, burst: 4}
  - name: jittery
    share: 10%
    watch: *everything
    link: {delay: 20ms, jitter: 20ms, reorder: 1%}
  - name: distant
    share: 10%
    watch: &game [{stream: game, layer: 2}]
    link: {delay: 100ms, rate: 50Mbit}
  - name: short-queue
    share: 10%
    watch: *game
    link: {delay: 20ms, rate: 10Mbit, queue: 20ms}
  - name: thin
    share: 15%
    watch: *game
    link: {delay: 20ms, rate: 3.5Mbit, queue: 200ms, loss: 1%, burst: 4}
  - name: thin-with-thumbnails
    share: 10%
    watch: *everything
    link: {delay: 20ms, rate: 5Mbit, queue: 100ms}
  - name: squeezed
    share: 5%
    watch: *game
    link: {delay: 20ms}
  - name: trickle
    share: 10%
    watch: *game
    link: {delay: 20ms, rate: 1Mbit, queue: 200ms}

arrivals:
  - {from: 0s, to: 15s, share: 100%}

faults:
  - {at: 28s, do: degrade-viewers, group: squeezed, link: {delay: 20ms, rate: 5Mbit, queue: 200ms}, for: 15s}

thresholds:
  audio_lost: 0.2%
  clean: 99%
  first_frame_p99: 1.5s
  frozen_worst_group: 0.5%
