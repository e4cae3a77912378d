# One host's own CA made `LanewayMissedPush` fire for the rest of its fleet

**Found by** a tester, a model, at 316aa351. 0.2.0 has it too. Script: `t-clients-own-ca-alerts-on-the-whole-fleet`.

**How it showed.** A joined host also trusted a partner's newer CA. The alert named all the others, no push cleared it, and so it hid a host that had really missed one.

**Cause.** The digest and the mean start of a member's CAs took in its own. We had mended that for its blocklist, and not looked at the next line.

**Fix.** Both now cover only the trusted CAs that the policy has. The dates of expiry still cover all.

**Test.** `TestAMembersOwnCAIsLeftOutOfWhatHostsCompare`. The script passes.
