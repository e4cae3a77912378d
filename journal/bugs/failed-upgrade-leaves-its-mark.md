# After a failed upgrade, a reload said that it had applied `listen.so_mark`, and had not

**Found by** a tester, which is a model: `ops-mark-not-applied-after-failed-upgrade`.

**How it showed.** The file had a new mark, and the successor died before it was ready. Later reloads said "Applied", and no datagram had the mark.

**Cause.** A successor sets its mark and buffers on the receiving sockets, which it shares. The old process then found the new mark on its first socket, and skipped the others, its sending sockets among them.

**Fix.** After an upgrade that fails before the pause, the old process gives the sockets its own settings again. It already did after one that fails later. That also undoes what an older release did as the successor.

**Test.** `TestFailedUpgradeLeavesEverySocketWithOneMark` in `e2e`.

## A device that nobody wanted

The same tester saw, by reading, that after a crash systemd went on holding the device although `tun.disabled` had been set meanwhile, so that its routes swallowed their traffic until a stop.
A daemon that wants no device now lets it go. `TestDeviceKeptThroughACrashGoesIfNoneIsWanted` in `packaging` shows it.
