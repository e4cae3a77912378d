# A daemon with few descriptors carried traffic, but answered no command

**Found by** a tester, which is a model, as two leads.

**How it showed.** With a limit of 200 open files the daemon ran, but status, reload and metrics never answered, and the command blamed the CPU.
And with no descriptor left, one TCP client of a lighthouse's DNS made the daemon use a whole core. The tester had only read that; a test then measured 1.15 s of CPU in a second.

**Cause.** Only send sockets left room for the rest. The ports and queues could take all that there was. And miekg/dns calls `Accept` again at once after `EMFILE`.

**Fix.** A start or an upgrade is refused unless 32 descriptors are left (`daemon/files.go`), as a daemon that cannot reload cannot be told of a revocation. The command's error names this cause too, for a limit that is lowered later.
The DNS listener waits 20 ms after a failure.

**A wrong guess.** The first test took the count of a running daemon's descriptors for what it needs. Many are send sockets, which it does without. The test now searches for the least limit.

**Tests.** `TestADaemonStartsOnlyWithDescriptorsLeftForCommands` and `TestADNSClientCostsNoCoreWhileDescriptorsAreExhausted`.
