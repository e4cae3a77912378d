# A pair stayed cut off after its Nebula relay had restarted

**Found by** the `vloss` tester, a model: `vloss-restarted-nebula-relay-stays-shut`. No release has it.

**How it showed.** The relay was killed, and back at once. If its first request to one end was lost, 19 pairs of 24 stayed cut off for over 11 s, and some for over a minute.

**Cause.** Only another request from the other end opens that way. But that end took each of its peer's repeats for a new grant, and a way that has just been granted is not asked for.

**Fix.** A Nebula relay's repeat of a request does not renew the grant. Most pairs lose under a second. 1 of 12 lost 3.3 s, which was not traced.

**Test.** `TestFarHostsRepeatsDoNotKeepUsFromAskingANebulaRelay`, in `internal/sim`.
