# A manual by task, held to the code and the journal

**Problem.** The README had 2,885 words, two thirds of them known issues, and those stood a second time in the manual. The manual's 31 pages lay in one folder, and mixed users' tasks with the design. Flags were described both in their help and in a table, and the two had drifted.

| Option | Verdict |
|---|---|
| **Move and split the pages by a script that rewrites every link, and cut them later** | Chosen. Other work could write into the new pages within minutes. The README fell to 771 words. The manual is not shorter yet |
| Cut the pages to their final length at once | No. The link, the zones and the codecs are about to change most of them |
| **Generate the flags from the command line's grammar** | Chosen |
| Generate the metrics from a scrape | No. Many series exist only while something is wrong |
| **Generate them from the source's calls** | Chosen. The same test fails if an alert or the dashboard uses a name that it did not find, which also guards the search |
| Generate the known issues from `journal/bugs` | No. A row is written for an operator, and one bug can have several. Each row links to its file, and a test holds the two together |

Holding the list to the journal found three rows without a file. They are in [unrecorded-freezes.md](bugs/unrecorded-freezes.md). Rows were matched to files by their words and then by reading, so a link may lead to a neighbouring bug.

The runbook first went to `docs/run/`. It is back at the top, beside the known issues and the troubleshooting page, because scripts outside the repository take commands from it by that path.

## The cut

**Problem.** After the move, the users' manual still had 42,014 words by `wc -w`. Most limits stood three times: on their own page, in the promises' table of limits and in the known issues. Many pages went on to describe the mechanism, with its time constants.

| Option | Verdict |
|---|---|
| Shorten the sentences, and keep every statement | No. Earlier attempts at that gave the riddles that readers complained of |
| Move the detail to the reference | Only for what a reader looks up: formats, exact limits and measured figures. That is four new pages |
| **Rewrite each page for its task, and drop what the code, the journal or another page already says** | Chosen. The Go client's options are in its `go doc`, the flags and metrics in their generated pages, and the mechanisms in the journal |

To find what the rewrite had lost, a script listed every name in code style that the old pages had and no new page has. That found the metrics' labels, `a=spillway-smooth` and the need for `CAP_LEASE`, which went back in. A script cannot do that for sentences, so those were compared by reading.

| Words, by `wc -w` | Before | After |
|---|---|---|
| The users' manual | 42,014 | 18,600 |
| The reference | 20,735 | 26,000 |
| Contributing | 21,248 | 21,900 |

So about a quarter of what left the manual moved, and the rest is gone. Many small time constants of mechanisms now stand only in the code. The contributors' pages and the known issues were not cut. [A newcomer](newcomer-0.8.md) then followed the new pages.
