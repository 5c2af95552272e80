# A lifecycle rule took the section of a size that a sender had returned to

Ids: keeper-5 of 69bb8d33
State: fixed
Found by: a model tester, with a real store

**How it showed.** A sender changed its picture's size and changed back within one journal. Once a rule had deleted the first part, `export` failed with "file does not exist".

**Cause.** An initialisation section was sent once for each journal. So it was older than the segments of the other size, and went before them, although later segments needed it.

**Fix.** It is sent again whenever a rendition returns to it.

**Cost.** One small upload at each such change.

**Test.** `TestARuleSparesTheSectionOfASizeThatASenderHasReturnedTo`. The tester's script was not run again.
