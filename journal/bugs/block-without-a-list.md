# `block` exited 0 with no list to send

**Found by** the `ops2` tester, a model: `ops2-block-without-a-list-exits-0`.

**How it showed.** To admit the only revoked host again, `blocklist.yml` was deleted. `block` and `update` exited 0, and every host kept its list.

**Cause.** A file that the directory lacks is passed over, since a new fleet has none.

**Fix.** `block` fails without one. Removing the hosts' lists was rejected, as a lost file would then admit every revoked host.

**Test.** A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestADirectoryWithNoAuthorityOpensWhole` holds the lesson.
