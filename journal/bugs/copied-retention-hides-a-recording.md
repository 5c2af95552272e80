# Another packager's retention came with its files

State: fixed
Found by: a model tester, on real processes (restore-5)

**How it showed.** A hole was filled from a packager with `--record-for`. The export then had 58 s of 103, and listed nothing.

**Cause.** The highest `.expired` file counted, whoever had written it.

**Fix.** Retention signs those files with a random name that its directory keeps in `.retention`. Another's counts only if the first segment that it hides has gone here too, as in a folder that was moved. I first tried that rule alone, without names. It brought back what a directory's own first sweep had just taken, and eight tests of numbering failed.

**Cost.** A file of 0.8.0 has no name, and counts as before. So does another's whose journals begin before this folder's own first segment.

**Test.** `TestAnotherPackagersRetentionHidesNothingThatThisOneKeeps`.
