# Filling a link that is not stated

**Problem.** A crowd that came to an idle edge on an unstated link froze most of its viewers. Behind a policer the edge lost a fifth of its packets for good, and behind any queue it used about 78% of the link.
