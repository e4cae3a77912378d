# After a join, an export hid the host's own CA file

**Found by** a tester, a model. Script: `v4-rejoin-freezes-own-cas`. 0.2.0 did not have it.

**How it showed.** A host was rolled back to Nebula with an export, and joined again. A partner's CA that was then taken out of its `ca.crt` stayed trusted.

**Cause.** `join` kept the export's `pki.ca` and `pki.cert`, in case the host had no valid ones, and the export's file sorts last.

**Fix.** It drops `pki.ca` if the host's own files give any CA. A retired or expired one will do, as the policy adds the fleet's. It drops `pki.cert` if they give the same certificate.

**Not chosen.** To drop both always would stop a host whose own certificate is revoked or expired, or whose `ca.crt` is gone.

**Cost.** A Nebula that reloads after the join goes back to its own CAs. A rollback needs a fresh export, as it did for the blocklist.

**What has to be kept,** such as a renewed certificate, still hid a file that was installed later. `join` now notes beside it, in `pki.x-replaces`, the SHA-256 of what the host's own files have. Once that differs, the loader takes the host's own.
Moving it to the state directory or to a key of ours was the first plan. But a Nebula or a 0.2.0 that starts on the same files would then have an expired certificate. Those two still read only the export's.

**Tests.** `TestAfterAJoinAnExportHidesNoCAFile` and `TestAfterAJoinAnExportHidesNoCertificateFile`.
