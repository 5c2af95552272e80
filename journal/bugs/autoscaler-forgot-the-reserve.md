# The autoscaler's figure shrank a zone until it was full

Ids: rehearsal-11

State: fixed

Found by: a model tester (a rehearsal)

**How it showed.** With `--reserve-edges 1`, six edges were scaled in to a demand of about 100%, where the aim is 70%. Edges with a reserve also refused newcomers at a demand of 81 to 88%.

**Cause.** The figure took the reserve for a fixed share, but it is a fixed number of edges. The demand had its own formula for the reserve, which lacked a tenth that admission holds back.

**Fix.** The demand uses the seats that admission gives beside the reserve. Edges export their share, whose sum the figure leaves out of what shrinks. `/zones` has it as `reserved`.

**Cost.** A zone may keep one edge more than it needs if higher layers, and not the reserve, are its limit. In the tester's script it asked for three edges, which then had a demand of 60%. It also asked for four at some moment of that scaling in, which was not traced.

**Test.** "a zone that shrinks keeps a whole edge as its reserve" in `deploy/alerts_test.yml`.
