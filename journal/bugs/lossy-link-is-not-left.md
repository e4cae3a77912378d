# Partly open: a lossy link was not left for a sound backup

**Found by** the `record3` tester, a model: `record3-lossy-link-never-left`. Promises N7, B4. Release b7a7fb0 has it.

**How it showed.** The better of two links lost 30% at random. A tunnel with Nebula never moved, and TCP stalled for over 5 s. At 15%, two Laneways took the backup, went back within 3 s, and stayed.

**Cause, with Nebula.** A search for loss left backups out, on purpose, as overload can bring that verdict about.

**Fix.** It admits them where Nebula answers probes, as a backup must then answer 37 in a row. Tests show no such thing, so a search by tests still leaves them out.
With backups admitted to both kinds, the script lost nothing after its first second in seven runs at 12% and 30%. Four runs with the first link filled by TCP sent nothing by the backup.

**Cost.** A link that other traffic overloads may now be left for a metered one.

**Still open between Laneways.** A return needs only 13 answers in a row, and is tried without end. Why the tunnel then stays was not traced. Lost probes raise the loss that counts as usual, which may explain it.

**Failed attempt.** Asking 110 answers of every return, [as of the primary path](port-acl-returns-to-a-lossy-link.md). The base went back no more, but two runs of three still lost 5% and 17%.
It would also slow each return on a long path, so it was not taken.

**Tests.** `TestATunnelWithNebulaTakesItsBackupWhileALinkIsLossy`, whose tunnel stayed in six runs of six before. `TestLanewaysTakeTheirBackupWhileALinkIsLossy` is an expected failure, and showed it in 18 of 18.
