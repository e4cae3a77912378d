# A shorter manual

`docs/` had grown to 271 kB, a sentence for each fixed bug. The steps to use two links came after 6 kB of routing rules. The aim was 170 kB, with no key, command, metric or wire format lost.

| Option | Outcome |
|---|---|
| Shorten the sentences | Not tried. They were terse already, which was part of the trouble |
| Delete the rare cases | No: they still hold, and some are written nowhere else |
| Move them to package comments | Most are tables that span packages. The lab's options and Nebula's quirks had comments already |
| Move them to the journal, and rewrite each page around its task | Chosen |

So most of the saving is a move. [`details/`](details) has 87 kB of the old text, unchanged but for its links, and is not kept up to date.
What repeated `--help`, `go doc` or another page was deleted.

| Page | Before, kB | After |
|---|---|---|
| Protocol | 38 | 32 |
| Architecture | 38 | 12 |
| Lab | 24 | 4 |
| Configuration | 23 | 17 |
| Links | 13 | 4 |
| Commands | 12 | 4 |
| Installing, migrating | 22 | 10 |
| Monitoring | 11 | 9 |

The protocol lost only policy, since a second implementation needs the rest. The known issues lost nothing. Their order is a model's judgement of what users will meet, not a count.

A script listed each word in code type that had left both the manual and `details/`. Those that `--help` or the code's comments lack were put back.
Checking against the code found that the unit's writable paths left out `/var/lib/laneway`, and that the lab's example called a package that does not exist.

`scripts/release` reads its version from the changelog, which had no numbered heading. Its test passes a version, and so did not notice. A test now holds that heading to the binary's version.
