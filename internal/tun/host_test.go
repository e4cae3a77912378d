package tun

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/nstest"
)

func TestLongNameIsCutAsInNebula(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Name = "a-name-far-too-long"
	if d := open(t, opts); d.Name() != "a-name-far-too-" || len(d.Queues()) != opts.Queues {
		t.Errorf("%s has %d queues", d.Name(), len(d.Queues()))
	}
}

func TestMissingNodeIsMade(t *testing.T) {
	nstest.Enter(t)
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Fatal(err)
	}
	nstest.Run(t, "mount --make-rprivate /")
	if err := unix.Mount("tmpfs", "/dev", "tmpfs", 0, ""); err != nil {
		t.Fatal(err)
	}
	open(t, options())
}

func TestRefusedTuningIsNotFatal(t *testing.T) {
	t.Run("offloads", func(t *testing.T) {
		nstest.Enter(t)
		nstest.Refuse(t, unix.SYS_IOCTL, 1, unix.TUNSETOFFLOAD, unix.ENOTTY)
		if f := open(t, options()).Features(); f.TSO || f.USO {
			t.Errorf("%+v", f)
		}
	})
	t.Run("MTU", func(t *testing.T) {
		nstest.Enter(t)
		opts := options()
		opts.Routes = []config.Route{{Prefix: prefix("10.9.1.0/24"), MTU: 70000}}
		if refused := open(t, opts).Refused(); len(refused) != 1 || !strings.Contains(refused[0].Error(), "MTU 70000") {
			t.Errorf("refused: %v", refused)
		}
		shows(t, "ip route", "10.9.0.0/16")
	})
	t.Run("ring", func(t *testing.T) {
		nstest.Enter(t)
		opts := options()
		opts.TxQueue = 1<<31 - 1
		if refused := open(t, opts).Refused(); len(refused) != 1 || !strings.Contains(refused[0].Error(), "ring length") {
			t.Errorf("refused: %v", refused)
		}
	})
}

func TestMemlockIsRaised(t *testing.T) {
	nstest.Enter(t)
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit)
	if err := unix.Setrlimit(unix.RLIMIT_MEMLOCK, &unix.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	open(t, options())
	if _ = unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit); limit.Cur != limit.Max {
		t.Errorf("the limit is %+v", limit)
	}
}

func TestPersistentDeviceIsLeftAsItWasFound(t *testing.T) {
	for _, c := range []struct{ flag, prepare string }{
		{"", "true"},
		{"multi_queue", "true"},
		{"", "tc qdisc add dev lw0 root handle 7: pfifo"},
	} {
		nstest.Enter(t)
		nstest.Run(t, "ip tuntap add lw0 mode tun "+c.flag)
		nstest.Run(t, "ip link set lw0 txqueuelen 16384 up")
		nstest.Run(t, c.prepare)
		look := func() string {
			_, sizes, _ := strings.Cut(nstest.Run(t, "ip -d link show lw0"), "gso_max_size")
			root, _, _ := strings.Cut(nstest.Run(t, "tc qdisc show dev lw0 root"), "refcnt")
			return strings.ReplaceAll(nstest.Run(t, "ethtool -k lw0"), " [requested on]", "") + sizes + root
		}
		before := look()
		d := open(t, options())
		if err := d.Restore(); err != nil {
			t.Fatal(err)
		}
		if after := look(); after != before {
			t.Errorf("%v: before:\n%s\nafter:\n%s", c, before, after)
		}
	}
}

func TestAnEarlierRunsLeftoversGo(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip tuntap add lw0 mode tun")
	earlier := options()
	earlier.Networks[0] = prefix("10.9.0.77/16")
	earlier.UnsafeRoutes = []config.UnsafeRoute{{Prefix: prefix("172.16.0.0/24"), Install: true}}
	_ = open(t, earlier).Close()
	nstest.Run(t, "ip route add fd17::/64 dev lw0")
	nstest.Run(t, "ip addr add 10.9.0.1/16 dev lw0")
	open(t, options())
	if out := shows(t, "ip route show table all", "fd17::/64", "local 10.9.0.1"); strings.Contains(out, "172.16") || strings.Contains(out, "0.77") {
		t.Errorf("something stale:\n%s", out)
	}
}

func TestKeepUp(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.UnsafeRoutes = []config.UnsafeRoute{{Prefix: prefix("172.16.0.0/24"), Install: true}, {Prefix: prefix("fd10::/64"), Install: true}}
	d := open(t, opts)
	look := func() []string {
		// An IPv6 route outlives its address, and only loses the name of it.
		routes6 := strings.ReplaceAll(nstest.Run(t, "ip -6 route"), " src fd09::1", "")
		return slices.Sorted(strings.Lines(nstest.Run(t, "ip route") + routes6 + nstest.Run(t, "ip -o addr show lw0")))
	}
	whole := look()
	steps := []struct{ then, fault string }{
		{"ip route del 10.9.0.0/16", ""},
		{"ip route del fd10::/64", ""},
		{"ip addr flush lw0", ""},
		{"ip link set lw0 down", "was set down"},
		{"ip link set lw0 up", ""},
		{"ip route replace 172.16.0.0/24 dev lo", "172.16.0.0/24 is missing from lw0: another route"},
		{"ip route del 172.16.0.0/24 dev lo", ""}, // fails if we took it back
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	nstest.Run(t, steps[0].then)
	began := time.Now()
	d.KeepUp(ctx, func(r Repair) {
		step := steps[0]
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("%s: it took %v", step.then, took)
		}
		if step.fault == "" && (len(r.Faults) > 0 || !slices.Equal(look(), whole)) || !strings.Contains(strings.Join(r.Faults, ""), step.fault) {
			t.Errorf("%s: %+v, leaving\n%s", step.then, r, look())
		}
		if steps = steps[1:]; len(steps) == 0 {
			cancel()
			return
		}
		nstest.Run(t, steps[0].then)
		began = time.Now()
	})
	if len(steps) > 0 {
		t.Errorf("%d steps are left", len(steps))
	}
}

func TestKeepUpDoesNotFight(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	d := open(t, options())
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	repairs, slowed := 0, false
	nstest.Run(t, "ip route del 10.9.0.0/16")
	d.KeepUp(ctx, func(r Repair) {
		nstest.Run(t, "ip route del 10.9.0.0/16")
		if repairs++; slowed {
			t.Errorf("repair %d came without a pause", repairs)
		}
		if len(r.Faults) > 0 {
			slowed = true
			time.AfterFunc(time.Second, cancel)
		}
	})
	if !slowed || repairs != repairBurst+1 {
		t.Errorf("%d repairs, slowed: %v", repairs, slowed)
	}
}
