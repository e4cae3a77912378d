# Hosts whose certificates lay in subfolders were not on record

**Found by** a tester, a model, by reading.

**How it showed.** In a test, `hosts/desk/host.crt` was not in `fleet status`. Its address could be leased again, and `rotate-ca` would not stop for it.

**Cause.** Only the top of the CA's directory was read.

**Fix.** Three levels of subfolders are searched for `.crt` files that a CA in `ca.crt` has signed. They count like those in `issued.pem`, since a folder may be an archive.

**Cost.** The search is repeated every 5 s.

**Test.** `TestHostsInSubfoldersAreOnRecord`.
