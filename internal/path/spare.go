package path

// LossFreeRun probes in a row must be answered on a path for it to replace a lossy one. Where every
// path loses 30%, thousands of spares are tried in some minutes, and one in 400,000 passes.
const LossFreeRun = 36

// LossFree reports whether the path has answered such a run.
func (p *Path) LossFree() bool { return p.run > LossFreeRun }
