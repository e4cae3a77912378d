package packet

// The flags and offset of an IPv4 header, in its bytes 6 and 7.
const (
	v4DontFragment  = 0x4000
	v4MoreFragments = 0x2000
)

// MayFragment reports whether a router may cut a packet up: it is IPv4, and has no DF.
func MayFragment(b []byte, info *Info) bool {
	return !info.V6 && be.Uint16(b[6:])&v4DontFragment == 0
}

// fragmentData returns how many bytes follow the header in each fragment but the last.
func fragmentData(info *Info, mtu int) int { return (mtu - info.L4) &^ 7 }

// Fragments returns how many fragments of at most mtu bytes such a packet of some size makes.
func Fragments(size int, info *Info, mtu int) int {
	if size <= mtu {
		return 1
	}
	data := fragmentData(info, mtu)
	return (size - info.L4 + data - 1) / data
}

// AppendFragment appends the one of them that has the index i (RFC 791, section 3.2). b may itself be a fragment.
func AppendFragment(dst, b []byte, info *Info, mtu, i int) []byte {
	if len(b) <= mtu {
		return append(dst, b...)
	}
	offset, start := i*fragmentData(info, mtu), len(dst)
	rest := b[info.L4+offset:]
	data := rest[:min(len(rest), fragmentData(info, mtu))]
	dst = append(append(dst, b[:info.L4]...), data...)
	header := dst[start : start+info.L4]
	field := be.Uint16(header[6:]) + uint16(offset/8)
	if len(data) < len(rest) {
		field |= v4MoreFragments
	}
	if i > 0 {
		blankUncopiedOptions(header[IPv4HeaderLen:])
	}
	be.PutUint16(header[2:], uint16(len(header)+len(data)))
	be.PutUint16(header[6:], field)
	be.PutUint16(header[10:], 0)
	be.PutUint16(header[10:], ^Sum(header, 0))
	return dst
}

// blankUncopiedOptions overwrites the options that only a first fragment may have, so that every header has one length.
func blankUncopiedOptions(options []byte) {
	const end, noOperation, copied = 0, 1, 0x80
	for len(options) > 1 && options[0] != end {
		size := 1
		if options[0] != noOperation {
			size = min(max(int(options[1]), 2), len(options))
		}
		if options[0]&copied == 0 {
			for i := range size {
				options[i] = noOperation
			}
		}
		options = options[size:]
	}
}
