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
