# A zero-copy send ring
