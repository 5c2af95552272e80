# A good chain was refused, and a cut one taken

Ids: access-6, access-12, upkeep-11, zones-3, desk-9

State: fixed

Found by: a model tester (the fixes to access and the operator's tools)

**How it showed.** No node started on a chain whose root has a negative serial number. A chain that had lost its second intermediate replaced the whole one.

**Cause.** The fix of files-cut-short.md parsed every certificate, which is stricter than clients are, and looked for a loss only in a chain of one.

**Fix.** Each block need only be a whole DER element. A chain that is the start of the one in use, and lacks an intermediate, is refused.

A renewed leaf whose chain is cut exactly between two intermediates is the same file as when an authority drops a cross-signature, and to refuse that would let the old certificate expire. So it is served with the rest of the old chain, for as long as that has not expired, and `status` warns. A renewal under another authority, cut in that way, has no old chain to be completed from or compared with: it is a well-formed file, as at a first start.

A leaf with only its root, or written twice, was still taken (upkeep-11), because certificates were counted. The chain is now followed from issuer to issuer, in any order.
That walk went round two roots that sign each other, and lengthened the chain at every reload (zones-3). It now stops at a certificate that leads back into its path.

**Cost.** To drop an intermediate on purpose takes a restart.

**Test.** `TestAChainThatIsCutAnywhereLeavesTheGoodOneInUse` and `TestARenewalThatIsCutBetweenIntermediatesIsCompletedUntilTheyExpire` in `control/frontdoor`.

## A completed renewal was reported as refused (desk-9)

`status` said that the old certificate stayed in use, though the new one was served with the old intermediate. It now says to check the certificate, and why. `TestARenewalThatIsCutBetweenIntermediatesIsCompletedUntilTheyExpire` shows it.
