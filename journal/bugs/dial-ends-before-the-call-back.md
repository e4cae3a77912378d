# A handshake gave up just before `punchy.respond` called back

**Found by** the `core3` tester, a model: `core3-dial-ends-before-call-back`. Promises N11, D9. b7a7fb0 has it too.

**How it showed.** With default timers, 0 of 20 first datagrams reached a host that only its call back can connect. From a Nebula all did.

**Cause,** which the tester found. Jitter only shortens a wait, so ten tries lasted 4.8 s and not 5.5. The call back comes after 5 s.

**Fix** (`try` in `mesh/dial/dialer.go`). The last wait makes up what jitter took. The script then delivered 10 of 10.

**Cost and limits.** The last wait can be 1.7 s or so, where it was under 1 s. By the tester's measure Nebula waits 6.9 s in all, so by reading it still does better at round trips of over about 200 ms.

**Test.** `TestDialOutlastsTheWaitForACallBack`, in `internal/sim`, failed on 8 seeds of 10 before.
