package tun

import (
	"errors"

	"github.com/vishvananda/netlink"

	"laneway/internal/nldump"
)

// The kernel's default qdiscs hold packets while another CPU has the queue, and let them out by band or by hash.
// That reorders a flow whose DSCP changes, or that has fragments. So the device has none, unless the operator chose one.
const noQdisc = "noqueue"

// discourageDefaultQdisc is for a link that is about to come up. Linux cannot build pfifo_fast with no length, and takes noqueue
// as the default instead. Only a default has no handle, and so gives way to a script's 'tc qdisc add'.
func (d *Device) discourageDefaultQdisc() error { return d.netlink.LinkSetTxQLen(d.link, 0) }

// removeDefaultQdisc reports whether there was one. The kernel drops what is sent while it changes the qdisc.
func (d *Device) removeDefaultQdisc() (found bool, err error) {
	root, err := d.rootQdisc()
	if !isDefault(root) {
		return false, err
	}
	return true, d.netlink.QdiscReplace(d.noQueue())
}

// undoDefaultQdisc is removeDefaultQdisc for a link in use. It leaves that as a start would, so that a script's 'tc qdisc add' works again.
func (d *Device) undoDefaultQdisc() (found bool, err error) {
	if root, err := d.rootQdisc(); !isDefault(root) {
		return false, err
	}
	link, err := d.netlink.LinkByIndex(d.Index())
	if err != nil {
		return true, err
	}
	err = errors.Join(d.discourageDefaultQdisc(), d.renewDefaultQdisc())
	_, removeErr := d.removeDefaultQdisc()
	return true, errors.Join(err, removeErr, d.netlink.LinkSetTxQLen(d.link, link.Attrs().TxQLen))
}

// renewDefaultQdisc has the kernel choose again, which it does only when a qdisc with a handle is deleted.
// The handle keeps both steps from touching a shaper that an operator adds meanwhile.
func (d *Device) renewDefaultQdisc() error {
	passing := d.noQueue()
	passing.Handle = netlink.MakeHandle(routeProtocol, 0)
	if err := d.netlink.QdiscAdd(passing); err != nil {
		return err
	}
	return d.netlink.QdiscDel(passing)
}

func (d *Device) noQueue() *netlink.GenericQdisc {
	return &netlink.GenericQdisc{QdiscType: noQdisc, QdiscAttrs: netlink.QdiscAttrs{LinkIndex: d.Index(), Parent: netlink.HANDLE_ROOT}}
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
