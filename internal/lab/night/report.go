package night

import (
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// Report is where one night's time went. Times are in seconds, and shares are from 0 to 1.
type Report struct {
	Subject  string    `json:"subject"`
	Farm     plan.Farm `json:"farm"`
	Machines int       `json:"machines"`
	Cores    int       `json:"cores"`  // of them all
	Phases   []Phase   `json:"phases"` // the start, and then each burst
	// Seconds and Limit are the sums over the bursts.
	Seconds float64 `json:"seconds"`
	Limit   float64 `json:"limit"`
	// Failures lists wrong bytes, unfinished transfers and broken promises.
	Failures []string `json:"failures"`
}

func (r *Report) add(p Phase) {
	r.Phases = append(r.Phases, p)
	if !p.isStart() {
		r.Seconds, r.Limit = r.Seconds+p.Last, r.Limit+p.Limit
	}
}

// Phase is the start, or one burst.
type Phase struct {
	Name  string  `json:"name"`
	Bytes int64   `json:"bytes"`
	Limit float64 `json:"limit"`
	// Half, Most and Last are when half of the hosts were done, 90%, and all.
	Half float64 `json:"half"`
	Most float64 `json:"most"`
	Last float64 `json:"last"`

	// Time is of the first 90% of the hosts, each until it was done.
	Time    Time     `json:"time"`
	Tail    Tail     `json:"tail"`
	Busiest Busiest  `json:"busiest_trunk"`
	Trunks  []Series `json:"trunks"`

	// Calls are those made until Most, by their time over the round trip.
	Calls traffic.Percentiles `json:"calls"`
	// LoopbackCalls use no daemon and no fabric.
	LoopbackCalls traffic.Percentiles `json:"loopback_calls"`
	Jobs          int                 `json:"jobs"`
	// Stalls is how many jobs had a connection wait over 3 s for a byte.
	Stalls       int     `json:"stalls"`
	LongestStall float64 `json:"longest_stall"`
	Resent       float64 `json:"resent"` // of TCP's segments
	// Datagrams is how many entered the trunks, both ways, for each 1,440 bytes of the files.
	Datagrams float64 `json:"datagrams"`

	// FilerCPU is the CPU-seconds of the first filer's daemon for each Gbit of its files, and RenderCPU the render hosts'.
	FilerCPU  float64 `json:"filer_cpu"`
	RenderCPU float64 `json:"render_cpu"`
	// The loads are until Most. FilerLoad is of the first site's servers, and OthersLoad of the other sites'.
	// Of several machines, each is the busiest one's.
	FilerLoad  Load `json:"filer_load"`
	OthersLoad Load `json:"others_load"`
	RenderLoad Load `json:"render_load"`
	LabLoad    Load `json:"lab_load"`
	// Overdue is the share of packets that the lab delivered over 1 ms late, and Behind over 5 ms.
	// BacklogDrops counts those that it lost.
	Overdue      float64 `json:"overdue"`
	Behind       float64 `json:"behind"`
	BacklogDrops uint32  `json:"backlog_drops"`

	PlainMbit float64 `json:"plain_mbit,omitempty"` // of the transfers outside the tunnel, together, until Most
	Copies    []Copy  `json:"copies,omitempty"`
	Guests    *Guests `json:"guests,omitempty"`
	Cap       *CapUse `json:"cap,omitempty"`
}

func (p Phase) isStart() bool { return p.Name == string(plan.Start) }

// Time is how hosts spent their time. The shares add up to 1.
type Time struct {
	// Computing is the daemon's, and Core is its threads' wait for a processor. Its connections explain the rest.
	Computing float64 `json:"computing"`
	Core      float64 `json:"core"`
	// Trunk is when the sender had bytes to send or in flight, and their trunk was at least 90% full.
	Trunk float64 `json:"trunk"`
	// Window is when it had, and the trunk had room. A window, a timer or one full path held it back.
	Window float64 `json:"window"`
	// Peer is when it had none: a connection, request or answer was on its way.
	Peer float64 `json:"peer"`
}

// Tail counts the last tenth of the hosts by why they were last. Each has the first reason that fits.
type Tail struct {
	Stalled int `json:"stalled"`  // a connection waited over 3 s for a byte
	NoCore  int `json:"no_core"`  // the daemon waited for a core for a third of the time
	More    int `json:"more"`     // a job had twice the bytes of its trunk's median
	OneFile int `json:"one_file"` // one file took 80% of the time
	Others  int `json:"others"`   // it waited its turn among the others
}

// Busiest is how the trunk that sets the limit spent its time, in seconds at its full rate.
type Busiest struct {
	Trunk plan.Trunk `json:"trunk"`
	// IdleBefore and IdleAfter are parted by the moment at which 90% of its jobs were done.
	IdleBefore float64 `json:"idle_before"`
	IdleAfter  float64 `json:"idle_after"`
	// Extra is what it carried beyond the limit's bytes: headers, probes, repeats and other traffic.
	Extra   float64 `json:"extra"`
	Dropped float64 `json:"dropped"` // of its datagrams, by full queues
}

// Series is one trunk's burst.
type Series struct {
	Trunk plan.Trunk `json:"trunk"`
	// Use is the share of its living paths' rate that it carried, in the span that ended at each of At.
	At  []float64 `json:"at"`
	Use []float64 `json:"use"`
	// Done has when each of its jobs was, in order.
	Done []float64 `json:"done"`
}

// Load is how some cores were used.
type Load struct {
	Cores  int     `json:"cores"`
	Busy   float64 `json:"busy"`   // including Stolen
	Stolen float64 `json:"stolen"` // by a virtual machine's neighbours
}

// Copy is what a real client did.
type Copy struct {
	Client  string  `json:"client"`
	Host    string  `json:"host"`
	Seconds float64 `json:"seconds"`
	Error   string  `json:"error,omitempty"`
}
