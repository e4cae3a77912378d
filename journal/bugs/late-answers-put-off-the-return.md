# Late answers put off a Nebula tunnel's return to the listen port

**Found by** the `vtcp` tester, a model, in looking for why `TestMovesKeepOrderAtANebulaReceiver` had failed once: `vtcp-hiccups-stop-failback`. b7a7fb0 has it too.

**How it showed.** With Nebula stopped for 110 ms twice a second, the return took 6 to 29 s, not 3. The test waits 15 s. Its message was lost, so this is only the likely cause.

**Cause.** The return needs 24 probes in a row, and one answer that was 50 ms late began the run again after 2.5 s.

**Fix.** A run that has had an answer waits 180 ms for the next. A lost probe still ends it. Tunnels under 20 datagrams a second are unchanged, and can still be slow to return.

**Failed attempts.** With a wait of 800 or 180 ms for every tunnel, `TestOverflowingNebulaHubIsSentLittleMoreThanItsData` failed on one seed of three, which is why light tunnels are left out.
The wait adds little there: over 16 seeds the hub heard 12,165 probes on average, and 12,115 without it. That test's limit of 12,500 was exceeded on 4 seeds of the 16 with no change at all, through [another bug](outage-makes-a-light-tunnel-busy.md).

**Test.** `TestLateAnswersDoNotPutOffTheReturnToTheListenPort`, in `internal/compat`.
