# An old daemon that woke from a pause killed its successor

**Found by** the `t1` tester, a model. Script: `t1-woken-daemon-kills-its-successor`.

**How it showed.** The old process was paused for 3 s just after "Took over". The successor blocklisted a peer by a reload. The old one woke, killed it, and carried on without that entry.

**Cause.** Go fails a read whose deadline has passed, even if the data is there. The successor's last word lay unread.

**Fix.** After a timeout the line asks the kernel whether anything waits, and reads that. This holds for every step of the handover. A successor serves no reload before it has sent that word.

**Wrong turns.** A second, short deadline was proposed. It would lengthen the pause when a successor really hangs, and a starved process could miss it too.

**Test.** `TestAnAnswerThatCameDuringAPauseIsRead`.
