# Two builds at once could package the older cipher library

**Found by** a tester, a model.

**Cause.** Both ran `scripts/fetch-ipsec-mb`, found no tree, and made one. The slower one's `mv -T` failed, and `scripts/release` took that for a machine that cannot get the library.

**Fix.** They take turns under `flock`, as `scripts/bootstrap-debian` now does too. Nothing else was tried.

**Test.** `TestTwoBuildsAtOnceBothGetTheCipherLibrary`, with stand-ins for `apt-get` and `dpkg-deb`.
