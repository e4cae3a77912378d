# The identity API gave a guest's requests an admin's name

**Found by** the `clients` tester, a model. Script: `clients-identity-of-a-reused-address`.

**How it showed.** An address went to a new host while its old machine still ran, with a valid certificate. For 4 s the daemon delivered the old one's packets, and the API named the new one: 40 of 196 requests.

**Cause.** The API answered with the primary tunnel's certificate. A spare tunnel delivers too, as does a closing one, and a new one before the control loop has promoted it.

**Fix.** The API looks at every tunnel that can deliver from the address, whichever of its certificate's addresses that is, and at those that carried data and ended in the last 5 s. If two differ in their key, and also in name, groups or CA, it answers 409.

**Wrong turns.** The report's other remedy, to stop the spare at once, was not built. It would not cover a request that is already in the program's socket, and the two machines would go on taking the address from each other.

**Cost.** A replacement host has no identity for some seconds. Each question walks the table of peers. A program that asks over 5 s after a packet came can still be told of a later holder.

**After an upgrade.** A later tester's `t-clients-upgrade-forgets-the-last-holder` showed that the tunnels of the last 5 s were forgotten then. They are now handed over. The check of handed-over fields does not cover the daemon's own.

**Test.** `TestAnAddressThatTwoHostsUseHasNoIdentity`.
