package tun

import (
	"time"

	"laneway/internal/mono"
)

// bigTCPPause is how long BIG TCP stays off after a write has failed.
const bigTCPPause = time.Second

// reviewBigTCP allows long writes unless the host forwards from the device. The kernel cuts a forwarded
// super-packet that is too long for the next device into single segments, which costs far more than its length gains.
func (d *Device) reviewBigTCP() {
	var v4, v6 [1]byte
	_, _ = d.forwarding4.ReadAt(v4[:], 0) // a failure counts as forwarding
	_, _ = d.forwarding6.ReadAt(v6[:], 0) // and here as having no IPv6
	endpoint := v4[0] == '0' && v6[0] <= '0'
	d.forwards.Store(!endpoint)
	bigTCPFrom := mono.Time(0)
	// This attribute came with BIG TCP for IPv4, in Linux 6.3. An older kernel would take such a write and drop it silently.
	if endpoint && d.link.Attrs().GROIPv4MaxSize != 0 {
		bigTCPFrom = mono.Now()
	}
	d.bigTCPFrom.Store(int64(bigTCPFrom))
}

// Forwards reports whether the host may pass on what is written to the device.
func (d *Device) Forwards() bool { return d.forwards.Load() }

// BigTCP reports whether Write takes IPv4 TCP of up to offload.MaxBigPacket.
func (d *Device) BigTCP(now mono.Time) bool {
	from := d.bigTCPFrom.Load()
	return from != 0 && int64(now) >= from
}

// PauseBigTCP is for when such a write has failed. It needs runs of free pages, which a host may lack for a while.
func (d *Device) PauseBigTCP(now mono.Time) {
	if from := d.bigTCPFrom.Load(); from != 0 {
		d.bigTCPFrom.CompareAndSwap(from, int64(now.Add(bigTCPPause)))
	}
}
