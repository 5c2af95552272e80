# A layer's slip ended before the others' keyframes allowed for it

Ids: none

State: fixed

Found by: the simulation (`layers-apart`, seeds 297, 629 and 1294 of the first 1,500)

**How it showed.** The leading layer had no reports, and its clock had stopped for under a second. A viewer who left that layer 5 to 10 s later stepped back by three or four pictures.

**Cause.** Once the layer's quicker arrivals were forgotten, its lateness was no longer its own slip but the others' skew. Their keyframes in the edges' caches were older than that, and carried none.

**Fix.** When a layer ceases at a stroke to seem behind, its slip still reaches to where the others had got.

**Tries that failed.** Keeping position plus slip from falling: the others could be a picture further on.

**Cost.** Changes of layer skip that slip for as long again as the clock had stopped.

**Test.** `TestNoChangeOfLayerCanStepBack`, "the same without reports, for under a second", seen to fail.
