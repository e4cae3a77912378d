package fleetsim

import (
	"cmp"
	"slices"
)

// heal ends the partitions and pauses.
func (w *world) heal() {
	w.note("the network heals")
	w.office.thaw()
	w.net.change(func() {
		for _, m := range w.net.machines {
			m.side, m.frozen = 0, false
		}
	})
}

// cutOff parts some hosts from all others.
func (w *world) cutOff(hosts ...*host) {
	w.net.change(func() {
		for _, h := range hosts {
			w.note("%s is cut off", h.name)
			h.machine.side = 1
		}
	})
}

func (w *world) startAllBut(dark ...*host) {
	w.office.start(false)
	w.startHostsBut(dark...)
}

func (w *world) startHostsBut(dark ...*host) {
	for _, h := range w.hosts {
		if !slices.Contains(dark, h) {
			h.start()
		}
	}
}

func (w *world) powerCut() {
	w.office.stop(true)
	stop(w.hosts...)
}

func stop(hosts ...*host) {
	for _, h := range hosts {
		h.stop(true)
	}
}

func reboot(hosts ...*host) {
	stop(hosts...)
	for _, h := range hosts {
		h.start()
	}
}

// past is what the disks held at one instant.
type past struct {
	database, backup image
	states           map[*host]image
}

func (w *world) remember() past {
	w.note("the disks are copied")
	p := past{database: imageOf(w.office.dir), backup: w.office.backUp(), states: map[*host]image{}}
	for _, h := range w.hosts {
		p.states[h] = imageOf(h.dir)
	}
	return p
}

// loss is a way in which a disk goes back.
type loss string

const (
	emptied  loss = "emptied"
	restored loss = "restored from a backup"
	// rewound disks cannot be told from sound ones.
	rewound loss = "rewound to a snapshot"
)

var losses = []loss{emptied, restored, rewound}

// lose stops the authority, and takes its disk back. That has the state of a lighthouse on the same machine too.
func (o *office) lose(how loss, p past) {
	o.stop(true)
	o.note("the database is %s", how)
	switch how {
	case emptied:
		image{}.copyTo(o.dir)
	case restored:
		p.backup.copyTo(o.dir)
	case rewound:
		p.database.overwrite(o.dir)
	}
	if o.beside {
		o.candidates[0].lose(how, p)
	}
}

// lose stops a host, and takes its disk back.
func (h *host) lose(how loss, p past) {
	h.stop(true)
	h.note("the disk of %s is %s", h.name, how)
	switch how {
	case emptied:
		image{}.copyTo(h.dir)
	case restored:
		p.states[h].copyTo(h.dir)
	case rewound:
		p.states[h].overwrite(h.dir)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forgetful = h.forgetful || slices.Contains(h.candidates, h) && (how == rewound || h.mayDie() == 0)
}

// mayDie returns how many lighthouses the manual lets be dead for good.
func (s shape) mayDie() int {
	voters := cmp.Or(s.fewest, s.lighthouses)
	if s.beside {
		voters--
	}
	return max(0, voters-1) / 2
}
