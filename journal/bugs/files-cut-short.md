# A chain or a secret that was cut short replaced the good one

Ids: operator-25, tools-10

State: fixed

Found by: a model tester (operator)

**How it showed.** A chain that ended inside its intermediate was taken up, and the door failed every client. A secret cut after 16 characters counted as a new one, and a read that hung stopped all three files.

**Cause.** `crypto/tls` drops an unfinished block in silence. One goroutine read every file, and only the log heard of a failure.

**Fix.** An unfinished block is an error, and so is a lone leaf in place of a chain with an intermediate. A last secret that is the start of one in force is an error, and a secret outlasts its line by one reading. Each file has its own goroutine, and `status` shows its problem, also a read of over 3 s.

**Cost.** A node does not start on an unfinished chain. A change to a certificate that needs no intermediate takes a restart, or its root in the file. Removing a secret takes a second longer.

**Test.** `TestAChainThatIsCutAnywhereLeavesTheGoodOneInUse` in `control/frontdoor`, `TestReloadKeepsTheOldSecretsWhenTheFileIsBad` in `control/secret`, `TestAReadThatHangsIsReportedAndHoldsUpNoOtherFile` in `node`.
