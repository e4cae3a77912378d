# `join` wrote its files without reading them, or the result

**Found by** a tester, a model. Scripts: `admin-join-overwrites-exported-certificate`, `policy-join-again-opens-ports`, `admin-rejoin-under-renewed-yml`, `policy-large-policy-breaks-join`.

**How it showed.** `join` said "Joined" each time. It destroyed a host's only valid certificate, which `fleet export` had put in `fleet.yml`. It erased `shared_rules: false`. It left a `renewed.yml` that laid an old certificate over the new key. With 45,000 revocations it wrote more than the daemon would read.

**Cause.** It replaced `fleet.yml` whole, and never loaded what it left.

**Fix.** It edits the files in memory and loads them: once with stand-ins before the token is used, and once before it writes. In `fleet.yml` it changes only `fleet.policy`. Of an export, under any name, it keeps the credentials. A configuration may hold 10 MiB, which is the largest policy as PEM beside as large a blocklist.

**Tried or considered.** Leaving an existing `fleet.yml` alone would keep an export's ports open after the rules had closed them. Keeping an export's whole `pki` would make the fleet's demotions the host's own blocklist, which bars a key. Keeping its certificate in turn breaks the next join with a new key, so the file stays marked, and that join drops it. A policy in a file of its own would be a format that 0.2.0 cannot read. Raising the size also raised the bound on what aliases expand to, which a test caught.

**Cost.** `fleet.yml` is formatted anew, with its comments. Rules that were added by hand to an export go with the rest of it.

**Test.** `TestJoinChangesOnlyThePolicyInItsFile`, `TestJoinKeepsOnlyTheCredentialsOfAnExport`, `TestJoinSpendsNoTokenOnFilesThatWouldNotWork`, `TestAHostStartsOnTheLargestPolicy`.
