package tcp

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

func TestOnlyWhatTheKernelShowsIsBlamedOnThePath(t *testing.T) {
	const lag, samples = 100 * time.Millisecond, 4
	for name, c := range map[string]struct {
		info       unix.TCPInfo // with the counts of one sample
		base, lane time.Duration
	}{
		"a peer that is slow to read": {unix.TCPInfo{Data_segs_out: 100, Notsent_bytes: 1, Snd_mss: 1400}, 0, 0},
		"a little loss":               {unix.TCPInfo{Data_segs_out: 100, Total_retrans: 5}, 0, 0},
		"a full path":                 {unix.TCPInfo{Data_segs_out: 100, Notsent_bytes: 1, Snd_mss: 1400, Unacked: 10, Snd_wnd: 1 << 20}, lag, 0},
		"lasting loss":                {unix.TCPInfo{Data_segs_out: 100, Total_retrans: 30}, (samples - 1) * sampleTime, lag},
	} {
		var p pathState
		for info, n := c.info, 1; n <= samples; n++ {
			p.sample(&info, mono.Time(0).Add(time.Duration(n)*sampleTime))
			info.Data_segs_out, info.Total_retrans = info.Data_segs_out+c.info.Data_segs_out, info.Total_retrans+c.info.Total_retrans
		}
		if base, lane := p.share(0, lag), p.share(1, lag); base != c.base || lane != c.lane {
			t.Errorf("%s: %v of the base's lag, and %v of a lane's", name, base, lane)
		}
	}
}
