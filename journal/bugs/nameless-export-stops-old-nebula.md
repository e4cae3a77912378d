# An export with no name stopped Nebula 1.6 unannounced

**Found by** a tester, a model. Script: `t-operator-nameless-export-stops-old-nebula`.

**How it showed.** A version 1 fleet trusted a version 2 CA, and 1.6.1 did not start on the file.

**Cause.** Only the named form checked the CAs' formats.

**A first attempt** made both forms warn. That was no cure: such a Nebula got no more revocations. Leaving the CA out would cut newer Nebulas off from its hosts, and the authority does not know a Nebula's release.

**Fix.** The release that learned version 2, 1.10, also changed its YAML library. The old one lets a later `<<` override a key, and the new one, like YAML's definition and Laneway, does not.
So `pki.ca` has every CA, and a `<<` after it has those of the fleet's own version and curve. An old Nebula could make no tunnel with the others anyway. 1.6.1 and 1.8.2 needed that, and 1.9.5 did not.

**Limit.** A tool that rewrites the YAML keeps only the full list, which `nebula -test` then refuses.

**Test.** `TestEachNebulaTakesTheCAsOfAnExportThatItCanRead`, in `e2e`, on five releases. It replaces the test of the warning.
