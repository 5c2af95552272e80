# With 400,000 viewers, too many leave a healthy edge or freeze

State: open

Found by: [two void runs of `scale/breadth`](../the-collapse-at-400000.md)

**How it shows.** In the later run, 0.55% of the viewers left a healthy edge, where the limit is 0.1%. And 97.49% were clean, where 99% are needed.

**Cause.** It was not traced.

**Test.** There is none. It has shown only on 68 machines and more.
