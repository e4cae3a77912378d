# The manual's rollback to Nebula dropped the fleet's blocklist

**Found by** a tester (a model), by reading.

**How it would show.** `docs/migrating.md` said to start Nebula's unit again. That reads `/etc/nebula/config.yml`, while the fleet's scripts put the blocklist, the CAs and renewed certificates in `/etc/laneway`. Hosts that were revoked meanwhile would be let in.

**Fix.** The page says to run Nebula from the directory `/etc/laneway`. The program did not change.

**Test.** A test of the scripts revokes a host by the fleet's scripts, and then runs a real Nebula by the page's command. The tester ran 1.6.1, 1.9.5, 1.10.3 and 1.11.1 from such a directory, and each kept a revoked host out.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestFleetPage` holds the lesson.
