# A path that drops long packets cut hosts off from the authority

**Found by** a model, in a failure of an existing test, after requests had gained some fields.

**How it showed.** With packets over 1,200 bytes dropped, tunnels adapted. A host's connection to the authority timed out, as did its next, and it stayed offline.

**Cause.** TCP sent segments as long as the link allows, and by default Linux does not search for a smaller size. Which request first passed the limit was not traced.

**Fix.** The connection asks for segments of 1,024 bytes.

**Cost.** A large policy takes about 40% more packets.

**Test.** `TestFleetStatusShowsFaultsOfTheNetwork`, in its case `path_mtu`.
