# Adoption forgot a Nebula network's revocations

**Found by** a tester, a model. Script: `admin-adoption-forgets-nebulas-blocklist`.

**How it showed.** After the manual's steps, each new host admitted the machines that the network had revoked.

**Cause.** Nebula keeps its blocklist in each host's files, and the authority read only its own `blocklist.yml`.

**Fix.** A host that has a blocklist first makes a dry run of its join, which returns the policy. It stops if the fleet lacks an entry, until the operator has copied the list to the authority or passed `--own-blocklist`.

**Tried or considered.** If the authority took a host's entries, any holder of a token could shut out any other. Sending them to be compared would not fit a request above 950 entries. Comparing with the policy alone could never be satisfied for an expired certificate, which leaves the policy, so the reply lists those too. On busy cores the policy also lagged behind the database, which a test showed. Checking after a real join would leave a member on record that follows nothing.

**Cost.** One flag, and one more request. A 0.2.0 authority takes the dry run for a join.

**Test.** `TestAdoptionStopsUntilTheFleetHasTheHostsBlocklist`.
