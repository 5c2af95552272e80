# Lines of revocations that b88c99b obeyed were misread

Ids: recheck-2, ticks-6, owed-6, gates-3

State: fixed

Found by: a model tester (the earlier fixes)

**How it showed.** `crew/ann# old link LINK` revoked the link's token and let crew/ann back in, in silence. `ann-TOKEN` stopped a node from starting.

**Cause.** The fix of operator-1 took any text with a slash before a `#` for a link, and looked for a token only at the start of a word.

**Fix.** A link has a scheme, a host or one of our paths, and no space between its `#` and its token or first setting. Looking only at the letter after the `#` had left one such line misread (ticks-6). A token may follow a hyphen.

**Cost.** None. A name that is a URL, followed by `#` and a token with no space at all, is the same text as a link, and is read as one.

**Test.** `TestLinesThatAReleaseObeyedStillRevoke` in `control/token`.

## A space after the # decided wrongly both ways (owed-6)

A link with a space in its route was taken for a name, and a note with an `=` for a link. The word that holds the token now decides: it belongs to the first link only if it goes on to a setting, and begins no link of its own.
`TestLinesThatAReleaseObeyedStillRevoke` and `TestTheFileReadsAsPeopleSaveAndTypeIt` have the lines.

That rule missed links with another address in a setting, a second `#` or a comma (gates-3). It now takes those too. The text can be read both ways, so a URL that counts as a name while a token follows its `#` is also reported (`TestANameThatLooksLikeALinkIsInForce`).
