# A half-copied file threw out somebody else

Ids: operator-19

State: fixed

Found by: a model tester (operator)

**How it showed.** A copy stood still inside `buyer-1234`, and `buyer-12` was ended as revoked.

**Cause.** A last line without a line end was in force at its first reading.

**First fix.** Such a name waited for a second reading. If it is only the start of a name in force that the file now lacks, it is a bad line. That left a copy that stalls for two readings inside a new name.

**Fix.** The node asks the kernel whether the file has a writer, and takes the file for complete only when it has none. [The design](../revocation-writers.md) has the options and the limits.

**Cost.** A last name without a line end takes up to a second longer than other lines.

**Tests.** `TestACopyThatStallsAtAnyByteRevokesNobodyElseAndLetsNobodyBackIn`, `TestANodeThatStartsDuringACopyWaitsForItsLastName`, `TestANodeThatDoesNotOwnTheFileFollowsItsWriter` and `TestANameThatIsCutShortThrowsNobodyOut` in `control/token`.
