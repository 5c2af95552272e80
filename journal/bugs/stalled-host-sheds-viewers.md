# A host that stalls makes an edge send viewers away

State: open

Found by: a model, with shaped links on a virtual machine whose host took much of its time

**How it shows.** The edge's link was stated, and 77% in use. The whole machine, with the shaper and the viewers, ran slowly for about half a second. The edge took its link for about half of its rate, and sent 35 to 55 of 106 viewers away.
That happened in the same tenth of a second in two separate runs. On a quiet machine it does not.

**Cause.** The waits grow as they do behind a queue, and what arrives meanwhile is taken for the link's rate. The edge disregards feedback only once its shards are busy, or a sample is 0.4 s late.

**Option, not tried.** Disregard it from a sample that is half an interval late.

**Test.** There is none.
