package lab

import (
	"errors"
	"os"

	"laneway/internal/lab/netns"
)

// Uplink routes some absent hosts to a device, and returns that. Each read is a frame for one of them. A frame that
// was read from another lab's uplink can be written to it, and then enters the fabric as if host number as, which must not be here, had sent it.
func (l *Lab) Uplink(as int, to []*Host) (*os.File, error) {
	device, file, err := l.fabric.AttachUplink(as)
	if err != nil {
		return nil, err
	}
	for _, h := range to {
		if err := device.Route(netns.Single(h.Underlay4()), netns.Single(h.Underlay6())); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}
