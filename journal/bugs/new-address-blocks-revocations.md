# A certificate with a new address stopped a host's revocations

**Found by** the `ops3` tester, a model: `ops3-new-address-blocks-revocations`.

**How it showed.** `update` installed a certificate with an added address. That reload and all later ones were refused until a restart, so `block` failed there.

**Cause.** The trial with `-test` cannot know what the running daemon has.

**Fix.** If the reload asks for a restart over the certificate, `update` keeps it as `renewed.yml.next`, puts the earlier one back, reloads, and prints the command that finishes the change.
`enrol` leaves its files, as they hold a new key too. A daemon that it finds running under another address still needs its restart before any reload.

That fix left `renewed.yml.next` in place, so the printed command could bring it back after a later certificate (the `vguard3` tester, a model, by reading). Each new certificate now removes it.

**Rejected.** Refusing outright would leave no way to change the address of a host that is reached only through the overlay.

**Tests.** Tests of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestACertificateThatAHostRefusesHoldsUpNoRevocation` holds the lesson.
