package tun

import (
	"net"

	"github.com/vishvananda/netlink"

	"laneway/internal/nldump"
)

// The kernel's default qdiscs hold packets while another CPU has the queue, and let them out by band or by hash.
// That reorders a flow whose DSCP changes, or that has fragments. So the device has none, unless the operator chose one.
const noQdisc = "noqueue"

// setUpWithRings brings the link up, with rings of a length. Linux chooses the default qdisc as a link first comes up. It cannot build
// pfifo_fast with no length, and takes noqueue instead. Only a default has no handle, and so gives way to a script's 'tc qdisc add'.
//
// A shaper copies the length for good, so a link that is up must never be seen without one. The kernel applies one request
// under one lock, with the flags before the length.
func (d *Device) setUpWithRings(length int) error {
	if d.link.Attrs().Flags&net.FlagUp == 0 {
		_ = d.netlink.LinkSetTxQLen(d.link, 0) // or removeDefaultQdisc will find one
	}
	up := netlink.NewLinkAttrs()
	up.Index, up.Name, up.Flags, up.TxQLen = d.Index(), d.name, net.FlagUp, length
	return d.netlink.LinkModify(&netlink.Device{LinkAttrs: up})
}

// removeDefaultQdisc reports whether there was one. The kernel drops what is sent while it changes the qdisc.
func (d *Device) removeDefaultQdisc() (found bool, err error) {
	root, err := d.rootQdisc()
	if !isDefault(root) {
		return false, err
	}
	// Unlike a replacement, this leaves a shaper that has been added meanwhile.
	return true, d.netlink.QdiscAdd(&netlink.GenericQdisc{QdiscType: noQdisc, QdiscAttrs: netlink.QdiscAttrs{LinkIndex: d.Index(), Parent: netlink.HANDLE_ROOT}})
}

func isDefault(root netlink.Qdisc) bool {
	return root != nil && root.Attrs().Handle == netlink.HANDLE_NONE && root.Type() != noQdisc
}

func (d *Device) restoreDefaultQdisc() error {
	root, err := d.rootQdisc()
	if root == nil || root.Type() != noQdisc {
		return err
	}
	return d.netlink.QdiscDel(root)
}

// rootQdisc returns nil for a link that has never been up.
func (d *Device) rootQdisc() (netlink.Qdisc, error) {
	qdiscs, err := nldump.Whole(func() ([]netlink.Qdisc, error) { return d.netlink.QdiscList(d.link) })
	for _, q := range qdiscs {
		if q.Attrs().Parent == netlink.HANDLE_ROOT {
			return q, nil
		}
	}
	return nil, err
}
