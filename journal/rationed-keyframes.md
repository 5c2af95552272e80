# Rationing keyframe requests

**Problem.** A sender is asked once in 2.25 s at most. With 160,000 viewers the senders got 141 requests where the faults needed about 20, so viewers whose edge had died seldom found the request unspent.

**The rule.** Where a layer's last group was no longer than 2.1 s, only a viewer without a picture asks at once. All others share one request in about 10 s. A viewer whose last session still plays asks for none.
