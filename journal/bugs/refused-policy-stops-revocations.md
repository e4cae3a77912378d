# A host that refused a policy refused its revocations too

**Found by** the `policy` tester, a model. Script: `policy-refused-reload-stops-revocations`, and the host's side of `policy-earlier-version-is-not-renewed`.

**How it showed.** After a reload was refused for a CA's fingerprint in the blocklist, the host refused every policy, and gave a revoked host a new tunnel. So did a host with a certificate of its own that had ended.

**Cause.** A policy was put in force whole or not at all, through `pki.New`, which judges the host's own list and certificates too.

**Fix.** The host's own list is added by `Identity.Blocking`, which cannot fail. If a policy is still refused, its entries are added to the identity in force, and stored. The rest is tried again every 10 s.

**Wrong turns.** The report proposed to filter the CA out. That would have mended one of the causes of a refusal.

**Tests.** `TestARefusedReloadHoldsUpNoPolicy` and `TestAPolicyThatIsRefusedStillRevokes`.
