# `doctor --config` passed settings that the machine refuses

**Found by** a tester, a model.

**How it showed.** It exited 0 with `tun.dev: eth0`, with which no daemon starts. It did so too with a `stats.listen` address that the host lacks, or an unknown socket group, with which one runs without that service.

**Cause.** Of the settings that depend on the machine, it tried only the UDP port.

**Fix.** Each of these fails the `config` check, and so does `lighthouse.dns.host`, which had the same gap. A port or TUN device that is in use does not, since Nebula may be running. Nor does the host's overlay address, which comes with the device.

**Test.** `TestCLIDoctorFindsSettingsThatTheMachineRefuses`.
