package plan

import (
	"math"
	"math/rand/v2"
	"time"
)

// Phase is one burst of the night. All its jobs begin at the same instant.
type Phase string

// The phases.
const (
	// Start has every render host start its daemon, and get one byte from each of its filers.
	Start Phase = "start"
	// Scenes has each pull files from its filers. Scenes differ in size, and their files are drawn by Zipf from one catalogue.
	Scenes Phase = "scenes"
	// Frames has each write two frames to each of its filers in other sites.
	Frames Phase = "frames"
	// Caches has each filer pull eight large files from its counterpart in each other site.
	Caches Phase = "caches"
)

// Bursts returns the phases that follow Start, in their order.
func Bursts() []Phase { return []Phase{Scenes, Frames, Caches} }

// Job is the files that one host moves to or from one filer. It opens up to Farm.Connections, and each of those
// takes the next file when it has finished its last. A file costs one request and one answer.
type Job struct {
	Client, Filer Host
	Put           bool    // the client sends the files
	Files         []int64 // their sizes, in order
}

// Trunk returns the one that the files cross.
func (j Job) Trunk() Trunk {
	if j.Put {
		return Trunk{j.Client.Site, j.Filer.Site}
	}
	return Trunk{j.Filer.Site, j.Client.Site}
}

// Bytes returns the size of all the files.
func (j Job) Bytes() (sum int64) {
	for _, size := range j.Files {
		sum += size
	}
	return sum
}

// Jobs draws a phase's jobs. One phase's do not depend on another's having been drawn.
func (f Farm) Jobs(phase Phase) (jobs []Job) {
	random := rand.New(rand.NewPCG(f.Seed, uint64(phase[2])))
	scenes := newCatalogue(random, f.carries(Trunk{0, 1}))
	for _, t := range f.Trunks() {
		if t.From == t.To && (phase == Frames || phase == Caches) {
			continue
		}
		bytes := f.carries(t) * popularity(t.From)
		if phase == Caches {
			jobs = append(jobs, f.caches(t, bytes/2)...)
			continue
		}
		share := bytes / float64(f.renderHosts())
		for rank := range f.renderHosts() {
			j := Job{Client: f.Host(t.To, Render, rank), Filer: f.Host(t.From, Filer, rank%f.Filers), Put: phase == Frames}
			switch phase {
			case Scenes:
				j.Files = scenes.draw(logNormal(random, share, 0.7))
			case Frames:
				j.Files = []int64{logNormal(random, share/4, 0.5), logNormal(random, share/4, 0.5)}
			default:
				j.Files = []int64{1}
			}
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// carries returns the payload that a trunk can carry in the night's Length.
func (f Farm) carries(t Trunk) float64 { return f.Capacity(t) / 8 * Payload * f.Length.Seconds() }

// popularity returns how much a site's filers are used, beside the first site's.
func popularity(site int) float64 { return [...]float64{1, 0.6, 0.35}[min(site, 2)] }

func (f Farm) caches(t Trunk, bytes float64) (jobs []Job) {
	for rank := range f.Filers {
		j := Job{Client: f.Host(t.To, Filer, rank), Filer: f.Host(t.From, Filer, rank)}
		for _, part := range []float64{0.3, 0.2, 0.15, 0.1, 0.1, 0.05, 0.05, 0.05} {
			j.Files = append(j.Files, max(int64(part*bytes/float64(f.Filers)), 1))
		}
		jobs = append(jobs, j)
	}
	return jobs
}

// logNormal draws a size of at least one byte.
func logNormal(random *rand.Rand, mean, sigma float64) int64 {
	return max(int64(mean*math.Exp(sigma*random.NormFloat64()-sigma*sigma/2)), 1)
}

// catalogue is the files that scenes are made of. A few are in far more scenes than the rest.
type catalogue struct {
	sizes []int64
	zipf  *rand.Zipf
}

// newCatalogue draws files with a median of 256 kB. None is over 48 MB, or a hundredth of what a trunk carries.
func newCatalogue(random *rand.Rand, trunkBytes float64) catalogue {
	const median, sigma = 256e3, 1.5
	sizes := make([]int64, 20000)
	for i := range sizes {
		sizes[i] = min(logNormal(random, median*math.Exp(sigma*sigma/2), sigma), 48e6, int64(trunkBytes/100)+1)
	}
	return catalogue{sizes, rand.NewZipf(random, 1.1, 20, uint64(len(sizes)-1))}
}

// draw returns files that add up to bytes. The last is cut short.
func (c catalogue) draw(bytes int64) (files []int64) {
	for bytes > 0 {
		size := min(c.sizes[c.zipf.Uint64()], bytes)
		files, bytes = append(files, size), bytes-size
	}
	return files
}

// Artists' hosts make small calls all night, each on one lasting connection to each of its filers.
const (
	CallSize  = 200 // bytes of the answer
	CallEvery = 100 * time.Millisecond
	artists   = 10 // in each site
)

// Calls returns who calls whom, as jobs of one file.
func (f Farm) Calls() (calls []Job) {
	for _, j := range f.Jobs(Start) {
		if j.Client.Rank < artists {
			j.Files = []int64{CallSize}
			calls = append(calls, j)
		}
	}
	return calls
}
