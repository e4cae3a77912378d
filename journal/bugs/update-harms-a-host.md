# `update` exited 0 where a host was not, or should not have been, updated

Found by a tester, which is a model. Scripts: `operator-update-installs-untrusted-cert`.

## How it showed

From a directory restored from before a change of CA, `update` installed certificates that no host trusted. Live tunnels hid it until a restart, after which the host reached 0 of 2.

A Nebula host that was not in `skip` counted as updated, and went on admitting the lost host. One that was in `skip` had no pause in which to get a new CA. By reading, a later file on a host could override `trust.yml` while the digests agreed.

## Cause

Nothing compared a host's certificate with its own CAs. No Laneway process was taken to mean no daemon. The digests were compared between the host's files and its daemon, and never with the directory.

## Fix

The daemon and `-test` warn of a certificate whose CA is not in `pki.ca`, or that is on the host's own blocklist. They do not refuse, as a host need not trust its own CA, but `update` refuses the first. A host that still runs an older Laneway gives no such warning. `update` also refuses a host that runs Nebula unless it is named in `nebula`, waits for the operator at those, and compares the CAs' digest with `trust.yml`.

## Test

A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestARunningNetworkAdoptsAFleetBesideNebula` holds the lesson.
