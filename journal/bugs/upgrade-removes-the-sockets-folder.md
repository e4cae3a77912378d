# An upgrade took the identity socket from containers

**Found by** the `clients` tester, a model: `clients-upgrade-removes-the-sockets-folder`.

**How it showed.** A container that had the socket's folder mounted never saw the socket again.

**Cause.** The daemon removed a folder that it had made, and its successor made another. A bind mount keeps the old one.

**Fix.** The folder is never removed. Sparing it only at a handover would have left the same fault at a restart.

**Cost.** An empty folder stays behind.

**Test.** `TestTheSocketsDirectoryOutlastsTheServer`. `TestSocketsFollowTheConfiguration` had required the removal, and now requires an empty folder.
