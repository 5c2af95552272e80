# One package of mergeable records, and a directory for it

**Problem.** Revocations, timed messages, webhook histories and totals each copied and stored themselves in their own way, and most nodes had no disk to store them on.

| Option | Verdict |
|---|---|
| Raft | Media, joins, messages and counts must work without a majority, so each would keep its present code as a fallback |
| Gossip | It says nothing of what is on disk, nor when a reader has everything |
| A package that also runs the rounds and counts the quorums | Its users differ in just those: revocations need voters, messages need origins, and seals need nobody |
| **Records with a merge function, a cursor, a digest and a file** | Chosen. It is the revocation list with its type taken out. A user chooses whom to read, and how many disks confirm |

## The file

Each save appends one line, with a checksum. So only the last line can be torn, and a torn one lacks its end or has blocks of zeros. Any other bad line is damage, and the file is refused.
A format with a line for each record could not tell a torn batch from damage before confirmed records. The file is written afresh once it is twice the size of its records.

The revocations themselves stay in `revocations.json`. Release 0.7.1 must find all of them there after a rollback, so it has to be written anyway, and a second copy would only add a way to differ.

## The default directory

| Named by | Verdict |
|---|---|
| The node's name alone | A second fleet on the machine would inherit the first one's webhooks and messages |
| Its name and its flags, as for the webhooks of 0.7.1 | Changing a flag would silently lose a lone node's revocations |
| Its name and its secret | So would a rotation |
| **Its name, and marks inside: the secrets' names and their file** | Chosen. A directory belongs to whoever shares one mark. A namesake or another fleet takes the next number |

A process without a home has no default. Its user's entry in the password file would do, but an empty environment is how scripts ask for a node that inherits nothing. Such a node warns, and fails closed like any other.
`up`, `demo` and the lab make temporary directories, unless `up` is given a secret, whose tokens outlive it. They tell their nodes that the fleet is new, which spares each start 3 s.
